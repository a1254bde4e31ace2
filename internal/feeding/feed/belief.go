package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/backlog"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

// forget believes that the receiver has a row's newest value.
func (f *Feed) forget(ref priority.Ref) {
	if ticket, pending := f.backlog.Find(ref); pending {
		f.remove(ticket)
	} else {
		f.backlog.RemoveOverflowed(ref)
	}
}

// remove takes an entry out of the backlog and the queue.
func (f *Feed) remove(ticket backlog.Ticket) {
	f.order.remove(ticket)
	f.backlog.Remove(ticket)
}

// believe replaces the belief about a row: the receiver holds version held,
// and the row's changes up to floor. No base is known for it.
func (f *Feed) believe(now time.Duration, ref priority.Ref, held holding, floor row.Version) {
	var importance float32
	if ticket, pending := f.backlog.Find(ref); pending {
		if f.backlog.Importance(ticket) == priority.Undoing {
			importance = priority.Undoing // or a bad value that was in flight at a change of leader would stay until its deadline
		}
		f.remove(ticket)
	} else {
		f.backlog.RemoveOverflowed(ref)
	}
	current := f.partition.row(ref)
	if held.version > current.Version {
		f.noteAhead(rowName{ref.Table, current.Key}, held.version)
	}
	floor = max(floor, held.version)
	if floor >= current.Version {
		return
	}
	if floor > 0 && f.partition.restores.has(current.Version) { // an empty receiver has no bad value to replace
		importance = priority.Undoing
	}
	// The entry records the floor as the version that is held, though the row's own may be lower. Say that a row
	// changed at versions 40, 80 and 120. Relay A has frontier 100, so it lists no version for the row, and the floor
	// is 100. Then relay B takes over this feed, with frontier 60. If the entry held nothing above 60, B's
	// comparison would match and the floor would stay: B would be promised 100 while it lacks the change
	// at 80. Since the entry says 100, the digests differ, and the floor is worked out again from B's frontier.
	entry := f.entryWithoutBase(ref, floor)
	entry.HeldDeleted = held.deleted
	if f.admit(&entry) {
		f.addWithoutBase(now, entry, importance)
	}
}

func (f *Feed) entryWithoutBase(ref priority.Ref, floor row.Version) backlog.Entry {
	bytes := f.order.bytesWithoutBase(f.partition.table(ref).ID(), f.partition.row(ref))
	return backlog.Entry{Ref: ref, Floor: floor, Held: floor, Bytes: uint32(bytes)}
}

// addWithoutBase enters and queues a row that is not pending.
func (f *Feed) addWithoutBase(now time.Duration, entry backlog.Entry, importance float32) {
	ticket := f.order.added(f.backlog.Add(&entry, nil), entry.Ref)
	if importance > 0 {
		f.backlog.AddImportance(ticket, importance)
	}
	if !f.order.standby {
		f.order.schedule(now, ticket, &priority.Item{Ref: entry.Ref, Born: f.order.born(entry.Floor), Bytes: int(entry.Bytes), Importance: importance})
	}
}

// noteAhead remembers no more rows than the feed has room for, since only the receiver says that they exist.
// One that is left out may be coded against the wrong base. That block fails its checksum, and costs a new session.
func (f *Feed) noteAhead(name rowName, version row.Version) {
	const alwaysRoomFor = 1 << 16
	if !f.delta || len(f.ahead) >= alwaysRoomFor && !f.partition.account.hasRoom(int64(len(f.ahead))*2*goMapBytes) {
		return
	}
	if f.ahead == nil {
		f.ahead = map[rowName]frontier.Floor{}
	}
	f.ahead[name] = frontier.NewFloor(version)
}
