package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A session that stops forwarding has its feed record the rows of every block that the receiver has not acknowledged.
// That holds the partition's lock, so a long stretch of the log is recorded in steps. The log keeps it meanwhile.
//
// Invariant: until the last step the session sends only Progress, and promises no more than the stretch's floor.

// recordedAtOnce is how much of the log one step takes, which is a few milliseconds.
const recordedAtOnce = leastLogBytes + maxBlockBytes

// unrecorded is the entries from next up to end, whose rows the receiver may lack and the backlog does not name yet.
type unrecorded struct {
	next, end uint64
	floor     frontier.Floor
}

func (u *unrecorded) any() bool { return u.next != u.end }

// stopForwarding goes over to raw rows.
func (s *Sender) stopForwarding(now time.Duration, why Setback) {
	s.setbacks, s.lastSetback = s.setbacks+1, why
	log, first := &s.feed.partition.log, s.cursor.Unacknowledged
	s.leaveJointAudit()
	s.returnBases(now)
	if now-s.cursor.beganAt > s.backoff {
		s.backoff = max(s.backoff/2, shortestBackoff)
	} else {
		s.backoff = min(max(2*s.backoff, shortestBackoff), longestBackoff)
	}
	s.unrecorded = unrecorded{next: first, end: log.End(), floor: frontier.NewFloor(s.frontier())}
	s.forwarding, s.retryAt = catchingUp, now+s.backoff
	log.recorders = append(log.recorders, s)
	log.readers = withoutSender(log.readers, s)
	s.recordSome(now)
}

// recordSome takes one step.
func (s *Sender) recordSome(now time.Duration) {
	log, u := &s.feed.partition.log, &s.unrecorded
	for left := int64(recordedAtOnce); u.any() && left > 0; u.next++ {
		if u.next < log.First() || !log.At(u.next).Block.hasItsKeys() {
			s.fallOff()
			return
		}
		entry := log.At(u.next)
		if !s.isNeedless(&entry.Block) {
			s.feed.recordBlock(now, &entry.Block, s.floorOf(entry.Floor))
		}
		left -= entry.Block.size().Memory
	}
	if !u.any() {
		log.release(s)
	}
}

// fallOff ends the forwarding of a session that has no way left to send all that its receiver lacks, since the log has been damaged.
func (s *Sender) fallOff() {
	s.forwarding, s.unrecorded = fellOff, unrecorded{}
	s.dropBases()
	s.feed.partition.log.release(s)
}

// recordBlock believes that the receiver lacks a block's rows.
func (f *Feed) recordBlock(now time.Duration, block *loggedBlock, floor row.Version) {
	floor = max(floor, f.openingFrontier.Version())
	for _, key := range block.keys {
		f.recordMissed(now, block.table, key, floor)
	}
}

// recordMissed believes that the receiver lacks a row's changes above a floor.
func (f *Feed) recordMissed(now time.Duration, table *rowset.Table, key row.Key, floor row.Version) {
	slot, present := table.Find(key)
	if !present {
		return // its tombstone was dropped, so the session is BelowHorizon
	}
	ref := refOf(table, slot)
	if entry, pending := f.backlog.Get(ref); !pending || entry.Floor > floor {
		f.believe(now, ref, holding{}, floor)
	}
}
