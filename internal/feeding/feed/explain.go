package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// LacksChange reports whether the receiver is known to have been sent no value of a row from some version on.
func (f *Feed) LacksChange(id row.Table, key row.Key, version row.Version) bool {
	table := f.partition.Rows.Existing(id)
	if table == nil {
		return false
	}
	slot, present := table.Find(key)
	if !present {
		return false
	}
	entry, pending := f.backlog.Get(refOf(table, slot))
	return pending && entry.Floor < version
}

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
