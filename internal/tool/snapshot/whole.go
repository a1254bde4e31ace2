package snapshot

// An export that ran while a release was loading has only a part of it. Going back to that export would delete the rest, though
// the release may be live by then. So each file records the state of its release, and an import holds it against the present one.
//
// Invariant: unless the operator says so, an import deletes from a created release only by files that have all of it.

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// releaseState is empty if it is not known.
type releaseState string

const (
	// wasUnfinished is wasLoading, while an import or a rescue may have been under way.
	wasUnfinished releaseState = "unfinished"
	wasLoading    releaseState = "loading"
	wasComplete   releaseState = "complete"
	// wasImporting is wasComplete, with an import under way. A model's first release is complete before it has any row.
	wasImporting releaseState = "importing"
)

// liveSource is a Source that has a running origin behind it.
type liveSource interface {
	Completions(context.Context) ([]*freshetv1.Completion, error)
}

// readCompletions comes before any row is read, so a release that is completed meanwhile counts as loading.
func (e *Export) readCompletions(ctx context.Context) (err error) {
	if origin, isLive := e.Origin.(liveSource); isLive {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		e.completions, err = origin.Completions(ctx)
	}
	return err
}

// releaseOf returns what a piece records, if its rows are as of some version or later.
func (e Export) releaseOf(s slice, asOf uint64) (model string, _ releaseState) {
	at := slices.IndexFunc(e.completions, func(c *freshetv1.Completion) bool { return c.Release == s.table.Release() })
	if at < 0 {
		return "", ""
	}
	switch c := e.completions[at]; {
	case !c.Complete && (c.Unproved || !e.At.IsZero()), isBefore(c.Versions, s.partition, asOf):
		return c.Model, wasUnfinished
	case !c.Complete:
		return c.Model, wasLoading
	case c.Importing, isBefore(c.Filled, s.partition, asOf), meetsFilling(c, s.partition, asOf, asOf):
		return c.Model, wasImporting
	case c.Unproved:
		return c.Model, ""
	default:
		return c.Model, wasComplete
	}
}

// wasRefilledSince reports whether a piece passes for part of one model, though its release has been filled
// anew since its first row was read. Together with later pieces it would be a mix of two.
func (e Export) wasRefilledSince(s slice, piece Piece) bool {
	isRefilled := func(c *freshetv1.Completion) bool {
		return c.Release == s.table.Release() && meetsFilling(c, s.partition, piece.First, math.MaxUint64)
	}
	return e.At.IsZero() && (piece.Release == wasComplete || piece.Release == wasLoading) && slices.ContainsFunc(e.completions, isRefilled)
}

func (e Export) refilledTables(pieces map[slice][]Piece) []client.Table {
	refilled := map[client.Table]bool{}
	for s, made := range pieces {
		if slices.ContainsFunc(made, func(piece Piece) bool { return e.wasRefilledSince(s, piece) }) {
			refilled[s.table] = true
		}
	}
	return slices.Collect(maps.Keys(refilled))
}

// isBefore compares a partition's version with that of its group, if there are any.
func isBefore(byGroup []uint64, p int, version uint64) bool {
	return len(byGroup) > 0 && version < byGroup[partition.ID(p).Group(len(byGroup))]
}

// meetsFilling reports whether a filling was under way at any of a partition's versions from first to last.
func meetsFilling(release *freshetv1.Completion, p int, first, last uint64) bool {
	return slices.ContainsFunc(release.Fillings, func(filling *freshetv1.Filling) bool {
		return !isBefore(filling.Began, p, last) && (len(filling.Ended) == 0 || isBefore(filling.Ended, p, first))
	})
}

// checkReleasesStayWhole keeps the invariant.
func (m Import) checkReleasesStayWhole(ctx context.Context, files *contents, ids *census) error {
	if !files.whole {
		return nil
	}
	present := Export{Origin: m.Origin}
	if err := present.readCompletions(ctx); err != nil {
		return err
	}
	for _, c := range present.completions {
		loading, unproved := files.partsOf(c)
		switch {
		case m.Others == Keep:
		case loading && c.Complete && c.Release != c.Model:
			return fmt.Errorf("the export was made while release %s was loading, so it has only a part of it, and that release is complete now: "+
				"go back to a later export%s", c.Release, files.remedyWithout(c.Release))
		case m.Others == Auto:
			if err := m.checkNothingToDelete(ctx, unproved, ids); err != nil {
				return err
			}
		}
	}
	return nil
}

// partsOf reports whether any file for a release was read during a load, and lists the tables whose files do not show that they have all of it.
func (c *contents) partsOf(release *freshetv1.Completion) (loading bool, unproved []client.Table) {
	for _, s := range c.sources {
		for _, table := range c.tablesFilledBy(s) {
			if table.Release() != release.Release {
				continue
			}
			isOwn := s.listed.Table == table.Name
			loading = loading || s.listed.Release == wasLoading || s.listed.Release == wasUnfinished
			isEarly := isBefore(release.Filled, s.listed.partition, s.listed.First)
			isWhole := isOwn && !isEarly && s.listed.Release == wasComplete
			if release.Release == release.Model { // a first release is never loading, so even an older export has all of it
				isWhole = s.listed.Release != wasImporting
			}
			isWhole = isWhole && !meetsFilling(release, s.listed.partition, s.listed.First, s.listed.Last)
			if !isWhole && !slices.Contains(unproved, table) {
				unproved = append(unproved, table)
			}
		}
	}
	return loading, unproved
}

// partialTables names those that an export fills with only a part of a release.
func (c *contents) partialTables() (names []string) {
	for _, s := range c.sources {
		if s.listed == nil || s.listed.Release != wasUnfinished && s.listed.Release != wasImporting {
			continue
		}
		for _, table := range c.tablesFilledBy(s) {
			names = append(names, table.Name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// tablesFilledBy returns those that an exported file goes to. One with no layers has no block, and empties its own table.
func (c *contents) tablesFilledBy(s *source) []client.Table {
	return slices.DeleteFunc(slices.Clone(c.tables), func(table client.Table) bool {
		if len(s.blocks) == 0 {
			return table.Name != s.listed.Table
		}
		return !slices.ContainsFunc(s.blocks, func(b *block) bool { return b.table == table })
	})
}

func (c *contents) remedyWithout(release string) string {
	var others []string
	for _, table := range c.tables {
		if table.Release() != release {
			others = append(others, table.Name)
		}
	}
	if len(others) == 0 {
		return ""
	}
	return ", or leave the release out, with --table " + strings.Join(others, ",")
}

// checkNothingToDelete fails if the origin has rows of some tables that the files lack.
func (m Import) checkNothingToDelete(ctx context.Context, tables []client.Table, ids *census) error {
	counting := &importer{Import: m, ids: ids}
	for _, table := range tables {
		counting.outcomes = append(counting.outcomes, Outcome{Table: table.Name})
	}
	if err := eachSlice(ctx, tables, ids.partitions, func(ctx context.Context, s slice) error {
		return counting.sweep(ctx, s, func(uint64) bool { return true }, 0)
	}); err != nil {
		return err
	}
	for _, o := range counting.outcomes {
		if o.Kept > 0 {
			return fmt.Errorf("the export lacks %d rows of %s, and does not show that it has all of that release: "+
				"add --others delete if it does, or --others keep to leave those rows", o.Kept, o.Table)
		}
	}
	return nil
}
