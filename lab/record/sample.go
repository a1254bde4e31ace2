package record

import (
	"math/bits"
	"sync/atomic"

	"github.com/larkfeed/freshet/lab/memory"
)

// sample says which rows have a history. Of each other row it keeps only the
// last state, which is enough to compare a copy once the writes have stopped.
type sample struct {
	// words has a bit for each row, set if the row is judged.
	words []sampleWord
	size  int

	// last has no lock, since scans read billions of rows.
	last []lastState
}

type sampleWord struct {
	judged uint64
	// before counts the judged rows of all earlier words.
	before int
}

// lastState is the state of a row that was acknowledged with the highest version.
type lastState struct{ version, hash atomic.Uint64 }

func newSample(rows int, judged func(row int) bool) *sample {
	s := &sample{words: memory.Large[sampleWord](rows/64 + 1), last: memory.Large[lastState](rows)}
	for row := range rows {
		word := &s.words[row/64]
		if row%64 == 0 {
			word.before = s.size
		}
		if judged(row) {
			word.judged |= 1 << (row % 64)
			s.size++
		}
	}
	return s
}

// index numbers the judged rows from zero.
func (s *sample) index(row int) int {
	word := s.words[row/64]
	return word.before + bits.OnesCount64(word.judged&(1<<(row%64)-1))
}

// Judges reports whether a row has a history. HandOver, Begin, Send, Settle and Check take only such rows.
func (r *Record) Judges(row int) bool {
	return r.sample == nil || r.sample.words[row/64].judged&(1<<(row%64)) != 0
}

// Digest stands for a value, or for none.
type Digest uint64

// DigestOf returns that of a value, or of nil for a delete.
func DigestOf(value []byte) Digest { return Digest(hash(value)) }

// SettleUnjudged notes the outcome of a publish, for rows that have no history. A version is zero if it was not
// acknowledged. A row's publishes may overlap, and end in any order, but calls that have a row in common must not overlap.
func (r *Record) SettleUnjudged(rows []int, versions []uint64, values []Digest) {
	const fetchAhead = 16
	for i, row := range rows {
		if i+fetchAhead < len(rows) {
			memory.Fetch(r.sample.last[rows[i+fetchAhead]:][:1])
		}
		// An equal version says that the row had these bytes already. If that was untrue, the last comparison fails.
		if last := &r.sample.last[row]; versions[i] != 0 && versions[i] >= last.version.Load() {
			last.version.Store(versions[i])
			last.hash.Store(uint64(values[i]))
		}
	}
}

// lastOf returns the version and the hash of a row's last state.
func (r *Record) lastOf(row int) (version, hash uint64) {
	if !r.Judges(row) {
		return r.sample.last[row].version.Load(), r.sample.last[row].hash.Load()
	}
	h := r.lock(row)
	defer h.Unlock()
	return h.last().version, h.last().hash
}
