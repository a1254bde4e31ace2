package lineage

// Machines that are rolled back while they run, clocks and all, go on in their term and issue the lost versions
// again. The term then has two *futures*, which neither its id nor its versions tell apart. Their entries do.
//
// So a member keeps a hash of its term's entries. A seal carries its version's Tag, which is taken from that hash,
// and members show each other their newest.
//
// Relays, hosts and salvages go by terms alone. So the override that follows gives the term another id; see ForkedTerm.

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Tag tells the futures of a term apart. Its high half is from the hash as the version's run began. A run begins with each second
// that has a version, and members remember those for hours. Its low half is from the hash as the version itself was issued; see tags.go.
type Tag uint64

type halfTag uint32

func tagOf(run, version halfTag) Tag { return Tag(run)<<32 | Tag(version) }

func runTagOf(hash uint64) halfTag { return halfTag(hash >> 32) }

func versionTagOf(hash uint64) halfTag { return halfTag(hash)&^0xff | halfTag(1+hash%255) }

// tagParts are the parts of a tag, each of which is zero if it is unknown. Older seals and images have only the first and the last.
var tagParts = [...]Tag{0xffff << 48, 0xffff << 32, 0xffffff << 8, 0xff}

// differs reports whether some part is known in both tags, and is not the same.
func (t Tag) differs(other Tag) bool {
	return slices.ContainsFunc(tagParts[:], func(part Tag) bool { return t&part != 0 && other&part != 0 && t&part != other&part })
}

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

// VersionTag returns the low half of a version's tag, or zero if the log never issued that version, or no longer knows its tag.
func (l *Refusals) VersionTag(version row.Version) uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if tag, _ := l.past.find(version); l.sound() {
		return uint32(tag)
	}
	return 0
}

// Contradicts reports whether this log has gone past what another member's Newest returned, and provably by other entries.
func (l *Refusals) Contradicts(version row.Version, tag Tag) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return version <= l.past.position.Highest && l.past.contradicts(version, tag) && l.sound()
}

// showsFork reports whether a witness is ahead of the log, though it would not be by terms and versions alone.
func (l *Refusals) showsFork(w Witness) bool {
	return (w.Proved || w.PastSilence) && w.Claim.Version >= l.past.position.Restamped && l.past.position.Covers(w.Claim)
}

// isPastSilence reports whether a suspended relay shows, as its own, a seal that is too old to judge. Either this log cannot
// have given it, or it is from the relay's silence, and has lost the tag that would tell two futures apart.
// That stops its region. It halts nobody else, since a thief could show another relay's good seal so.
func (l *Refusals) isPastSilence(t exporter.Testimony) bool {
	entry := l.register[t.Relay]
	isOwn := t.Kind == wire.Claim_KIND_SEALED && t.Tag != 0
	if !isOwn || entry.State != Suspended || entry.SilentTo == 0 || t.Version < max(entry.SilentFrom, l.past.position.Restamped) {
		return false
	}
	if t.Version <= entry.SilentTo {
		// A member that has all bits of a run's tag has had the tags of its versions too.
		own, _ := l.past.find(t.Version)
		return own&tagParts[1] != 0 && halfTag(t.Tag) != 0 && l.past.tags.lacks(t.Version)
	}
	return len(l.past.runs) > 0 && t.Version < l.past.run(0).first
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
