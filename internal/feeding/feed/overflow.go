package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/backlog"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Bases give way first when memory is short, and entries last. A row for whose entry there is no room overflows
// (backlog/overflow.go). It is still pending, and holds the frontier back. As a session sends rows, it gives their room to those.

const (
	// queuedBytes is about what a row takes in a queue.
	queuedBytes = 48
	// reserveParts leaves one part in so many of the limit for what is charged only at the next Settle.
	reserveParts = 32
	// Whatever the other feeds have taken, a feed may have one entry for each bytesForSureEntry of the limit, up to
	// mostSureEntries. That is about 128 KB, and lets a receiver that keeps up have its rows in order of priority.
	bytesForSureEntry, mostSureEntries = 24, 1024
	// mostReadmitted bounds the work of one turn.
	mostReadmitted = 2048
)

// entries returns how many pending rows have not overflowed.
func (f *Feed) entries() int { return f.backlog.Len() - f.backlog.Overflowed() }

// hasRoomForEntry reports whether the node's memory allows the feed one more entry.
func (f *Feed) hasRoomForEntry() bool {
	account := &f.partition.account
	limit := account.Limit()
	if int64(f.entries()) < min(mostSureEntries, limit/bytesForSureEntry) {
		return true
	}
	free := limit - account.Used()
	return free > limit/reserveParts || free >= 0 && f.entries() < f.chargedEntries
}

// admit comes before an entry is added. If there is no room, it lets the row overflow and reports false.
// Dense layers are few, and each needs its own deadline, so they always have room.
func (f *Feed) admit(entry *backlog.Entry) bool {
	if !f.hasRoomForEntry() && !f.partition.table(entry.Ref).ID().Dense() {
		f.backlog.Overflow(entry)
		return false
	}
	f.chargeForEntry()
	return true
}

// chargeForEntry charges for one more place in the queue, unless the queue has had that many since the last Settle.
func (f *Feed) chargeForEntry() {
	if f.entries() < f.chargedEntries {
		return
	}
	f.chargedEntries++
	if !f.order.standby {
		f.partition.account.Charge(queuedBytes)
	}
}

// readmit gives entries to as many overflowed rows as there is room for. However short memory is, it
// brings the entries up to so many bytes, which the caller is about to send. Otherwise the feed could send nothing.
func (f *Feed) readmit(now time.Duration, turnBytes int) {
	for left := mostReadmitted; left > 0 && f.backlog.Overflowed() > 0; left-- {
		fillsTurn := f.pendingBytes()-f.backlog.OverflowedBytes() >= int64(turnBytes)
		if fillsTurn && !f.hasRoomForEntry() {
			return
		}
		ref, floor, found := f.backlog.TakeOverflowed()
		if !found {
			return
		}
		f.chargeForEntry()
		f.addWithoutBase(now, f.entryWithoutBase(ref, floor), 0)
	}
}

// beginEvicting begins to let a feed's overdue rows overflow. A region that is cut off would otherwise keep the room that the others need.
func (w *walks) beginEvicting(overdue row.Version) {
	if w.feed.backlog.Lowest(overdue) < overdue {
		w.evictsBelow = overdue
		w.evicting.Begin(w.feed.backlog)
	}
}

func (w *walks) continueEvicting(left *backlog.Work) {
	f := w.feed
	if f.sender != nil {
		w.evicting.Stop()
	}
	for ticket := range w.evicting.Tickets(f.backlog, left) {
		entry := f.backlog.At(ticket)
		if entry.Floor >= w.evictsBelow || f.backlog.IsOrphan(ticket) || f.partition.table(entry.Ref).ID().Dense() {
			continue
		}
		*left -= backlog.ChangeWork
		f.remove(ticket)
		f.backlog.Overflow(&entry)
	}
}
