package ledger

import (
	"encoding/binary"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// kindOverride is followed by 8 bytes each: the wall clock in nanoseconds, a term's id, an era, and flags.
// In older logs it has only the first, or the first three.
const kindOverride = 20

// These are the flags of every new override. An older entry must be replayed as it was
// first applied, or the publishes that followed it would have other effects this time.
const (
	fencesWriters = 1 << iota
	// rewritesRows has the next write of each row give it a version, even if its bytes stay; see unchanged.go.
	rewritesRows
)

// flagBits is the flags' part of their word. The rest has the low bits of the last write that was known to be committed,
// or is zero. An earlier release ignores that, and would refuse a longer entry.
const flagBits = 8

// maxLostEras is how many eras one override can skip. The era to get above is a relay's
// word, and a version has room for only 1,844. A region that is further ahead needs another override.
const maxLostEras = 8

// OverrideEntry returns the entry that follows an override. It begins a new term and a new era of versions,
// and stamps every row again, so that regions which hold what was lost go forward to what is left.
// It also fences every writer, since the lost entries may have replaced any of them.
// The id must be random. lostEra is the highest that a region is known to have reached by a lost log, or zero.
func OverrideEntry(wall time.Time, id, lostEra uint64) []byte {
	entry := []byte{kindOverride}
	for _, word := range []uint64{uint64(wall.UnixNano()), id, lostEra, fencesWriters | rewritesRows} {
		entry = binary.LittleEndian.AppendUint64(entry, word)
	}
	return entry
}

// OverrideEntry is the function of that name, with the last write that this ledger has applied. It is safe for concurrent use.
func (l *Ledger) OverrideEntry(wall time.Time, id, lostEra uint64) []byte {
	entry := OverrideEntry(wall, id, lostEra)
	flags := entry[len(entry)-8:]
	binary.LittleEndian.PutUint64(flags, binary.LittleEndian.Uint64(flags)|uint64(l.currentChanges().Written)<<flagBits)
	return entry
}

// committedIn returns the highest version, up to the last write, that has the low bits in an override's word of flags.
func committedIn(flags uint64, written row.Version) row.Version {
	if flags>>flagBits == 0 {
		return 0
	}
	return written - min(written, (written-row.Version(flags>>flagBits))<<flagBits>>flagBits)
}

func (l *Ledger) override(body []byte) (uint64, error) {
	if len(body) != 8 && len(body) != 24 && len(body) != 32 {
		return 0, errMalformed
	}
	wall, era := time.Unix(0, int64(binary.LittleEndian.Uint64(body))), l.version.Era()
	if len(body) >= 24 {
		l.keepHistory(l.history, binary.LittleEndian.Uint64(body[8:]))
		era = max(era, min(binary.LittleEndian.Uint64(body[16:]), era+maxLostEras))
	}
	var flags uint64
	if len(body) == 32 {
		flags = binary.LittleEndian.Uint64(body[24:])
	}
	if flags&fencesWriters != 0 {
		if l.writers.fenceAll(); l.writers.damaged() {
			l.MarkDamaged()
		}
	}
	version := l.version.NextEra(wall)
	for version.Era() <= era {
		version = version.NextEra(wall)
	}
	changed := l.changes.afterOverride(version, l.history.Restamped, flags&rewritesRows != 0)
	l.keepHistory(history.History{Terms: l.history.Terms, Restamped: version}, l.nextTerm)
	if !l.issue(version) {
		return 0, group.ErrNotLeader
	}
	changed.CommittedBeforeOverride = committedIn(flags, changed.Written)
	l.setChanges(changed)
	l.written.begin(changed.Written)
	l.deleted.begin(changed.Deleted)
	l.catchUpDigest()
	for _, held := range l.copies {
		held.CommitOverride(version)
	}
	l.refusals.Forget() // not before: a region must meet only the new era
	return uint64(version), nil
}
