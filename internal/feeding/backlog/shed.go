package backlog

import "github.com/larkfeed/freshet/internal/model/row"

// Account is a partition's access to the memory that all of a node's feeds share.
type Account interface {
	// Limit and Used are those of the whole node, which has so many Partitions.
	Limit() int64
	Used() int64
	Partitions() int64
	// Charge adds to Used.
	Charge(bytes int64)
}

// pressure says how short a node's memory is, and so which bases give way.
type pressure uint8

const (
	// relaxed: every row gets a base.
	relaxed pressure = iota
	// short, from 7/8 of the limit: a receiver with overdue rows gets no new bases, and loses the overdue ones
	// unless it is connected. One that is cut off would otherwise take the room that the others need to hold the bound.
	short
	// critical, from 15/16: the slabs do not grow, and any base may go. The rest of the limit is for records.
	critical
)

func pressureOf(account Account) pressure {
	switch used, limit := account.Used(), account.Limit(); {
	case used > limit/16*15:
		return critical
	case used > limit/8*7:
		return short
	}
	return relaxed
}

// Trim frees the room that has fallen out of use, and returns the size of what is left. Call it now and then.
func (s *Store) Trim() (entries, bases int64) {
	for p := range s.pools {
		entries += p.trim()
		for _, b := range p.members {
			if b != nil {
				entries += b.trim()
			}
		}
	}
	s.bases.trim()
	return entries, s.SlabBytes()
}

// Settle follows Trim, once the account is up to date. If memory is short, it has the next calls of Step shed bases.
// Rows are overdue if their floor is below overdue. The partition's feeds take others bytes beside their bases.
func (s *Store) Settle(overdue row.Version, others int64) {
	s.pressure, s.overdue = pressureOf(s.account), overdue
	s.allowedBases = s.account.Limit()/8*7/s.account.Partitions() - others
	for p := range s.pools {
		p.evicting.begin(p)
		if s.pressure == relaxed || s.bases.bytes == 0 {
			p.shedding.Stop()
		} else {
			p.shedding.begin(p)
		}
	}
}

// IsCrowded reports whether, at the last Settle, memory was short and the partition's part of it had no room for any base.
func (s *Store) IsCrowded() bool { return s.pressure != relaxed && s.allowedBases < 0 }

// shed drops bases until the partition is within its part of the memory.
// It moves those that stay into the gaps, since a slab can give back only its end.
func (p *pool) shed(left *Work) {
	bases := &p.store.bases
	for ticket := range p.shedding.taken(p, left) {
		r := p.checked(ticket)
		if r == nil || !r.base.Kept() {
			continue
		}
		if bases.bytes > p.store.allowedBases && p.givesWay(r) {
			*left -= ChangeWork
			p.dropBase(ticket, r)
		} else if moved := bases.compact(r.ref.Table, r.base); moved != r.base {
			*left -= ChangeWork
			r.setBase(moved)
		}
	}
}

// dropBase replaces a record's base by its hash.
func (p *pool) dropBase(ticket Ticket, r *record) {
	bases := &p.store.bases
	*p.hashes.At(uint32(ticket)) = hashOf(bases.value(r.ref.Table, r.base))
	bases.release(r.ref.Table, r.base)
	r.setBase(hashedBase)
	for lane, b := range &p.members {
		if b != nil && r.counters[lane] != 0 {
			b.spilled++
		}
	}
}

// givesWay reports whether a record's base may be dropped.
func (p *pool) givesWay(r *record) bool {
	s := p.store
	// Any base may go only for as long as this partition alone would keep the node critical.
	if s.pressure == critical && s.bases.bytes > s.allowedBases+s.account.Limit()/16/s.account.Partitions() {
		return true
	}
	return p.isAbandoned(r)
}

// isAbandoned reports whether a record is overdue for a receiver that is not connected.
func (p *pool) isAbandoned(r *record) bool {
	for lane, b := range &p.members {
		if b != nil && r.counters[lane] != 0 && !b.Connected {
			return r.floor < p.store.overdue
		}
	}
	return false
}

// evict drops an abandoned base of a table, without waiting for the next Settle. Until then its calls go once round the records.
func (p *pool) evict(table uint32) (dropped bool) {
	left := Work(4096)
	for ticket := range p.evicting.taken(p, &left) {
		r := p.checked(ticket)
		if r != nil && r.base.Kept() && r.ref.Table == table && p.isAbandoned(r) {
			p.dropBase(ticket, r)
			return true
		}
	}
	return false
}
