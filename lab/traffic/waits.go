package traffic

import (
	"time"

	"github.com/larkfeed/freshet/lab/tally"
)

// waits knows when each write was due that waits in an outbox. So a write's latency runs from
// then until it, or the write that replaced it, is acknowledged, through any number of failed publishes.
// Rows go by their places in the outbox, whose lock guards it.
type waits struct {
	// first has the due time of a waiting write of each row, or noWrite.
	first []time.Duration
	// others has those of a row's further writes. It is empty unless the origin is slow.
	others map[int][]time.Duration
}

const noWrite = -1

// write is one that has left in a batch.
type write struct{ due time.Duration }

func newWaits(rows int) *waits {
	w := &waits{first: make([]time.Duration, rows), others: map[int][]time.Duration{}}
	for place := range w.first {
		w.first[place] = noWrite
	}
	return w
}

func (w *waits) add(place int, due time.Duration) {
	if w.first[place] == noWrite {
		w.first[place] = due
	} else {
		w.others[place] = append(w.others[place], due)
	}
}

// take removes the writes of a row, and appends them to a batch's.
func (w *waits) take(writes []write, place int) []write {
	if w.first[place] == noWrite {
		return writes
	}
	writes = append(writes, write{w.first[place]})
	w.first[place] = noWrite
	if len(w.others) > 0 {
		for _, due := range w.others[place] {
			writes = append(writes, write{due})
		}
		delete(w.others, place)
	}
	return writes
}

// countWrites adds what was acknowledged of some of a batch's changes to the flow of writes.
func (t *Traffic) countWrites(b *batch, changes []int, versions []uint64, done time.Duration) {
	// Nearly all of a batch's writes are of one step, so the map is used once for each run of them.
	byDue := map[time.Duration]int64{}
	var due time.Duration
	var run int64
	for _, change := range changes {
		if versions[change] == 0 {
			continue
		}
		for _, w := range b.writesOf(change) {
			if w.due != due && run > 0 {
				byDue[due] += run
				run = 0
			}
			due, run = w.due, run+1
		}
	}
	if run > 0 {
		byDue[due] += run
	}
	served, byGroup := t.countByGroup(b, changes, versions)
	t.update(func(r *tally.Result) {
		for due, count := range byDue {
			r.Writes.Finish(t.real(due), t.real(done), count)
		}
		r.Writes.Serve(t.real(done), served, byGroup)
	})
}

// countByGroup counts the acknowledged rows among some changes: all, and those of each Raft group if the run asks for that.
func (t *Traffic) countByGroup(b *batch, changes []int, versions []uint64) (all int64, byGroup []int64) {
	shape, seed := t.options.CountByGroup, t.tables[b.table].seed
	byGroup = make([]int64, shape.Groups)
	for _, i := range changes {
		if versions[i] == 0 {
			continue
		}
		all++
		if shape.Groups > 0 {
			_, id := t.model.Name(b.row(i))
			byGroup[shape.groupOf(seed, id)]++
		}
	}
	return all, byGroup
}
