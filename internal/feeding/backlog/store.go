package backlog

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Store holds the backlogs of one partition.
type Store struct {
	account Account
	// shared is the pools that take further backlogs, and private those that have one each.
	shared, private []*pool
	// closed is the backlogs that have yet to let go of their records.
	closed  []*Backlog
	bases   bases
	damaged bool

	// These are as of the last Settle; see shed.go.
	pressure     pressure
	overdue      row.Version
	allowedBases int64
}

// NewStore returns a store with no backlogs, whose growth is charged to an account.
func NewStore(account Account) *Store {
	return &Store{account: account, bases: bases{account: account}}
}

// New returns an empty backlog. One that shares has the same records as up to six others, where it can.
// That suits receivers that lack much the same rows for long. For the others it would make a walk as long as the longest backlog.
func (s *Store) New(shares bool) *Backlog {
	b := &Backlog{store: s}
	if shares {
		b.pool = s.poolWithRoom()
	} else {
		b.pool = &pool{store: s}
		s.private = append(s.private, b.pool)
	}
	b.lane = slices.Index(b.pool.members[:], nil)
	b.pool.members[b.lane] = b
	return b
}

func (s *Store) poolWithRoom() *pool {
	for _, p := range s.shared {
		if slices.Contains(p.members[:], nil) {
			return p
		}
	}
	s.shared = append(s.shared, &pool{store: s})
	return s.shared[len(s.shared)-1]
}

func (s *Store) pools(yield func(*pool) bool) {
	for _, list := range [...][]*pool{s.shared, s.private} {
		for _, p := range list {
			if !yield(p) {
				return
			}
		}
	}
}

// Close leaves the backlog empty, and no longer a part of its store. Later calls of Step free its records and bases.
func (b *Backlog) Close() {
	s := b.store
	closed := &Backlog{store: s, pool: b.pool, lane: b.lane, rows: b.rows}
	closed.pool.members[closed.lane] = closed
	closed.releasing.Begin(closed)
	s.closed = append(s.closed, closed)
	*b = Backlog{store: s, pool: &pool{store: s}}
}

// Step goes on with the store's own walks, which free closed backlogs and shed bases.
func (s *Store) Step(left *Work) {
	for len(s.closed) > 0 && s.closed[0].release(left) {
		s.closed = slices.Delete(s.closed, 0, 1)
	}
	for p := range s.pools {
		p.shed(left)
	}
}

// release lets go of some of a closed backlog's records. After the last it gives up its lane, and reports true.
func (b *Backlog) release(left *Work) (done bool) {
	for ticket := range b.releasing.Tickets(b, left) {
		*left -= ChangeWork
		b.leave(ticket, b.pool.at(ticket))
	}
	if b.releasing.Running() {
		return false
	}
	b.pool.members[b.lane] = nil
	b.store.private = slices.DeleteFunc(b.store.private, func(p *pool) bool { return p == b.pool })
	return true
}

// DropTable makes orphans of all a table's entries, at once. Their slots may then name other rows.
// Find does not find an orphan, but its floor holds the frontier back until a walk has removed it.
func (s *Store) DropTable(table uint32) {
	for p := range s.pools {
		p.index.deleteTable(table)
		for _, b := range p.members {
			if b != nil && int(table) < len(b.tableRows) {
				b.orphans += int(b.tableRows[table])
				b.tableRows[table] = 0
			}
		}
	}
}

// BaseBytes returns the size of the bases that are in use.
func (s *Store) BaseBytes() int64 { return s.bases.bytes }

// SlabBytes returns the memory outside the Go heap that holds bases, or has room for them.
func (s *Store) SlabBytes() (size int64) {
	for _, t := range s.bases.tables {
		if t != nil {
			size += t.Bytes()
		}
	}
	return size
}

// Damaged reports whether a flipped bit may have made some backlog lose track of a row. Only Reset ends that.
func (s *Store) Damaged() bool { return s.damaged }

// MarkDamaged says that a row which should be pending is not.
func (s *Store) MarkDamaged() { s.damaged = true }

// Reset empties every backlog, and frees all their memory.
func (s *Store) Reset() {
	for _, b := range s.closed {
		b.releasing.Stop()
		b.release(new(Work))
	}
	for p := range s.pools {
		*p = pool{store: s, members: p.members}
		for lane, b := range p.members {
			if b != nil {
				*b = Backlog{store: s, pool: p, lane: lane}
			}
		}
	}
	s.bases.close()
	s.closed, s.damaged = nil, false
}
