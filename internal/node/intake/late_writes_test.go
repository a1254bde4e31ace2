package intake

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

func TestARequestThatAnEarlierTermMayHaveOvertakenIsRefused(t *testing.T) {
	shape := partition.Shape{Partitions: 1, Groups: 1}
	s := New(nil, nil, nil, shape, nil)
	rows := batch.Batch{Table: row.NewTable("items", row.FP32, 1), Deletes: []uint64{1}}
	data, err := entry.EncodePublish(time.Now(), entry.Stamp{Writer: "slow", Epoch: 1, Sequence: 1}, rows, shape, 0)
	if err != nil {
		t.Fatal(err)
	}
	const sent = time.Hour
	p := proposal{entry: group.WithChecksum(data), expires: readingAt(sent + time.Minute), lifetimeMs: 60_000}
	s.FollowTerms(sent-time.Millisecond, map[uint32]uint64{0: 1})
	if err := errors.Join(s.judge(sent, s.gates[0].tenure.Load(), &p), s.checkStillInTime(sent, p)); err != nil {
		t.Fatal(err)
	}
	now := sent + time.Millisecond/2
	s.FollowTerms(now, map[uint32]uint64{0: 2})
	if s.checkStillInTime(now, p) == nil {
		t.Error("it joins the log on the verdict of an earlier term")
	}
	if err := s.judge(now, s.gates[0].tenure.Load(), &p); !errors.Is(err, errPastDeadline) {
		t.Errorf("a request from before the leader's term got %v", err)
	}
}

func TestAReadGoesOnOnlyOnceAStalledRequestHasBeenApplied(t *testing.T) {
	shape := partition.Shape{Partitions: 1, Groups: 1}
	s := New(nil, nil, nil, shape, nil)
	rows := batch.Batch{Table: row.NewTable("items", row.FP32, 1), Deletes: []uint64{1}}
	sent := clock.Now()
	s.FollowTerms(sent-time.Millisecond, map[uint32]uint64{0: 1})
	opening, err := entry.EncodeOpen(time.Now(), entry.Stamp{Writer: "import", Epoch: 1})
	data, other := entry.EncodePublish(time.Now(), entry.Stamp{Writer: "slow", Epoch: 1, Sequence: 1}, rows, shape, 0)
	stalled := proposal{
		entry: group.WithChecksum(data), expires: readingAt(sent + time.Minute), isFromClient: true, lifetimeMs: 60_000, done: func(ledger.Outcome) {},
	}
	if err := errors.Join(err, other, s.judge(clock.Now(), s.gates[0].tenure.Load(), &proposal{entry: group.WithChecksum(opening)}), s.enqueue(stalled)); err != nil {
		t.Fatal(err)
	}
	briefly, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if s.AwaitStragglers(briefly, 0, rows.Table) == nil {
		t.Error("the read goes ahead of the request")
	}
	queued, _ := s.rounds.queues[0].take(clock.Now())
	queued[0].done(ledger.Outcome{Version: 1})
	if err := s.AwaitStragglers(t.Context(), 0, rows.Table); err != nil {
		t.Error(err)
	}
}
