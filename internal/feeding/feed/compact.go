package feed

import (
	"bytes"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/backlog"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// Compact takes one step towards returning the memory of deleted rows, and reports whether it did.
//
// That moves rows to other slots, and feeds name rows by slot. So the shared log goes into the backlogs first, and each
// backlog's entry moves with its row. The rates at which a row is read and written stay behind, and are learnt again.
func (p *Partition) Compact(now time.Duration, slack store.Slack) bool {
	if p.Rows.Damaged() || slices.ContainsFunc(p.feeds, (*Feed).needsSlotsToStay) {
		return false
	}
	for _, table := range p.Rows.Tables() {
		if !table.Sparse(slack) {
			continue
		}
		p.StopSharing()
		table.Compact(slack, func(from, to store.Slot) {
			for _, f := range p.feeds {
				f.followRow(now, refOf(table, from), refOf(table, to))
			}
		})
		return true
	}
	return false
}

// needsSlotsToStay reports whether the feed may be going through the slots, as a survey does, or through its entries. It could miss one that moved.
func (f *Feed) needsSlotsToStay() bool {
	return f.sender != nil && f.sender.Comparing() && f.sender.pruning == nil || f.walks.guessing() || f.backlog.Orphans() > 0 || f.damaged()
}

// followRow keeps what the feed believes of a row that has just moved: its floor, its base and its importance.
func (f *Feed) followRow(now time.Duration, from, to priority.Ref) {
	ticket, hasRecord := f.backlog.Find(from)
	if !hasRecord {
		if entry, overflowed := f.backlog.Get(from); overflowed {
			f.backlog.RemoveOverflowed(from)
			f.backlog.Overflow(new(f.entryWithoutBase(to, entry.Floor)))
		}
		return
	}
	var entry backlog.Entry
	if !f.backlog.Checked(ticket, &entry) {
		return // the feed is damaged, and will start afresh
	}
	base, importance := bytes.Clone(f.backlog.Base(&entry)), f.backlog.Importance(ticket)
	f.remove(ticket)
	entry.Ref = to
	ticket = f.order.added(f.backlog.Add(&entry, base), to)
	if importance > 0 {
		f.backlog.AddImportance(ticket, importance)
	}
	if !f.order.standby {
		f.order.reschedule(now, ticket)
	}
}
