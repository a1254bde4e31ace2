package intake

import (
	"errors"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

// stalledGroup is the only group of a service. Its log takes entries, and commits none.
type stalledGroup struct {
	*Service
	t *testing.T
}

func newStalledGroup(t *testing.T) stalledGroup {
	s := newStuckService(1)
	s.FollowTerms(0, map[uint32]uint64{0: 1})
	return stalledGroup{s, t}
}

func (stalledGroup) Propose(time.Duration, int, []byte, func(uint64, error)) error { return nil }

// send takes a delete of one row that a writer has sent at some time, and returns where its outcome will be.
func (g stalledGroup) send(writer string, sequence, id uint64, sent time.Duration) chan ledger.Outcome {
	table := &Table{ID: row.NewTable("items", row.FP32, 1), TakesAnyRows: true}
	request := &freshetv1.PublishToGroupRequest{
		Rows: &freshetv1.Rows{Deletes: []uint64{id}}, Stamp: &freshetv1.Stamp{Writer: writer, Epoch: 1, Sequence: sequence},
		Expires: readingAt(sent + time.Hour), LifetimeMs: uint64(time.Hour.Milliseconds()),
	}
	data, err := entry.AppendPublish(nil, time.Now(), stampOf(request), batch.FromRows(table.ID, request.Rows), g.shape, 0)
	outcome := make(chan ledger.Outcome, 2)
	if err == nil {
		c := candidate{PublishToGroupRequest: request, table: table, entry: group.WithChecksum(data)}
		err = (&pass{Service: g.Service, ctx: g.t.Context()}).takePublish(c, func(o ledger.Outcome) { outcome <- o })
	}
	if err != nil {
		g.t.Fatal(err)
	}
	return outcome
}

// log has the queue join the log, and requires that it had so many proposals.
func (g stalledGroup) log(want int) []proposal {
	g.t.Helper()
	taken, _ := g.rounds.queues[0].take(clock.Now())
	if len(taken) != want {
		g.t.Fatalf("%d proposals were queued, want %d", len(taken), want)
	}
	if want > 0 {
		if err := g.proposeInTime(g, clock.Now(), &mergedEntry{proposals: taken}, func() {}); err != nil {
			g.t.Fatal(err)
		}
	}
	return taken
}

func TestARepeatSharesTheOutcomeOfTheCopyInTheLog(t *testing.T) {
	for _, outcome := range []ledger.Outcome{{Version: 7}, {Err: errPastDeadline}} {
		g := newStalledGroup(t)
		first := g.send("trainer", 1, 1, clock.Now())
		logged := g.log(1)
		repeats := []chan ledger.Outcome{g.send("trainer", 1, 1, clock.Now()), g.send("trainer", 1, 1, clock.Now())}
		if g.log(0); len(repeats[0]) > 0 {
			t.Fatal("a repeat was answered before the first copy")
		}
		logged[0].done(outcome)
		if got := <-first; got.Version != outcome.Version || got.Err != outcome.Err {
			t.Errorf("the first copy got %+v", got)
		}
		for _, repeat := range repeats {
			if got := <-repeat; got.Version != outcome.Version || errors.Is(got.Err, errFirstCopyFailed) != (outcome.Err != nil) {
				t.Errorf("after %+v a repeat got %+v", outcome, got)
			}
		}
		if held := g.intake.proposed.heldBy(0).Load(); held != 0 || len(g.copies[0].byName) > 0 {
			t.Errorf("%d bytes are still held, and %d copies", held, len(g.copies[0].byName))
		}
	}
}

func TestOnlyTheSameRowsUnderTheSameStampWaitForACopyThatIsInTheLog(t *testing.T) {
	g := newStalledGroup(t)
	g.send("trainer", 1, 1, clock.Now())
	g.send("trainer", 1, 1, clock.Now()) // the first is still in the queue
	g.log(2)
	g.send("trainer", 1, 2, clock.Now())
	g.send("trainer", 2, 1, clock.Now())
	g.log(2)
	g.send("overtaken", 1, 1, clock.Now()-time.Second)
	if claim := g.log(1)[0]; claim.first != nil {
		t.Error("repeats may wait for a claim, which publishes nothing")
	}
	g.send("overtaken", 1, 1, clock.Now())
	g.log(1)
}
