package snapshot

// Releases are promoted and retired while an export runs, and between the moment of `--at` and the export.
//
// Invariant: a manifest lists no table of a release that had ended by the export's end, and calls a release live only if it was so at the rows' time.

import (
	"context"
	"fmt"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// hasEnded goes by the last readReceipts. A model's first release keeps its tables in the configuration even then.
func (e Export) hasEnded(table client.Table) bool {
	_, isLive := e.Origin.(liveSource)
	return isLive && !slices.ContainsFunc(e.completions, func(c *freshetv1.Completion) bool { return c.Release == table.Release() })
}

// withoutEnded leaves out the tables of releases that have ended. It fails if one was asked for by name.
func (e Export) withoutEnded(tables []client.Table) ([]client.Table, error) {
	if i := slices.IndexFunc(tables, e.hasEnded); i >= 0 && len(e.Tables) > 0 {
		return nil, fmt.Errorf("table %s is of release %s, which is retired, so its rows are gone: see `freshet release list`", tables[i].Name, tables[i].Release())
	}
	return slices.DeleteFunc(slices.Clone(tables), e.hasEnded), nil
}

// removeEnded follows an export's last row, and deletes the files of the releases that were retired meanwhile. It returns the other tables.
// It fails if such a release may have been live. A cluster that has only base records none as live.
func (e Export) removeEnded(ctx context.Context, tables []client.Table, live map[string][]string) ([]client.Table, error) {
	if err := e.readReceipts(ctx); err != nil {
		return nil, err
	}
	ended := slices.DeleteFunc(slices.Clone(tables), func(table client.Table) bool { return !e.hasEnded(table) })
	for _, table := range ended {
		if len(live) == 0 || live[table.Release()] != nil {
			return nil, fmt.Errorf("release %s was in use when the export began, and has been retired since: export again, to a new folder", table.Release())
		}
	}
	left, err := e.withoutEnded(tables)
	if err != nil || len(ended) == 0 {
		return left, err
	}
	names, err := e.Folder.List()
	if err != nil {
		return nil, err
	}
	return left, eachSlice(ctx, ended, e.Origin.Partitions(), func(_ context.Context, s slice) error { return e.removePieces(s, 0, names) })
}

// hasSwitchedSinceItsTime reports whether a region may have served other releases at the time of `--at` than it does now.
func (e Export) hasSwitchedSinceItsTime() bool {
	return slices.ContainsFunc(e.completions, e.wasPromotedSinceItsTime)
}

func (e Export) wasPromotedSinceItsTime(release *freshetv1.Completion) bool {
	return !e.At.IsZero() && release.Switched >= uint64(e.At.Unix())
}

// checkHasWhatWasServed refuses an export of one moment that has every release of a model, but none that could have been served then.
// The one that was has been retired since, and a restore would serve "not found" in its place.
func (e Export) checkHasWhatWasServed(pieces []Piece) error {
	wasIncomplete := map[string]bool{} // by release
	for _, piece := range pieces {
		release := catalog.ReleaseOf(piece.Table)
		sofar, isSeen := wasIncomplete[release]
		wasIncomplete[release] = (sofar || !isSeen) && (piece.Release == wasLoading || piece.Release == wasUnfinished)
	}
	for _, live := range e.completions {
		mayHaveServed := func(other *freshetv1.Completion) bool {
			return other.Model == live.Model && !wasIncomplete[other.Release]
		}
		if e.wasPromotedSinceItsTime(live) && !slices.ContainsFunc(e.completions, mayHaveServed) {
			return fmt.Errorf("no release that model %s still has was complete at that time, and a retired one's rows are gone: "+
				"export a later time to a new folder, or choose other models with --model", live.Model)
		}
	}
	return nil
}
