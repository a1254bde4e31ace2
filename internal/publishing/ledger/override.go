package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

// These are the flags of an override. Every new one has all but closesGroup, and higher bits are ignored. An older entry must be replayed as it was
// first applied, or the publishes that followed it would have other effects this time.
const (
	fencesWriters = 1 << iota
	// rewritesRows has the next write of each row give it a version, even if its bytes stay; see unchanged.go.
	rewritesRows
	// closesGroup keeps writers and regions away until the operator reopens the group; see closed.go.
	closesGroup
	// overrideNotesComparisons is termNotesComparisons for a group that is overridden before it has had a leader.
	overrideNotesComparisons
)

// maxLostEras is how many eras one override can skip. The era to get above is a relay's
// word, and a version has room for only 1,844. A region that is further ahead needs another override.
const maxLostEras = 8

// OverrideEntry returns the entry that follows an override. It begins a new term and a new era of versions,
// and stamps every row again, so that regions which hold what was lost go forward to what is left.
// It also fences every writer, since the lost entries may have replaced any of them.
// The id must be random. lostEra is the highest that a region is known to have reached by a lost log, or zero.
func OverrideEntry(wall time.Time, id, lostEra uint64) []byte {
	data := []byte{entry.KindOverride}
	for _, word := range []uint64{uint64(wall.UnixNano()), id, lostEra, fencesWriters | rewritesRows | overrideNotesComparisons} {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	return data
}

// Closing has an entry from OverrideEntry close the group too. It reuses the entry's memory.
func Closing(data []byte) []byte {
	data[1+3*8] |= closesGroup
	return data
}

// Renaming has an entry from OverrideEntry give another id to a term that has had two futures. Every copy that is
// still in that term then counts as on a lost log, and quarantines its rows. A salvage parts from the log where the term began.
func Renaming(data []byte, term uint64) []byte { return binary.LittleEndian.AppendUint64(data, term) }

func (l *Ledger) override(now time.Duration, body []byte) (uint64, error) {
	if len(body) != 8 && len(body) != 24 && len(body) != 32 && len(body) != 40 {
		return 0, entry.ErrMalformed
	}
	if err := lineage.ForEntry.CheckRoom(l.version); err != nil {
		return 0, err
	}
	wall, era := time.Unix(0, int64(binary.LittleEndian.Uint64(body))), l.version.Era()
	if len(body) >= 24 {
		l.keepHistory(l.history, binary.LittleEndian.Uint64(body[8:]))
		era = max(era, min(binary.LittleEndian.Uint64(body[16:]), era+maxLostEras, row.LastEra-1))
	}
	if len(body) == 40 {
		c, forked := l.changes, binary.LittleEndian.Uint64(body[32:])
		c.Forked = append(slices.Clone(c.Forked), forked)
		l.setChanges(c)
		l.keepHistory(l.history.Rename(forked, TermID(xxh3.Hash(body), false)), l.nextTerm)
	}
	var flags uint64
	if len(body) >= 32 {
		flags = binary.LittleEndian.Uint64(body[24:])
	}
	if flags&fencesWriters != 0 {
		if l.writers.fenceAll(); l.writers.damaged() {
			l.MarkDamaged()
		}
	}
	l.endTickets()
	version := l.version.NextEra(wall)
	for version.Era() <= era {
		version = version.NextEra(wall)
	}
	l.keepHistory(history.History{Terms: l.history.Terms, Restamped: version, Resumes: l.history.Resumes}, l.nextTerm)
	if !l.issue(version) {
		return 0, group.ErrNotLeader
	}
	l.setChanges(l.changes.afterOverride(version, flags))
	l.reviewClaims(now) // a group that closes must stop its feeds before any row has its new version
	l.catchUpDigest()
	for _, held := range l.copies {
		held.CommitOverride(version)
	}
	l.refusals.Forget() // not before: a region must meet only the new era
	return uint64(version), nil
}
