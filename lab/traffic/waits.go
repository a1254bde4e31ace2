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
type write struct {
	// change is the index of its row in the batch.
	change int
	due    time.Duration
}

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

// take removes the writes of a row, which is the given change of a batch, and appends them to that batch's.
func (w *waits) take(writes []write, place, change int) []write {
	if w.first[place] == noWrite {
		return writes
	}
	writes = append(writes, write{change, w.first[place]})
	w.first[place] = noWrite
	if len(w.others) > 0 {
		for _, due := range w.others[place] {
			writes = append(writes, write{change, due})
		}
		delete(w.others, place)
	}
	return writes
}

// countWrites adds what was acknowledged of a batch to the flow of writes.
func (t *Traffic) countWrites(b *batch, versions []uint64, done time.Duration) {
	// Nearly all of a batch's writes are of one step, so the map is used once for each run of them.
	byDue := map[time.Duration]int64{}
	for rest := b.writes; len(rest) > 0; {
		due, acknowledged := rest[0].due, int64(0)
		for ; len(rest) > 0 && rest[0].due == due; rest = rest[1:] {
			if versions[rest[0].change] != 0 {
				acknowledged++
			}
		}
		if acknowledged > 0 {
			byDue[due] += acknowledged
		}
	}
	served, byGroup := t.countByGroup(b, versions)
	t.update(func(r *tally.Result) {
		for due, count := range byDue {
			r.Writes.Finish(t.real(due), t.real(done), count)
		}
		r.Writes.Serve(t.real(done), served, byGroup)
	})
}

// countByGroup counts a batch's acknowledged rows: all, and those of each Raft group if the run asks for that.
func (t *Traffic) countByGroup(b *batch, versions []uint64) (all int64, byGroup []int64) {
	shape, seed := t.options.CountByGroup, t.tables[b.table].seed
	byGroup = make([]int64, shape.Groups)
	for i, version := range versions {
		if version == 0 {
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
