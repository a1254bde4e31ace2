package lineage

// Machines that are rolled back while they run, clocks and all, go on in their term and issue the lost versions
// again. The term then has two *futures*, which neither its id nor its versions tell apart. Their entries do.
//
// So a member keeps a hash of its term's entries, and each run of versions has a tag: 16 bits of that hash as the run began.
// A run begins with each second that has a version. Seals carry their version's tag, and members show each other their newest.
// Futures therefore differ from the first second after the snapshot on, but for one chance in 65,536. For that second itself, see recent.go.
//
// Relays, hosts and salvages go by terms alone. So the override that follows gives the term another id; see ForkedTerm.

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Tag tells the futures of a term apart. Zero is unknown, and contradicts nothing.
type Tag uint16

func tagOf(hash uint64) Tag { return Tag(hash >> 48) }

// nextHash leaves an unknown hash unknown.
func nextHash(hash uint64, version row.Version, entryHash uint64) uint64 {
	if hash == 0 {
		return 0
	}
	var words [3 * 8]byte
	for i, word := range [...]uint64{hash, uint64(version), entryHash} {
		binary.LittleEndian.PutUint64(words[8*i:], word)
	}
	return xxh3.Hash(words[:]) | 1
}

// Newest returns the log's last version and its tag, or zeros if the record is damaged.
func (l *Refusals) Newest() (row.Version, Tag) {
	l.mu.Lock()
	defer l.mu.Unlock()
	version := l.newest.Get().Version
	if tag, _ := l.past.find(version); !l.past.damaged {
		return version, tag
	}
	return 0, 0
}

// Contradicts reports whether this log has gone past what another member's Newest returned, and provably by other entries.
func (l *Refusals) Contradicts(version row.Version, tag Tag) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return version <= l.past.position.Highest && l.past.contradicts(version, tags{run: tag}) && l.sound()
}

// showsFork reports whether a witness is ahead of the log, though it would not be by terms and versions alone.
func (l *Refusals) showsFork(w Witness) bool {
	return w.Proved && w.Claim.Version >= l.past.position.Restamped && l.past.position.Covers(w.Claim)
}

// isOfOtherFuture reports whether a relay's rows are of a term in which it has shown a fork.
func (l *Refusals) isOfOtherFuture(t exporter.Testimony) bool {
	shown := func(w Witness) bool { return w.Relay == t.Relay && w.Claim.Term == t.Term && l.showsFork(w) }
	return slices.ContainsFunc(l.recorded, shown) || slices.ContainsFunc(l.found, shown)
}

// ForkedTerm returns the id of a term that is known to have another future, or zero.
func (l *Refusals) ForkedTerm() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	witnesses := l.witnesses()
	if at := slices.IndexFunc(witnesses, l.showsFork); at >= 0 {
		return witnesses[at].Claim.Term
	}
	return 0
}
