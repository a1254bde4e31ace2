package salvage

// An export of the same cluster is one more copy. It has the rows that were waiting for the regions when it
// was made, and they have what was published since, so only the versions of each row can choose between them.

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

// Export returns the one among the folders, or nil.
func (f *Folders) Export() *snapshot.Exported { return f.export }

// checkExport refuses one whose versions may not be comparable with the copies'. One that followed an override
// would outrank all that the override lost. One of a restored origin lacks rows that were never deleted.
func (f *Folders) checkExport() error {
	if err := f.export.CheckCluster(f); err != nil {
		return err
	}
	for _, model := range f.models() {
		if err := f.checkExportOf(model); err != nil {
			return err
		}
	}
	return nil
}

func (f *Folders) checkExportOf(model partition.Model) error {
	for p := range f.cluster.Partitions {
		copies := f.copies[model.Copy(partition.ID(p))]
		var furthest history.Position
		for _, c := range copies {
			if c.position.Highest > furthest.Highest {
				furthest = c.position
			}
		}
		for _, piece := range f.export.Pieces(p) {
			for _, c := range copies {
				if c.mixed || c.from.Guessed() || c.position.Highest != 0 && !isOneHistory(piece.Position(), c.position) {
					return fmt.Errorf("its partition %d may be of another history than that of %s, so their versions cannot be compared: "+
						"salvage that folder by itself, and import it afterwards", p, c.folder)
				}
			}
		}
		if _, ok := f.exportedPosition(p, furthest); !ok {
			return fmt.Errorf("its files of partition %d are not known to be of one history, as when an export goes on after a restore, "+
				"so they cannot show which rows were deleted: give another export, or none", p)
		}
	}
	return nil
}

// isOneHistory reports whether one of the two is known to lead up to the other, with no override that only the export has had.
func isOneHistory(export, held history.Position) bool {
	shared := min(export.Highest, held.Highest)
	term := export.TermOf(shared)
	return term != history.Term{} && term == held.TermOf(shared) && export.Highest.Era() <= held.Highest.Era()
}

// mergeExport leaves in a partition the newer state of each row of one table, and notes as of when the export had each key.
func (f *Folders) mergeExport(into *openListing, at listing, id row.Table) error {
	tables := f.Tables()
	table := tables[slices.IndexFunc(tables, func(t client.Table) bool { return t.Name == at.table })]
	for _, piece := range f.export.Pieces(int(at.partition)) {
		if piece.Table != at.table {
			continue
		}
		parts, err := f.export.Read(table, piece)
		if err != nil {
			return err
		}
		for _, part := range parts {
			into.outlived[id] = append(into.outlived[id], mergePiece(into.Copy(at.copyID()).Partition.Rows, id, part.Piece, part.Rows)...)
			into.exported = append(into.exported, snapshot.Span{From: part.From, First: part.First, Last: part.Last})
		}
	}
	return nil
}

// mergePiece is merge for one part of an export. A row that it lacks was deleted, if it is no newer than the part's first version.
// The set's horizon stays, since the part says nothing of other keys.
func mergePiece(into *rowset.Set, id row.Table, piece snapshot.Piece, rows []row.Row) (outlived []uint64) {
	ours, first, exported := into.Table(id), row.Version(piece.First), map[row.Key]bool{}
	into.RaiseCeiling(row.Version(piece.Last))
	for _, r := range rows {
		exported[r.Key] = true
		if mergeRow(ours, into.Horizon, r) {
			outlived = append(outlived, id.ID(r.Key))
		}
	}
	for slot := range ours.Scan(row.Key(piece.From), row.Key(piece.Next-1)) {
		if r := into.Read(ours, slot); !exported[r.Key] && !r.Deleted() && r.Version <= first {
			ours.Set(slot, first, nil)
		}
	}
	return outlived
}

// exportedPosition returns how far the export goes beyond the copies of a partition, which have got to held, or to nowhere if
// there are none. The origin judges rows from where it parts from that. It reports whether the export's files are all of one history.
func (f *Folders) exportedPosition(p int, held history.Position) (history.Position, bool) {
	if f.export == nil {
		return held, true
	}
	return furthestOf(f.export.Pieces(p), held)
}

// furthestOf is exportedPosition. An export does not say which override it has followed, which only puts more rows in doubt.
func furthestOf(pieces []snapshot.Piece, held history.Position) (_ history.Position, ok bool) {
	furthest := held
	for _, piece := range slices.SortedFunc(slices.Values(pieces), func(a, b snapshot.Piece) int { return cmp.Compare(a.Last, b.Last) }) {
		position := piece.Position()
		shared := min(position.Highest, furthest.Highest)
		if term := position.TermOf(position.Highest); position.Highest != 0 && term == (history.Term{}) || position.TermOf(shared) != furthest.TermOf(shared) {
			return held, false
		}
		if position.Highest > furthest.Highest {
			furthest = history.Position{History: furthest.Join(position.History), Highest: position.Highest}
			furthest.Restamped = held.Restamped
		}
	}
	return furthest, true
}

// exportedUpTo returns a version up to which the export has every change of a listing, or zero.
// It has no tombstones, so it knows of a delete by then only by lacking the row.
func (f *Folders) exportedUpTo(at listing) uint64 {
	if f.export == nil {
		return 0
	}
	pieces := slices.DeleteFunc(f.export.Pieces(int(at.partition)), func(piece snapshot.Piece) bool { return piece.Table != at.table })
	if len(pieces) == 0 {
		return 0
	}
	return slices.MinFunc(pieces, func(a, b snapshot.Piece) int { return cmp.Compare(a.First, b.First) }).First
}

// holds reports whether anything was given of a partition.
func (f *Folders) holds(p partition.CopyID) bool { return len(f.copies[p]) > 0 || f.export != nil }
