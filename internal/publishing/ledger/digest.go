package ledger

import (
	"encoding/binary"
	"encoding/json"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

const (
	// stepBytes is about how much one step digests, so that publishes never wait long behind it.
	stepBytes = 4 << 20
	// pieceBytes is the most that it reads of one table.
	pieceBytes   = 2 * stepBytes
	maxRangeBits = 40
	// urgentSteps is how many steps are taken in a tick while the regions or a member wait for the result.
	urgentSteps = 8
	// withWriters ends the entry that begins a comparison in which the writers count too. Older logs have comparisons without it.
	withWriters = 1
	// withClocks takes its place in a comparison in which clocksDigest counts as well.
	withClocks = 2
	// withChanges takes its place in a comparison in which changes.digest and the ranks count as well.
	withChanges = 3
)

// digesting is the ledger's part in a comparison of the members. One entry begins
// a comparison, and each later step digests the next range of keys. Every member applies
// the same entries, so all digest each range at the same point of the log, whichever
// steps were lost or repeated on their way into it.
//
// A trainer can choose ids whose keys all lie in one range. A step reads only a piece of such a range,
// and the member owes the rest. How it cuts the pieces is its own affair, and has no effect on the result.
//
// Invariant: the running sum, plus the digest of the owed keys as they are now, is the sum of all due ranges as each was at its step.
//
// None of this is saved: a member that loads an image sits out the comparison.
type digesting struct {
	// exact says that the rows are just what the applied entries made them. An image may
	// be ahead of its place in the log, and only a confirmation shows that replay has passed it.
	exact bool
	// running is zero between comparisons. It goes on with the keys of copies[at].
	running group.Digest
	at      int
	keys    row.Span
	// due is the range of copies[dueAt] that the next step stands for. stepped says that one has come since the last poll.
	dueAt   int
	due     row.Range
	stepped bool
	// hurried says that a member is waiting for the running comparison. It decides only how many steps a leader proposes.
	hurried bool
	// finished is the last comparison to have covered every key.
	finished group.Digest
}

// BeginDigest is part of group.Machine.
func (l *Ledger) BeginDigest(comparison uint64) []byte {
	var largest int64
	for _, held := range l.copies {
		_, bytes := held.Unsaved()
		largest = max(largest, bytes)
	}
	data := binary.LittleEndian.AppendUint64([]byte{entry.KindBeginDigest}, comparison)
	return append(data, byte(row.RangeBits(int(largest), stepBytes)), withChanges)
}

func (l *Ledger) beginDigest(body []byte) error {
	if len(body) != 9 && len(body) != 10 || body[8] > maxRangeBits {
		return entry.ErrMalformed
	}
	if l.dueAt == len(l.copies) {
		l.catchUpDigest() // or a member that is slower than its leader might never finish a comparison
	}
	comparesChanges := len(body) == 10 && body[9] >= withChanges
	if comparesChanges {
		l.setChanges(l.changes.afterComparisonBegins(l.version))
	}
	if l.exact {
		l.running = group.Digest{Comparison: binary.LittleEndian.Uint64(body), Sum: uint64(l.version)}
		if len(body) == 10 && body[9] >= withWriters {
			l.running.Sum += l.writers.digest() + l.currentRollbacks().digest()
		}
		if len(body) == 10 && body[9] >= withClocks {
			l.running.Sum += l.clocksDigest()
		}
		if comparesChanges {
			l.running.Sum += l.changes.digest() + l.ranks.Digest()
		}
		l.dueAt, l.due, l.hurried = 0, row.Range{Bits: int(body[8])}, false
		l.planPiece(0, 0)
	}
	return nil
}

// clocksDigest covers what decides which rows a publish or an expiry changes.
func (l *Ledger) clocksDigest() uint64 {
	sum := history.Sum(0).With(uint64(l.changes.Rewritten), uint64(l.changes.ClosedAt)).With(uint64(l.changes.BeforeRestart), 0)
	total := uint64(sum)
	for table, clock := range l.clocks.save() {
		if len(clock.Markers) == 0 {
			clock.Markers = nil // as after a load
		}
		text, _ := json.Marshal(clock) // it has only numbers and names
		total += xxh3.HashSeed(text, uint64(table))
	}
	return total
}

// HurryDigest is part of group.Machine.
func (l *Ledger) HurryDigest() { l.hurried = true }

// nextSteps returns the entries with which a leader carries a comparison on for one tick.
func (l *Ledger) nextSteps() [][]byte {
	steps := [][]byte{{entry.KindStepDigest}}
	if l.hurried || l.Unverified() {
		return slices.Repeat(steps, urgentSteps)
	}
	return steps
}

func (l *Ledger) stepDigest() {
	if l.running.Comparison == 0 {
		return
	}
	if l.dueAt < len(l.copies) {
		if l.due.Prefix++; !l.due.Valid() {
			l.dueAt, l.due.Prefix = l.dueAt+1, 0
		}
	}
	l.stepped = true
	l.readPiece()
}

// owes reports whether a key's turn has come in the running comparison, and it has not been read.
func (l *Ledger) owes(at int, key row.Key) bool {
	firstNotDue, _ := l.due.Keys()
	return l.running.Comparison != 0 && (at > l.at || at == l.at && key >= l.keys.First) && (at < l.dueAt || at == l.dueAt && key < firstNotDue)
}

func (l *Ledger) behind() bool { return l.owes(l.at, l.keys.First) }

// planPiece chooses what to read next. It lies within one step's range, so either all of it is owed or none.
func (l *Ledger) planPiece(at int, first row.Key) {
	_, last := first.Range(l.due.Bits).Keys()
	l.at, l.keys = at, l.copies[at].Shortened(row.Span{First: first, Last: last}, pieceBytes)
}

// readPiece needs the ledger to be behind.
func (l *Ledger) readPiece() {
	l.running.Sum += l.copies[l.at].Digest(l.keys)
	switch next := l.keys.Last + 1; {
	case next != 0:
		l.planPiece(l.at, next)
	case l.at+1 < len(l.copies):
		l.planPiece(l.at+1, 0)
	default:
		l.running, l.finished = group.Digest{}, l.running
	}
}

// pollDigest goes on if the steps have stopped, as they do once a leader with other rows has finished.
func (l *Ledger) pollDigest() {
	if !l.stepped && l.behind() {
		l.readPiece()
	}
	l.stepped = false
}

// catchUpDigest must come before any change to live rows that is not made by commit.
func (l *Ledger) catchUpDigest() {
	for l.behind() {
		l.readPiece()
	}
}

// keepingDigest calls commit, which gives a copy its writes. Where they replace rows that are owed, the sum gets the old ones in place of the new.
func (l *Ledger) keepingDigest(at int, commit func()) {
	var owed []row.Key
	if l.behind() {
		for _, write := range l.writes[at] {
			if l.owes(at, write.Key) {
				owed = append(owed, write.Key)
			}
		}
		slices.Sort(owed)
		owed = slices.Compact(owed)
	}
	sumOwed := func() (sum uint64) {
		for _, key := range owed {
			sum += l.copies[at].Digest(row.Span{First: key, Last: key})
		}
		return sum
	}
	before := sumOwed()
	commit()
	l.running.Sum += before - sumOwed()
}

// Audit is part of group.Machine.
func (l *Ledger) Audit() {
	for _, held := range l.copies {
		held.Audit()
	}
}
