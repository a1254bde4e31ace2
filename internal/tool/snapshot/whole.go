package snapshot

// An export of a table that was not whole has only a part of it, or parts of two models. Going back to that export would delete the rest.
// So each file records whether its table had a receipt, and which.
//
// Invariant: unless the operator says so, an import deletes rows only by files that were all read under one receipt.
// The upgrade to 4783cbfe gave receipts to tables that had yet to be filled. So an empty table's counts only if the operator had completed it.

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// releaseState is empty in a salvage of a table that was not open, and in an export of 172943cd or before.
type releaseState string

const (
	// wasUnfinished: the table had never been whole, and a load or a rescue may have been under way.
	wasUnfinished releaseState = "unfinished"
	// wasLoading: no load was under way, but the release had not been completed.
	wasLoading releaseState = "loading"
	// wasImporting: the table was being served, and was open.
	wasImporting releaseState = "importing"
	// wasUnproved: it was being served, and had no receipt.
	wasUnproved releaseState = "unproved"
	wasComplete releaseState = "complete"
)

// mostReadings is how often an export reads a table before it gives up on finding it unchanged by any load.
const mostReadings = 3

// liveSource is a Source that has a running origin behind it.
type liveSource interface {
	Completions(context.Context) ([]*freshetv1.Completion, error)
	Receipts(context.Context, time.Time, ...string) (map[string]*freshetv1.Receipt, error)
}

// readReceipts comes before any row is read, so a release that is completed meanwhile counts as loading.
func (e *Export) readReceipts(ctx context.Context) (err error) {
	origin, isLive := e.Origin.(liveSource)
	if !isLive {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if e.completions, err = origin.Completions(ctx); err == nil {
		e.receipts, err = origin.Receipts(ctx, e.At)
	}
	return err
}

// exportUnderOneReceipt reads again each table that a load has opened meanwhile.
func (e Export) exportUnderOneReceipt(ctx context.Context, tables []client.Table, pieces map[slice][]Piece) error {
	for range mostReadings {
		if err := e.exportTables(ctx, tables, pieces); err != nil {
			return err
		}
		if err := e.readReceipts(ctx); err != nil {
			return err
		}
		tables = slices.DeleteFunc(slices.Clone(tables), func(table client.Table) bool {
			piece := pieces[slice{table, 0}][0]
			return e.hasEnded(table) || piece.Release == wasUnfinished || piece.Release == wasImporting || !e.isOfAnotherReceipt(piece)
		})
		if len(tables) == 0 {
			return nil
		}
	}
	return fmt.Errorf("table %s was loaded anew each of the %d times that it was read: run the command again, or export one moment with --at", tables[0].Name, mostReadings)
}

// isOfAnotherReceipt reports whether a load has begun or ended since a piece was read. Together with later pieces it may be a mix of two models.
func (e Export) isOfAnotherReceipt(piece Piece) bool {
	return e.At.IsZero() && piece.Receipt != e.receipts[piece.Table].GetRevision()
}

// describeWholeness completes a piece whose rows have been read.
func (e Export) describeWholeness(piece *Piece, s slice) {
	if folders, isSalvage := e.Origin.(salvagedSource); isSalvage {
		piece.Release = salvagedState(folders.Catalog(), s, e.Salvage.partitionOf(s).Position.History, row.Version(piece.First))
		table, _ := folders.Catalog().Table(s.table.Name)
		piece.Options = folders.Catalog().ReceiptOf(table).Options
		folders.Export().amend(piece, s, e.Salvage.partitionOf(s).Frontier())
		return
	}
	receipt := e.receipts[s.table.Name]
	piece.Options = base64.StdEncoding.EncodeToString(receipt.GetOptions())
	if e.At.IsZero() {
		piece.Receipt = receipt.GetRevision()
	}
	at := slices.IndexFunc(e.completions, func(c *freshetv1.Completion) bool { return c.Release == s.table.Release() })
	if at < 0 {
		return
	}
	release, isOpen := e.completions[at], receipt.GetState() == freshetv1.Receipt_STATE_OPEN
	piece.Model, piece.ByReceipt = release.Model, true
	switch {
	case receipt.GetState() == freshetv1.Receipt_STATE_FIRST_LOAD, isBefore(release.Versions, s.partition, piece.First):
		piece.Release = wasUnfinished
	case !release.Complete && (isOpen || release.Unproved || !e.At.IsZero() && receipt.GetState() != freshetv1.Receipt_STATE_WHOLE):
		piece.Release = wasUnfinished
	case !release.Complete:
		piece.Release = wasLoading
	case isOpen, release.Release != release.Model && isBefore(receipt.GetWholeSince(), s.partition, piece.First):
		piece.Release = wasImporting
	case receipt.GetState() != freshetv1.Receipt_STATE_WHOLE, release.Unproved:
		piece.Release = wasUnproved
	default:
		piece.Release = wasComplete
	}
}

// salvagedSource is a Source that has data folders behind it.
type salvagedSource interface {
	Catalog() *catalog.Catalog
	// Export is nil unless one is among the folders.
	Export() *Exported
}

// amend adds to a salvage's piece the export's word on its table, if the export has rows from after the folders' frontier.
// The folders' catalog may then know nothing of the load that those rows are a part of.
func (e *Exported) amend(salvaged *Piece, s slice, frontier row.Version) {
	if e == nil {
		return
	}
	for _, piece := range e.manifest.Pieces {
		if piece.partition != s.partition || piece.Table != s.table.Name || row.Version(piece.Last) <= frontier {
			continue
		}
		if piece.Release == wasUnfinished || piece.Release == wasImporting && salvaged.Release == "" {
			salvaged.Release = piece.Release
		}
		salvaged.Options = cmp.Or(piece.Options, salvaged.Options)
	}
}

// salvagedState is empty unless the folders' table was open, or their rows had not reached its receipt, by the rule of ledger.Prove.
// A history that has forgotten a point's term proves nothing of it. A later point does, since the origin took that on top of the earlier one.
func salvagedState(known *catalog.Catalog, s slice, followed history.History, frontier row.Version) releaseState {
	table, _ := known.Table(s.table.Name)
	isReached := func(m catalog.Moment) bool {
		term := followed.TermOf(m.Version).ID
		// After an override, `freshet reopen` has held the receipt against the rows. Older points name no term.
		goesByVersion := m.Version < followed.Restamped || m.Term == 0
		return m.Version <= frontier && (goesByVersion || term == m.Term && !m.NeedsTag())
	}
	momentsOf := func(point catalog.Point) []catalog.Moment {
		return point.MomentsOf(partition.ID(s.partition).Group(len(point.Versions)))
	}
	isForgotten := func(m catalog.Moment) bool { return followed.TermOf(m.Version) == history.Term{} }
	isReachedSince := func(later catalog.Point) bool {
		return slices.ContainsFunc(momentsOf(later), func(m catalog.Moment) bool { return m.Term != 0 && !isForgotten(m) && isReached(m) })
	}
	isProved := func(m catalog.Moment) bool {
		return isReached(m) || isForgotten(m) && slices.ContainsFunc(known.Receipts.Points, isReachedSince)
	}
	lacks := func(id catalog.PointID) bool {
		point := known.Point(id)
		return len(point.Versions) > 0 && !slices.ContainsFunc(momentsOf(point), isProved)
	}
	switch state, receipt := known.TableState(table), known.ReceiptOf(table); {
	case state == catalog.FirstLoad, lacks(receipt.First):
		return wasUnfinished
	case receipt.Issued && receipt.Last == 0 && frontier == 0: // no folder had the partition, and an upgrade's receipt names no point to show that
		return wasUnfinished
	case state == catalog.Open, lacks(receipt.Last):
		return wasImporting
	}
	return ""
}

// isBefore compares a partition's version with that of its group, if there are any.
func isBefore(byGroup []uint64, p int, version uint64) bool {
	return len(byGroup) > 0 && version < byGroup[partition.ID(p).Group(len(byGroup))]
}

// checkReleasesStayWhole keeps the invariant.
func (m Import) checkReleasesStayWhole(ctx context.Context, files *contents, ids *census) error {
	if !files.whole {
		return nil
	}
	present := Export{Origin: m.Origin}
	if err := present.readReceipts(ctx); err != nil {
		return err
	}
	for _, c := range present.completions {
		loading, unproved := files.partsOf(c, present.receipts)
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
func (c *contents) partsOf(release *freshetv1.Completion, receipts map[string]*freshetv1.Receipt) (loading bool, unproved []client.Table) {
	rows := c.rowsByTable()
	for _, s := range c.sources {
		for _, table := range c.tablesFilledBy(s) {
			if table.Release() != release.Release {
				continue
			}
			isOwn := s.listed.Table == table.Name
			loading = loading || s.listed.Release == wasLoading || s.listed.Release == wasUnfinished
			isEarly := !c.ofAnotherCluster && isBefore(receipts[table.Name].GetWholeSince(), s.listed.partition, s.listed.First)
			isFirstRelease := release.Release == release.Model // which is never loading
			wasCompleted := !c.ofAnotherCluster && !isEarly && len(receipts[table.Name].GetWholeSince()) > 0
			isWhole := s.listed.showsWhole() && (rows[table] > 0 || wasCompleted) && (isFirstRelease || isOwn && !isEarly)
			if !isWhole && !slices.Contains(unproved, table) {
				unproved = append(unproved, table)
			}
		}
	}
	return loading, unproved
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
		return counting.sweep(ctx, s, keepAll, 0)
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
