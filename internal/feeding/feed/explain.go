package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// IsPending reports whether the receiver is believed to lack a row, and when its deadlines began, which may be frontier.Never.
func (f *Feed) IsPending(id row.Table, key row.Key) (since time.Duration, pending bool) {
	table := f.partition.Rows.Existing(id)
	if table == nil {
		return 0, false
	}
	slot, present := table.Find(key)
	if !present {
		return 0, false
	}
	if floor := f.sharedFloor(); f.hasUnsentShared() && !id.Dense() && table.Row(slot).Version > floor {
		return f.order.born(floor), true
	}
	entry, pending := f.backlog.Get(refOf(table, slot))
	return f.order.born(entry.Floor), pending
}
