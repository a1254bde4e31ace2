package ledger

import (
	"encoding/binary"
	"math/bits"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// TermEntry returns the entry with which a leader names its term. The id must be random.
func TermEntry(id uint64) []byte { return binary.LittleEndian.AppendUint64([]byte{entry.KindTerm}, id) }

// These are the flags of a term. Every new leader's has all but continuesTerm. An older entry must be replayed as it was first applied.
const (
	// keepsRegister says that the leader keeps a register of relays. A log whose
	// first version follows such an entry has never fed a relay without seals.
	keepsRegister = 1 << iota
	// renewsAfterRestart has each row's next write take a version, if the term follows a restart; see unchanged.go.
	renewsAfterRestart
	// continuesTerm says that the leader is not new; see history.Term.Continuation.
	continuesTerm
	// termNotesComparisons says that imports note their comparisons from here on; see comparisons.go.
	termNotesComparisons
)

// ContinuingEntry returns the entry after which the next version begins a term. It reports false if the history has no room for one.
// The term's id depends on the log's entries, since machines that were rolled back may draw the same random number again.
func (l *Ledger) ContinuingEntry(random uint64) ([]byte, bool) {
	_, tag := l.refusals.Newest()
	return append(TermEntry(TermID(random^bits.RotateLeft64(uint64(tag), 32), false)), continuesTerm), l.refusals.Position().HasRoomToContinue()
}

// RegisteringTermEntry is TermEntry with one more byte, which has the flags.
func RegisteringTermEntry(id uint64) []byte {
	return append(TermEntry(id), keepsRegister|renewsAfterRestart|termNotesComparisons)
}

// TermID makes a random number into an id, which is never zero. It is even for a term that is after
// a restart, in the sense of group.Options.TermEntry. An earlier version of Freshet made only odd ones.
func TermID(random uint64, afterRestart bool) uint64 {
	if afterRestart {
		return random&^1 | 2
	}
	return random | 1
}

func followsRestart(term history.Term) bool { return term.ID&1 == 0 }

// IsAfterRestart is group.Options.IsAfterRestart.
func IsAfterRestart(data []byte) bool {
	return data[0] == entry.KindOverride || data[0] == entry.KindTerm && len(data) > 1 && data[1]&1 == 0
}

func (l *Ledger) nameTerm(body []byte) error {
	if len(body) != 8 && len(body) != 9 {
		return entry.ErrMalformed
	}
	term := history.Term{ID: binary.LittleEndian.Uint64(body)}
	var flags byte
	if len(body) == 9 {
		flags = body[8]
	}
	if flags&continuesTerm != 0 {
		if l.nextTerm != 0 { // that term will do, and may have to show a restart
			return nil
		}
		term.ID = l.history.TermOf(l.version).Continuation(term.ID)
	} else {
		l.endTickets()
	}
	if flags&keepsRegister != 0 && l.version == 0 {
		l.refusals.Register(nil)
	}
	if c := l.changes; flags&renewsAfterRestart != 0 && followsRestart(term) {
		c.BeforeRestart = l.version
		l.setChanges(c)
	}
	if flags&termNotesComparisons != 0 {
		l.setChanges(l.changes.afterNotesBegin())
	}
	l.setHistory(l.history, term.ID)
	l.refusals.EndTerm()
	return nil
}

// issue must come before any copy takes a version. A term enters the history only with
// its first version, so a backup that lacks nothing but elections has lost nothing.
// If it reports false, no copy may take the version: the ledger is damaged, and will apply the entry after a reload.
func (l *Ledger) issue(version row.Version) bool {
	return l.issueForRows(version) && !l.versionDamaged()
}

// issueForRows is issue for a publish, which has read no older term.
func (l *Ledger) issueForRows(version row.Version) bool {
	if l.nextTerm != 0 {
		term := history.Term{ID: l.nextTerm, After: l.version}
		l.setHistory(l.history.Begin(term), 0)
	}
	l.beginRecording(version)
	l.setVersion(version)
	l.refusals.Issue(l.history, version, l.entryHash)
	return !l.newestDamaged()
}

func (l *Ledger) historyDamaged() bool { return l.history.Sum(l.nextTerm) != l.historySum }

// keepHistory makes the new checksum before it lets go of the old, since the new history was made from the old.
func (l *Ledger) keepHistory(h history.History, nextTerm uint64) (sound bool) {
	sum, newestSum := h.Sum(nextTerm), h.NewestSum(nextTerm)
	if l.historyDamaged() {
		l.MarkDamaged()
		return false
	}
	l.history, l.nextTerm, l.historySum, l.newestSum = h, nextTerm, sum, newestSum
	return true
}

func (l *Ledger) setHistory(h history.History, nextTerm uint64) {
	if !l.keepHistory(h, nextTerm) {
		return
	}
	for _, held := range l.copies {
		held.SetHistory(h, nextTerm != 0)
	}
}
