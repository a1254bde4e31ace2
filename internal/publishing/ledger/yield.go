package ledger

// Logs and images of 4783cbfe may have publishes that yield. This file replays them, and answers their retries. New entries have tickets instead.
//
// A publish that yields leaves alone each live row that another writer has given a version above YieldsAbove. It counts as having
// written that row at YieldsAbove, which no other publish has, and as having been replaced at once. So its answer gives that version.
//
// A member that replays the entry over an image that ran ahead agrees with the others. Either its row
// is as they saw it, or it is newer than the entry, and would have outlived the write anyway.

import (
	"fmt"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/row"
)

// yield records that one of a writer's remembered publishes had a YieldsAbove, so that its retry gets the same answer.
type yield struct {
	Sequence uint64
	Above    row.Version
}

// yieldsAfter returns a writer's yields once a publish is the last of recent. It does not change the old list, which an image may share.
func (w *writer) yieldsAfter(p publish, recent []receipt) (yields []yield) {
	for _, y := range w.Yields {
		if y.Sequence >= recent[0].Sequence {
			yields = append(yields, y)
		}
	}
	if p.YieldsAbove != 0 {
		yields = append(yields, yield{p.Sequence, p.YieldsAbove})
	}
	return yields
}

// yieldOf returns the YieldsAbove with which a remembered sequence was published, or zero.
func (w *writer) yieldOf(sequence uint64) row.Version {
	if i := slices.IndexFunc(w.Yields, func(y yield) bool { return y.Sequence == sequence }); i >= 0 {
		return w.Yields[i].Above
	}
	return 0
}

// checkKnowsOwnRows refuses a publish that might take its writer's own earlier rows for another's.
// Admitting it forgets the writer's oldest receipt.
func (w *writer) checkKnowsOwnRows(p publish) error {
	if p.YieldsAbove != 0 && len(w.Recent) == remembered && w.Recent[0].Version > p.YieldsAbove {
		return fmt.Errorf("%w, or was refused %d publishes ago: send it again", ErrEarly, remembered)
	}
	return nil
}

// removeYielded takes out of a locked copy's writes the rows that the publish of that version yields.
func (l *Ledger) removeYielded(at int, by *writer, above, version row.Version) {
	rows := l.copies[at].Partition.Rows
	l.writes[at] = slices.DeleteFunc(l.writes[at], func(write exporter.Write) bool {
		present := rows.Get(rows.Existing(write.Table), write.Key)
		isOwn := func(r receipt) bool { return r.Version == present.Version }
		if present.Deleted() || present.Version <= above || present.Version >= version || slices.ContainsFunc(by.Recent, isOwn) || rows.Damaged() {
			return false
		}
		l.noteUnchanged(write.Position, above)
		return true
	})
}
