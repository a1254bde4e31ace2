// Package record keeps what the trainer sent and what came of it, and judges
// each answer against that. It has no clock and knows nothing of Freshet's
// insides. All times are model time.
//
// A row's state is kept as a hash, and only until no host may serve it any
// more, so memory does not grow with the length of a run while there is a bound.
// What is kept for each row has no pointers, or the collector would stall the lab.
package record

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/lab/tally"
)

const never = tally.Forever

// Options say what is promised, and how to measure a wrong value.
type Options struct {
	// Bound is how long after a newer value's publication an older one may still
	// be served. Zero promises nothing.
	Bound time.Duration
	// Unversioned is for a system whose answers carry no versions. An answer is
	// then taken for the newest state with the same bytes, and has no order to keep.
	Unversioned bool
	// Errors measures a once published value, or nil, and is told if that is the row's latest.
	Errors func(row int, value []byte, latest bool) tally.Errors
	// KeepsVersion reports whether a write of a row's present value must leave its version as it is.
	// Nil means that every write gets a new version.
	KeepsVersion func(row int) bool
	// Judged reports whether a row's answers are to be judged. Nil means that all are.
	Judged func(row int) bool
}

// Record is safe for concurrent use.
type Record struct {
	options Options
	// A row is number row/len(stripes) of stripes[row%len(stripes)], which spreads the hot ones.
	stripes []stripe
	horizon atomic.Int64
	resumes atomic.Uint64
	// sample is nil if all rows are judged. Otherwise the stripes have only its rows, under its numbers.
	sample *sample
}

// A stripe has few enough rows to be compacted in a moment. A small model still
// has leastStripes, so that its lookups rarely meet.
const stripeRows, leastStripes = 2048, 256

// stripe is the rows that share a lock.
type stripe struct {
	sync.Mutex
	inFlight  []bool
	states    lists[state]
	sightings lists[sighting]
	// waiting has answers that only the outcome of a row's publish in flight can judge.
	waiting map[int][]question
}

// history is what is known of one row, for as long as its stripe is locked.
//
//  1. states is in the order of sending, and versions never fall along it.
//  2. states[0] is certain. Until it is pruned, it is the absence before the first write.
//  3. At most one publish is in flight, and it is that of the last state.
type history struct {
	*stripe
	// at is the row's number in the stripe.
	at     int
	states []state
}

// state is one value, or absence, that was sent for a row. It is certain once it
// was acknowledged or served. Until then it may or may not have been published.
type state struct {
	// version is the state's own if it is certain. Otherwise it is that of the
	// last certain state before it, which its own would have to exceed.
	version uint64
	hash    uint64
	// published is the first moment by which it is known to have been published.
	published time.Duration
	// superseded is when the trainer handed over the row's next value.
	superseded time.Duration
}

func (s state) certain() bool { return s.published != never }

// absent is the hash of no value, and of no value else.
const absent = 0

// unknown stands for the hash of a value that is still being rounded. No value has it.
const unknown = 2

func hash(value []byte) uint64 {
	if value == nil {
		return absent
	}
	return xxh3.Hash(value) | 1
}

// New returns the record of so many rows, none of which exists yet.
func New(rows int, options Options) *Record {
	r := &Record{options: options}
	if options.Judged != nil {
		r.sample = newSample(rows, options.Judged)
		rows = r.sample.size
	}
	r.stripes = make([]stripe, max(rows/stripeRows, leastStripes))
	each := rows/len(r.stripes) + 1
	for i := range r.stripes {
		r.stripes[i] = stripe{
			inFlight: make([]bool, each), waiting: map[int][]question{},
			states: newLists(each, state{hash: absent, superseded: never}), sightings: newLists[sighting](each),
		}
	}
	return r
}

// Advance notes that every answer that is still to be checked was asked for at
// horizon or later. The record may then forget what can accuse only earlier ones.
func (r *Record) Advance(horizon time.Duration) { r.horizon.Store(int64(horizon)) }

// lock returns a row's history, locked.
func (r *Record) lock(row int) history {
	if r.sample != nil {
		row = r.sample.index(row)
	}
	s, at := &r.stripes[row%len(r.stripes)], row/len(r.stripes)
	s.Lock()
	return history{stripe: s, at: at, states: s.states.of(at)}
}

// HandOver notes that the trainer has a new value for a row. All that was sent
// before is stale from now on, however long the new value waits to be sent.
func (r *Record) HandOver(row int, now time.Duration) {
	h := r.lock(row)
	defer h.Unlock()
	for i := len(h.states) - 1; i >= 0 && h.states[i].superseded == never; i-- {
		h.states[i].superseded = now
	}
}

// Begin notes that what was last handed over for a row has gone to the trainer's
// client. The row's previous publish must have been settled.
func (r *Record) Begin(row int, now time.Duration) {
	h := r.lock(row)
	defer h.Unlock()
	h.inFlight[h.at] = true
	sent := state{version: h.last().version, hash: unknown, published: never, superseded: never}
	h.stripe.states.insert(h.at, len(h.states), sent, func(states []state) []state {
		if r.options.Bound == 0 {
			return states
		}
		// The second Bound is for lookups and scans that are still under way.
		return prune(states, now-2*r.options.Bound)
	})
}

// Send notes the value, or nil for a delete, that the client made of it. Until
// Settle, no answer of a new version is judged, so the value may be on its way already.
// A system without versions must not be given it before this call.
func (r *Record) Send(row int, value []byte) {
	h := r.lock(row)
	defer h.Unlock()
	h.last().hash = hash(value)
}

func (h history) last() *state { return &h.states[len(h.states)-1] }

// prune forgets the states that had been replaced by the given time.
func prune(states []state, before time.Duration) []state {
	keep := 0
	for i, s := range states {
		if s.published < before {
			keep = i
		} else if s.certain() {
			break
		}
	}
	return states[keep:]
}

// Exists reports whether the last state sent for a row has a value.
func (r *Record) Exists(row int) bool {
	_, lastHash := r.lastOf(row)
	return lastHash != absent
}

// IsLast reports whether a version and value, or nil, are the last sent for a
// row. Absence has many true versions, so its version is left to Check.
func (r *Record) IsLast(row int, version uint64, value []byte) bool {
	lastVersion, lastHash := r.lastOf(row)
	return lastHash == hash(value) && (value == nil || r.options.Unversioned || lastVersion == version || r.isRaised(lastVersion, version))
}
