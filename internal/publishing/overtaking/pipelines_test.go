package overtaking

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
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
func (p *pipeliner) send() (arrivals []func() Verdict) {
	p.track.now += time.Millisecond
	for i := p.published; i < len(p.batches); i++ {
		stamp, sent := entry.Stamp{Writer: p.name, Epoch: 1, Sequence: uint64(i + 1)}, p.track.now
		if i > p.published {
			stamp.After = uint64(i)
		}
		request := parsed(entry.EncodePublish(time.Time{}, stamp, p.batches[i], partition.Shape{Partitions: 1, Groups: 1}, 0))
		arrivals = append(arrivals, func() Verdict {
			p.track.now += time.Microsecond
			verdict := p.track.Admit(p.track.now, request, sent)
			p.track.version++
			version := p.track.version
			switch {
			case verdict.Overtaken:
			case p.published == i:
				p.published++
			default:
				version = 0
			}
			if verdict.Answered != nil {
				verdict.Answered(version)
			}
			return verdict
		})
	}
	return arrivals
}

func arriveAll(arrivals []func() Verdict) {
	for _, arrive := range arrivals {
		arrive()
	}
}

// A program that waited for the second batch's version would take the first batch's row for it.
func TestAYieldedRowIsNeverOrderedBeforeItsWritersEarlierBatch(t *testing.T) {
	r := newRacetrack()
	slow := &pipeliner{track: r, name: "slow", batches: []batch.Batch{writes(items, 1, 2), writes(items, 1, 2)}}
	arrivals := slow.send()
	r.send("fast", writes(items, 2))()
	arriveAll(arrivals)

	arrivals = slow.send()
	arrivals[0]()
	first := r.version
	r.send("fast", writes(items, 1))()
	if second := arrivals[1](); slow.published == 0 || !second.Overtaken && second.YieldAbove < first {
		t.Fatalf("the first batch wrote the row at version %d, and the second got %+v", first, second)
	}
	arrivals = slow.send()
	r.send("fast", writes(items, 1))()
	if third := arrivals[0](); third.Overtaken || third.YieldAbove <= first {
		t.Errorf("its next copy got %+v", third)
	}
}

func TestAWholePipelineGetsPastAHotRowWithItsSecondCopies(t *testing.T) {
	r := newRacetrack()
	slow := &pipeliner{track: r, name: "slow"}
	for range 64 {
		slow.batches = append(slow.batches, writes(items, 1))
	}
	for range 2 {
		arrivals := slow.send()
		r.send("fast", writes(items, 1))()
		arriveAll(arrivals)
	}
	if slow.published != len(slow.batches) {
		t.Errorf("%d batches have landed", slow.published)
	}
}

// Each writer's second batch deletes the row of the other's first. It cannot land, since its own first batch was refused.
func TestBatchesThatCannotLandOvertakeNobody(t *testing.T) {
	r := newRacetrack()
	a := &pipeliner{track: r, name: "a", batches: []batch.Batch{writes(items, 1), deletes(2)}}
	b := &pipeliner{track: r, name: "b", batches: []batch.Batch{writes(items, 2), deletes(1)}}
	ofA, ofB := a.send(), b.send()
	r.send("other", writes(items, 1))()
	arriveAll(ofA)
	if arriveAll(ofB); b.published == 0 {
		t.Error("a delete that did not land has kept a write out")
	}
	for range 4 {
		ofA, ofB = a.send(), b.send()
		arriveAll(ofA)
		arriveAll(ofB)
	}
	if a.published != 2 || b.published != 2 {
		t.Errorf("the writers have landed %d and %d batches", a.published, b.published)
	}
}

func TestASlowTrainerIsNotStarvedByDeletesAndNeverLandsOverOne(t *testing.T) {
	r := newRacetrack()
	for range 100 {
		for copies := 1; ; copies++ {
			arrive := r.send("slow", writes(items, 1))
			deleted := !r.send("fast", deletes(1))().Overtaken
			r.now += 50 * time.Millisecond
			landed := !arrive().Overtaken
			if landed == deleted || copies > 3 {
				t.Fatalf("copy %d has landed: %v, and the delete: %v", copies, landed, deleted)
			}
			if landed {
				break
			}
		}
	}
}

func TestADeadTrainerHoldsUpOnlyDeletesOfItsRowsAndOnlyBriefly(t *testing.T) {
	r := newRacetrack()
	r.behind(time.Millisecond, deletes(1))
	r.behind(time.Millisecond, deletes(1))
	arrive := r.send("slow", writes(items, 1))
	if r.send("other", deletes(2))().Overtaken || r.send("other", writes(items, 1))().Overtaken {
		t.Error("a write of its row must wait, or a delete of another")
	}
	if r.now += leastPatience + time.Second; r.send("fast", deletes(1))().Overtaken || !arrive().Overtaken {
		t.Error("the delete still waits, or the dead trainer's copy has landed over it")
	}
}

// Each deletes the row that the other writes, and a third writer deletes both whenever it may.
func TestWritersThatWaitForEachOthersDeletesGoByAge(t *testing.T) {
	r := newRacetrack()
	ofA, ofB := writes(items, 1), writes(items, 2)
	ofA.Deletes, ofB.Deletes = []uint64{2}, []uint64{1}
	a, b := &pipeliner{track: r, name: "a", batches: []batch.Batch{ofA}}, &pipeliner{track: r, name: "b", batches: []batch.Batch{ofB}}
	for range 5 {
		arrivals := append(a.send(), b.send()...)
		r.send("fast", deletes(1, 2))()
		arriveAll(arrivals)
	}
	if a.published+b.published != 2 {
		t.Errorf("the writers have landed %d and %d batches", a.published, b.published)
	}
}

// The slow writer has 100 new rows, and the other creates one more of them during each round trip.
func TestASlowTrainerNeverYieldsToTheCreationOfARowAndIsNotStarvedByIt(t *testing.T) {
	r := newRacetrack()
	request, created := publishOf("slow", 1, writes(items, run(0, 100)...)), map[row.Key]bool{}
	for id := uint64(0); ; id++ {
		r.now += time.Millisecond
		sent := r.now
		wasCreated := !r.send("fast", writes(items, id))().Overtaken
		created[publishOf("fast", 1, writes(items, id)).Key(0)] = wasCreated
		r.now += 50 * time.Millisecond
		verdict := r.Admit(r.now, request, sent)
		if verdict.Overtaken != wasCreated || id > 2 {
			t.Fatalf("copy %d got %+v, and the other's row was created: %v", id+1, verdict, wasCreated)
		}
		if !verdict.Overtaken {
			return
		}
		var absent []row.Key
		for position := range request.Len() {
			if key := request.Key(position); !created[key] {
				absent = append(absent, key)
			}
		}
		verdict.NoteAbsent(absent)
		verdict.Answered(row.Version(id + 1))
	}
}

// A plain Publish repeats its parts for all groups until all pass at once. Groups that took turns at refusing would starve it.
func TestARepeatOfASecondCopyThatHasLandedIsNotRefused(t *testing.T) {
	r := newRacetrack()
	slow := &pipeliner{track: r, name: "slow", batches: []batch.Batch{writes(items, 1)}}
	for copies, theirs := range []batch.Batch{writes(items, 1), writes(items, 1), writes(items, 1), deletes(1)} {
		slow.published = 0
		arrivals := slow.send()
		r.send("fast", theirs)()
		if refused := arrivals[0]().Overtaken; refused != (copies == 0) {
			t.Errorf("copy %d is refused: %v", copies+1, refused)
		}
	}
}

// After a change of leader, every writer has a backlog. Each batch deletes one of the rows that the others write.
func TestWritersThatDeleteEachOthersRowsClearTheirBacklogsInAFewRoundsEach(t *testing.T) {
	const rows, backlog, roundsEach = 8, 32, 3
	r := newRacetrack()
	writers := make([]*pipeliner, rows)
	for i := range writers {
		writers[i] = &pipeliner{track: r, name: fmt.Sprint("writer-", i)}
		b := writes(items, slices.Delete(run(0, rows), i, i+1)...)
		b.Deletes = []uint64{uint64(i)}
		writers[i].batches = slices.Repeat([]batch.Batch{b}, backlog)
	}
	for range roundsEach * len(writers) {
		var arrivals [][]func() Verdict
		for _, w := range writers {
			arrivals = append(arrivals, w.send())
		}
		// This one is near the leader, and overtakes them all whenever it may.
		r.send("fast", deletes(run(0, rows)...))()
		for _, ofOne := range arrivals {
			arriveAll(ofOne)
		}
	}
	for _, w := range writers {
		if w.published != backlog {
			t.Errorf("%s has landed %d of %d batches", w.name, w.published, backlog)
		}
	}
}
