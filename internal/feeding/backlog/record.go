package backlog

import (
	"math/bits"
	"unsafe"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Entry is a row whose newest value a receiver does not have.
//
// If the receiver has version 40 and the row changes at 80, Held is 40 and Floor is the sender's
// frontier before 80. The receiver's frontier cannot pass Floor until the row is sent.
type Entry struct {
	priority.Ref
	// Floor is the version up to which the receiver holds the row's changes.
	Floor row.Version
	// Held is the version that the receiver is believed to hold, or zero.
	// Invariant: the row did not change above Held and at or below Floor.
	Held row.Version
	// Base says what is kept of the value at version Held. The backlog sets it.
	Base Base
	// Bytes is about what the row costs to send.
	Bytes       uint32
	HeldDeleted bool
}

// Ticket names an entry for as long as it is in its backlog. Tickets are small and dense.
type Ticket = priority.Ticket

// lanes is how many backlogs can share a record.
const lanes = 7

// record is an Entry, and the backlogs that have it. It fills one cache line.
type record struct {
	ref         priority.Ref
	floor, held row.Version
	base        Base
	// packed is | 1 bit: parity of all but next and counters | 1 bit: HeldDeleted | 3 bits: a priority.Sampling | 27 bits: Bytes |.
	packed uint32
	// next is the row's next record, for receivers that hold another version.
	next guarded
	// counters says where the backlog in each lane counts the floor. It is empty for those that do not have the entry.
	counters [lanes]guarded
}

const (
	parityBit     = 1 << 31
	deletedBit    = 1 << 30
	samplingShift = 27
	mostBytes     = 1<<samplingShift - 1

	recordBytes = int64(unsafe.Sizeof(record{}))
)

// load sets the fields one by one. Copying a whole struct that has just been written stalls the processor.
func (r *record) load(entry *Entry) {
	entry.Table, entry.Slot, entry.Floor, entry.Held = r.ref.Table, r.ref.Slot, r.floor, r.held
	entry.Base, entry.Bytes, entry.HeldDeleted = r.base, r.bytes(), r.packed&deletedBit != 0
}

func (r *record) bytes() uint32 { return r.packed & mostBytes }

// set replaces all but next and the counters.
func (r *record) set(entry *Entry) {
	r.ref, r.floor, r.held, r.base = entry.Ref, entry.Floor, entry.Held, entry.Base
	r.packed = min(entry.Bytes, mostBytes)
	if entry.HeldDeleted {
		r.packed |= deletedBit
	}
	if !r.intact() {
		r.packed |= parityBit
	}
}

func (r *record) sampling() priority.Sampling {
	return priority.Sampling(r.packed % deletedBit >> samplingShift)
}

func (r *record) setSampling(s priority.Sampling) { r.toggle(uint32(r.sampling()^s) << samplingShift) }

func (r *record) setBytes(bytes uint32) { r.toggle(r.bytes() ^ bytes) }

// toggle and setBase change the parity by the difference, which keeps a flipped bit in view.
func (r *record) toggle(difference uint32) { r.packed ^= difference | parityOf(difference)*parityBit }

func (r *record) setBase(base Base) {
	r.packed ^= parityOf(uint32(r.base^base)) * parityBit
	r.base = base
}

func (r *record) intact() bool {
	folded := uint64(r.floor) ^ uint64(r.held) ^ uint64(r.ref.Table^r.ref.Slot^uint32(r.base)^r.packed)
	return bits.OnesCount64(folded)%2 == 0
}

func (r *record) unused() bool { return r.counters == [lanes]guarded{} }

func parityOf(x uint32) uint32 { return uint32(bits.OnesCount32(x) % 2) }

// guarded is a number below 2^31 - 1 with a parity bit, or empty, which is the zero value.
// No single flipped bit turns one valid value into another.
type guarded uint32

func guard(number uint32) guarded { return guarded((number+1)<<1 | parityOf(number+1)) }

func (g guarded) number() uint32 { return uint32(g)>>1 - 1 }

func (g guarded) intact() bool { return parityOf(uint32(g)) == 0 }
