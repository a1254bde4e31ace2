package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

const (
	// stepBytes is about how much one step digests, so that publishes never wait long behind it.
	stepBytes    = 4 << 20
	maxRangeBits = 40
	// urgentSteps is how many steps are taken in a tick while the regions or a member wait for the result.
	urgentSteps = 8
	// withWriters ends the entry that begins a round in which the writers count too. A member of an
	// earlier release refuses that entry and sits the round out, where it would otherwise be outvoted.
	withWriters = 1
)

// digesting is the ledger's part in a comparison of the members. One entry begins
// a round, and each later step digests the next range of keys. Every member applies
// the same entries, so all digest each range at the same point of the log, whichever
// steps were lost or repeated on their way into it.
//
// None of this is saved: a member that loads an image sits out the round.
type digesting struct {
	// exact says that the rows are just what the applied entries made them. An image may
	// be ahead of its place in the log, and only a confirmation shows that replay has passed it.
	exact bool
	// running is zero between rounds. It goes on with the keys of copies[at].
	running group.Digest
	at      int
	keys    row.Range
	// hurried says that a member is waiting for the running round. It decides only how many steps a leader proposes.
	hurried bool
	// finished is the last round to have covered every key.
	finished group.Digest
}

// BeginDigest is part of group.Machine.
func (l *Ledger) BeginDigest(round uint64) []byte {
	var largest int64
	for _, held := range l.copies {
		_, bytes := held.Unsaved()
		largest = max(largest, bytes)
	}
	entry := binary.LittleEndian.AppendUint64([]byte{kindBeginDigest}, round)
	return append(entry, byte(row.RangeBits(int(largest), stepBytes)), withWriters)
}

func (l *Ledger) beginDigest(body []byte) error {
	if len(body) != 9 && len(body) != 10 || body[8] > maxRangeBits {
		return errMalformed
	}
	if l.exact {
		l.running = group.Digest{Round: binary.LittleEndian.Uint64(body), Sum: uint64(l.version)}
		if len(body) == 10 {
			l.running.Sum += l.writers.digest()
		}
		l.at, l.keys, l.hurried = 0, row.Range{Bits: int(body[8])}, false
	}
	return nil
}

// HurryDigest is part of group.Machine.
func (l *Ledger) HurryDigest() { l.hurried = true }

// nextSteps returns the entries with which a leader carries a round on for one tick.
func (l *Ledger) nextSteps() [][]byte {
	steps := [][]byte{{kindStepDigest}}
	if l.hurried || l.Withheld() {
		return slices.Repeat(steps, urgentSteps)
	}
	return steps
}

func (l *Ledger) stepDigest() {
	if l.running.Round == 0 {
		return
	}
	l.running.Sum += l.copies[l.at].Digest(l.keys)
	l.keys.Prefix++
	if !l.keys.Valid() {
		l.at, l.keys.Prefix = l.at+1, 0
	}
	if l.at == len(l.copies) {
		l.running, l.finished = group.Digest{}, l.running
	}
}

// Audit is part of group.Machine.
func (l *Ledger) Audit() {
	for _, held := range l.copies {
		held.Audit()
	}
}
