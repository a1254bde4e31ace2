package overtaking

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// pipeliner is a client that has several batches in flight, and sends all the unpublished ones again after a refusal.
type pipeliner struct {
	track     *racetrack
	name      string
	batches   []batch.Batch
	published int
}

// send returns the arrival of each unpublished batch. As in the ledger, a batch lands only behind the one before it.
func (p *pipeliner) send() (arrivals []func()) {
	r := p.track
	r.now += time.Millisecond
	for i := p.published; i < len(p.batches); i++ {
		stamp, sent := entry.Stamp{Writer: p.name, Epoch: 1, Sequence: uint64(i + 1)}, r.now
		if i > p.published {
			stamp.After = uint64(i)
		}
		request := parsed(entry.EncodePublish(time.Time{}, stamp, p.batches[i], partition.Shape{Partitions: 1, Groups: 1}, 0))
		arrivals = append(arrivals, func() {
			verdict := r.Admit(r.now, request, sent)
			var failure error
			if verdict.Action == Log && p.published == i {
				p.published++
			} else if verdict.Action == Log {
				failure = errors.New("the batch before it has not landed")
			}
			if r.version++; verdict.Answered != nil {
				verdict.Answered(r.version, failure)
			}
		})
	}
	return arrivals
}

// expectAllToLandInTwoRounds has the writers send together. In each round one that is near the leader then deletes some rows, and so overtakes them all.
func (r *racetrack) expectAllToLandInTwoRounds(t *testing.T, writers []*pipeliner, deleted ...uint64) {
	t.Helper()
	for range 2 {
		var arrivals []func()
		for _, w := range writers {
			arrivals = append(arrivals, w.send()...)
		}
		if r.send("fast", deletes(deleted...))().refuses() {
			t.Error("the near writer must wait")
		}
		for _, arrive := range arrivals {
			arrive()
		}
	}
	for _, w := range writers {
		if w.published != len(w.batches) {
			t.Errorf("%s has landed %d of %d batches", w.name, w.published, len(w.batches))
		}
	}
}

// After a change of leader, every writer has a backlog. Each batch deletes one of the rows that the others write.
func TestWritersThatDeleteEachOthersRowsClearTheirBacklogsWithTheirSecondCopies(t *testing.T) {
	for _, size := range []struct{ rows, backlog int }{{2, 1}, {8, 32}} {
		r, rows := newRacetrack(), run(0, uint64(size.rows))
		var writers []*pipeliner
		for i := range rows {
			b := writes(items, slices.Delete(slices.Clone(rows), i, i+1)...)
			b.Deletes = rows[i : i+1]
			writers = append(writers, &pipeliner{track: r, name: fmt.Sprint("writer-", i), batches: slices.Repeat([]batch.Batch{b}, size.backlog)})
		}
		r.expectAllToLandInTwoRounds(t, writers, rows...)
	}
}

// Each writer's second batch deletes the row of the other's first, and cannot land while its own first is refused.
func TestBatchesThatCannotLandKeepNobodyOut(t *testing.T) {
	r := newRacetrack()
	r.expectAllToLandInTwoRounds(t, []*pipeliner{
		{track: r, name: "a", batches: []batch.Batch{writes(items, 1), deletes(2)}},
		{track: r, name: "b", batches: []batch.Batch{writes(items, 2), deletes(1)}},
	}, 1)
}

func TestADeadTrainersTicketHoldsUpNobodyAndRanksBelowLaterDeletes(t *testing.T) {
	r := newRacetrack()
	r.behind(time.Millisecond, deletes(1))
	ticket, arrive := r.version, r.send("slow", writes(items, 1))
	for _, b := range []batch.Batch{deletes(2), writes(items, 1), deletes(1)} {
		if verdict := r.send("other", b)(); verdict.refuses() || verdict.Ticket != 0 {
			t.Errorf("another writer's %v got %+v", b, verdict)
		}
	}
	if verdict := arrive(); !verdict.refuses() && verdict.Ticket != ticket {
		t.Errorf("the dead trainer's copy got %+v, and not ticket %d", verdict, ticket)
	}
}
