package ledger

// A group's record of forgotten deletes is in no row, so a region's copy lacks it. If the group's history is lost in its turn,
// a salvage of that copy would pass for one that knows of no delete, and an older copy of the first history would bring the rows back.
//
// But every copy has its history's terms. So a group that records another history's deletes first begins a term whose id says so.
// That does not tell which rows were deleted, only that a row which the copy lacks may have been.

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// inheritedMark is the high bits of such a term's id, above inheritedShift. One other term in a million has them, which only puts rows in doubt.
const inheritedMark, inheritedShift = 0xde1e7, 44

// InheritingTermEntry returns the entry that begins such a term. It enters the history with the next version.
func InheritingTermEntry(random uint64) []byte {
	return TermEntry(TermID(inheritedMark<<inheritedShift|random&(1<<inheritedShift-1), false))
}

func isInheriting(term history.Term) bool { return term.ID>>inheritedShift == inheritedMark }

// InheritsDeletesAfter reports whether a history may have learned of another's forgotten deletes after a version.
func InheritsDeletesAfter(from history.Position, version row.Version) bool {
	return version < from.Highest && slices.ContainsFunc(from.Since(version+1).Terms, isInheriting)
}

// NeedsInheritingTerm reports whether the group must begin such a term before it records f. ok is as of Use.
func (v View) NeedsInheritingTerm(f Forgotten) (needs, ok bool) {
	ok = v.Use(f.Partition, func(held *exporter.Copy) {
		held.RLock()
		defer held.RUnlock()
		rows := held.Partition.Rows
		own := rows.History.At(rows.Frontier)
		foreign := f.From.Highest == 0 && f.UpTo != 0
		needs = !isInheriting(own.Term()) && (foreign || f.forgetsDeletesAfter(history.LastShared(f.From, own)))
	})
	return needs, ok
}
