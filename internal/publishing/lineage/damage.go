package lineage

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/history"
)

// A bit that flips in the record of what the log has issued would show a loss that never was, and only an override ends that.
// So the position and the keys are under one checksum, and each run under its own.
//
// Invariant: whatever outlasts a call is checked after the record was read for it, and dropped if the check fails.
// From then on the record admits, judges and seals nothing, until it is loaded again.

func sumOf(position history.Position, keys []Key) history.Sum {
	sum := position.Sum(uint64(position.Highest))
	for i := range keys {
		for rest := keys[i][:]; len(rest) > 0; rest = rest[16:] {
			sum = sum.With(binary.LittleEndian.Uint64(rest), binary.LittleEndian.Uint64(rest[8:]))
		}
	}
	return sum
}

// sound checks the position and the keys, and reports whether they, and every run that has been read, are undamaged.
func (l *Refusals) sound() bool {
	l.past.damaged = l.past.damaged || sumOf(l.past.position, l.keys) != l.sum
	return !l.past.damaged
}

// replace makes the new checksum before it lets go of the old.
func (l *Refusals) replace(position history.Position, keys []Key) {
	if sum := sumOf(position, keys); l.sound() {
		l.past.position, l.keys, l.sum = position, keys, sum
		l.sealNewest()
	}
}

// Damaged reports whether the record must be loaded again.
func (l *Refusals) Damaged() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.sound()
}

// Sum is for an image that waits in memory to be written.
func (s Saved) Sum(position history.Position) history.Sum {
	sum := sumOf(position, s.Keys)
	for _, number := range s.Runs {
		sum = sum.With(number, 0)
	}
	for _, tag := range s.RunTags {
		sum = sum.With(uint64(tag), 0)
	}
	return sum.With(s.Hash, xxh3.Hash(s.VersionTags))
}
