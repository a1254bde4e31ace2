package backlog

import (
	"iter"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/storage/paged"
)

// pool holds the records of up to seven backlogs.
type pool struct {
	store   *Store
	members [lanes]*Backlog
	index   index
	records paged.Array[record] // by ticket
	// hashes has the hash of each value that is a hashedBase. It is empty until memory is short.
	hashes  paged.Array[uint64]
	tickets paged.Numbers
	// charged is how many records the account has been charged for.
	charged uint32
	// shedding and evicting look for bases to drop; see shed.go.
	shedding, evicting Walk
}

func (p *pool) at(ticket Ticket) *record { return p.records.At(uint32(ticket)) }

// checked returns a record that should be in use, or nil if the store is found damaged.
func (p *pool) checked(ticket Ticket) *record {
	if r := p.records.Find(uint32(ticket)); r != nil && r.intact() {
		return r
	}
	p.store.damaged = true
	return nil
}

// follow returns the record that a link of a row's chain names. That is nil at the chain's end, or if the store is found damaged.
func (p *pool) follow(link guarded, ref priority.Ref) *record {
	if link == 0 {
		return nil
	}
	r := p.records.Find(link.number())
	if r == nil || !link.intact() || r.ref != ref || !r.intact() {
		p.store.damaged = true
		return nil
	}
	return r
}

// chain yields a row's records.
func (p *pool) chain(ref priority.Ref) iter.Seq2[Ticket, *record] {
	return func(yield func(Ticket, *record) bool) {
		link := p.index.get(ref.Table, ref.Slot)
		for r := p.follow(link, ref); r != nil && yield(Ticket(link.number()), r); r = p.follow(link, ref) {
			link = r.next
		}
	}
}

// create makes a record that no backlog has yet.
func (p *pool) create(entry *Entry) Ticket {
	number := p.tickets.Take()
	if number >= p.charged {
		const hashAndIndexBytes = 12 // at most; the next trim finds out
		p.store.account.Charge(int64(p.tickets.End()-p.charged) * (recordBytes + hashAndIndexBytes))
		p.charged = p.tickets.End()
	}
	r := p.records.At(number)
	r.set(entry)
	r.counters = [lanes]guarded{}
	r.next = p.index.get(entry.Table, entry.Slot)
	p.index.set(entry.Table, entry.Slot, guard(number))
	return Ticket(number)
}

// free follows the removal of an entry from the last backlog that had it.
func (p *pool) free(ticket Ticket, r *record) {
	link := guard(uint32(ticket))
	if p.index.get(r.ref.Table, r.ref.Slot) == link {
		p.index.set(r.ref.Table, r.ref.Slot, r.next)
	} else {
		for _, earlier := range p.chain(r.ref) { // an orphan is in no chain
			if earlier.next == link {
				earlier.next = r.next
				break
			}
		}
	}
	p.store.bases.release(r.ref.Table, r.base)
	p.tickets.Release(uint32(ticket))
}

// hashOf is the hash by which a comparison knows a value.
func hashOf(value []byte) uint64 { return xxh3.Hash(value) }

// trim frees the records that have lately been of no use, and returns the size of what is left.
func (p *pool) trim() (size int64) {
	p.index.trim()
	p.charged = p.tickets.TakeRecentEnd()
	p.records.Trim(p.charged)
	p.hashes.Trim(p.charged)
	return p.records.Bytes() + p.hashes.Bytes() + p.index.bytes
}
