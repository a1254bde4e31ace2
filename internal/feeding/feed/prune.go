package feed

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A copy whose memory is full takes no rows, but deletes are how it gets room. So it subscribes for those alone, which is called pruning:
//
//	receiver                        sender
//	Subscribe{prune}        ──►
//	                        ◄──     Start, with the drops
//	                        ◄──     Digests, only if the sender has dropped tombstones that the receiver may lack
//	Differences             ──►
//	                        ◄──     Gone, for the rows that only the receiver has, and then for each newer tombstone
//	                        ◄──     End{pruned}
//
// Such a session never leaves Comparing. It moves no frontier and changes no belief, so to every later one
// the receiver has merely been fed by someone else. The versions in Prune and End only spare work: no promise rests on them.

// One turn looks at up to prunedLooks rows, of which each stands for many that the index has passed over.
const prunedLooks = 512

// pruning is the sender's progress through its tombstones.
type pruning struct {
	// The receiver has the deletes up to above, and will have those up to upTo.
	above, upTo row.Version
	// table and next are where the scan goes on.
	table int
	next  row.Key
}

// AskToPrune makes a subscription one for deletes alone. The sender has said that the copy has had its deletes up to some version, or zero.
func (r *Receiver) AskToPrune(request *wire.Subscribe, had row.Version) {
	r.prunes = true
	request.Prune = &wire.Prune{Above: uint64(had)}
	request.Fill, request.Held, request.CheckSecret = nil, nil, nil
	request.TakesForwarded, request.CanCheck, request.StandsBy = false, false, false
}

// Prunes reports whether the session is for deletes alone.
func (r *Receiver) Prunes() bool { return r.prunes }

// NotePruned follows a session in which the copy has had a sender's deletes up to some version.
func (p *Partition) NotePruned(upTo row.Version) { p.prunedTo = max(p.prunedTo, upTo) }

// beginPruning is part of Open.
func (s *Sender) beginPruning(request *wire.Subscribe) {
	p, theirs := s.feed.partition, row.Version(request.Frontier)
	s.pruning = &pruning{above: max(theirs, row.Version(request.Prune.Above)), upTo: max(p.Rows.Frontier, p.prunedTo)}
	// Across an override every row would differ, and be listed.
	if s.pruning.above >= p.Rows.Horizon || theirs < p.Rows.Restamped {
		s.opening.todo = nil
	}
}

// Pruned returns the message that ends a session for deletes alone, once it has sent them all. Otherwise it returns nil.
func (s *Sender) Pruned() *wire.End {
	if s.pruning == nil || len(s.outbox) > 0 || !s.opening.done() || s.pruning.table < len(s.feed.partition.Rows.Tables()) {
		return nil
	}
	return &wire.End{PrunedTo: uint64(s.pruning.upTo)}
}

// appendDeletes is all that Next does in such a session.
func (s *Sender) appendDeletes(now time.Duration, pace Pace, scratch *Scratch, out []*wire.Message) []*wire.Message {
	if s.opening.canAsk() {
		return s.appendDigests(now, s.opening, pace, scratch, out)
	}
	rows, at := s.feed.partition.Rows, s.pruning
	for ; s.opening.done() && at.table < len(rows.Tables()); at.table++ {
		if table := rows.Tables()[at.table]; table.Tombstones() > 0 && table.Newest() > at.above {
			return append(out, &wire.Message{Body: &wire.Message_Gone{Gone: at.gather(rows, table, pace)}})
		}
	}
	return out
}

// gather lists the next tombstones of a table. If it finds none, the message still shows that the session is alive.
func (at *pruning) gather(rows *rowset.Set, table *rowset.Table, pace Pace) *wire.Gone {
	const keyAndVersion = 16
	gone, looks := &wire.Gone{Table: uint64(table.ID()), SenderFrontier: uint64(rows.Frontier)}, 0
	first, isLast := at.next, true
	for slot := range table.ScanTombstones(first) {
		r := rows.Read(table, slot)
		if looks++; looks > prunedLooks || len(gone.Keys) > pace.Bytes/keyAndVersion {
			at.next, isLast = r.Key, false
			break
		}
		if r.Deleted() && r.Version > at.above {
			gone.Keys, gone.Versions = append(gone.Keys, uint64(r.Key)), append(gone.Versions, uint64(r.Version))
		}
	}
	if isLast {
		at.table, at.next = at.table+1, 0
	}
	gone.Checksum = sumOfGone(gone)
	for i, key := range gone.Keys {
		rows.CheckLeaving(table, row.Row{Key: row.Key(key), Version: row.Version(gone.Versions[i])})
	}
	return gone
}

// withoutAbsent leaves out the deletes that would free nothing, and take a tombstone's room.
func withoutAbsent(table *rowset.Table, deletes []row.Row) []row.Row {
	return slices.DeleteFunc(deletes, func(r row.Row) bool {
		slot, present := table.Find(r.Key)
		return !present || table.Row(slot).Deleted()
	})
}
