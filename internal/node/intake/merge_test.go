package intake

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

func TestAMergedEntryKeepsItsPartsExpiriesAndChecksums(t *testing.T) {
	var queue mergeQueue
	var refusals []error
	for _, expires := range []time.Duration{9 * time.Second, time.Second, 5 * time.Second} {
		done := func(outcome ledger.Outcome) { refusals = append(refusals, outcome.Err) }
		queue.add(proposal{entry: group.WithChecksum([]byte{1, 2, 3}), expires: readingAt(expires), done: done})
	}
	taken, _ := queue.take(2 * time.Second)
	if len(taken) != 2 || len(refusals) != 1 || !errors.Is(refusals[0], errPastDeadline) {
		t.Fatalf("took %d, and refused with %v", len(taken), refusals)
	}
	e := mergedEntry{proposals: taken}
	if err := e.merge(); err != nil {
		t.Error(err)
	}
	taken[1].entry[group.ChecksumBytes+1] ^= 1
	if err := e.merge(); !errors.Is(err, batch.ErrDamaged) {
		t.Errorf("a flipped bit gave %v", err)
	}
}

// recordingLog is a group's log that applies each entry at once.
type recordingLog struct{ entries [][]byte }

func (l *recordingLog) Propose(_ time.Duration, _ int, data []byte, done func(uint64, error)) error {
	l.entries = append(l.entries, slices.Clone(data))
	done(0, nil)
	return nil
}

func TestAPartThatExpiresAfterItWasMergedIsRefusedAlone(t *testing.T) {
	const now = time.Hour
	var e mergedEntry
	var outcomes [3][]error
	for i, life := range []time.Duration{time.Hour, 0, time.Hour} {
		done := func(outcome ledger.Outcome) { outcomes[i] = append(outcomes[i], outcome.Err) }
		e.proposals = append(e.proposals, proposal{entry: group.WithChecksum([]byte{entry.KindOpen, byte(i)}), expires: readingAt(now + life), done: done})
	}
	var log recordingLog
	err := e.merge()
	if err == nil {
		err = new(Service).proposeInTime(&log, now, &e, func() {})
	}
	if err != nil || len(log.entries) != 1 {
		t.Fatalf("%d entries joined the log: %v", len(log.entries), err)
	}
	if want := [3][]error{{nil}, {errPastDeadline}, {nil}}; !reflect.DeepEqual(outcomes, want) {
		t.Errorf("the outcomes are %v", outcomes)
	}
	merged, intact := group.VerifyChecksum(log.entries[0])
	if want := [][]byte{{entry.KindOpen, 0}, {entry.KindOpen, 2}}; !intact || !reflect.DeepEqual(entry.Parts(merged), want) {
		t.Errorf("the log has the parts %v", entry.Parts(merged))
	}
}
