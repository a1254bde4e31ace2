package lineage

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A bit that flips in the record of what the log has issued would show a loss that never was, and only an override ends that.
// So the history and the keys are under one checksum, and each run under its own. Issuing a version reads only
// the newest term and the highest version, which have a checksum of their own too.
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
	l.past.damaged = l.past.damaged || sumOf(history.Position{History: l.past.position.History}, l.keys) != l.sum
	return l.newestIsSound()
}

// newestIsSound is sound, but leaves out the keys and all terms but the newest.
func (l *Refusals) newestIsSound() bool {
	l.past.damaged = l.past.damaged || l.past.position.NewestSum(uint64(l.past.position.Highest)) != l.newestSum
	return !l.past.damaged
}

// replace makes the new checksum before it lets go of the old.
func (l *Refusals) replace(position history.Position, keys []Key) {
	sum, newestSum := sumOf(history.Position{History: position.History}, keys), position.NewestSum(uint64(position.Highest))
	if l.sound() {
		l.past.position, l.keys, l.sum, l.newestSum = position, keys, sum, newestSum
		l.claimNewest()
	}
}

// advance is replace for a new version of the newest term.
func (l *Refusals) advance(version row.Version) {
	if sum := l.past.position.NewestSum(uint64(version)); l.newestIsSound() {
		l.past.position.Highest, l.newestSum = version, sum
		l.claimNewest()
	}
}

// Damaged reports whether the record must be loaded again.
func (l *Refusals) Damaged() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.sound()
}

// NewestDamaged is Damaged for what Issue reads. Its cost does not grow with the number of terms.
func (l *Refusals) NewestDamaged() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.newestIsSound()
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
