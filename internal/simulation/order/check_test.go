package order

import (
	"slices"

	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// A read is the origin's rows at some step. That of a comparison also has the step at which this began.
type read struct {
	at, compared int
	rows         [rows]stored
}

// A write is one row of a call that has landed, with the version that it was given.
type write struct {
	*call
	stored
}

func (w *world) check() {
	w.follow(w.follower, len(w.log))
	last, followers := w.leader.read(), w.follower.read()
	for id := range rows {
		if last[id].value != followers[id].value || last[id].value != absent && last[id] != followers[id] {
			w.fail("members: row %d is %v and %v", id, last[id], followers[id])
		}
		writes := w.writesOf(id)
		if !w.hasOrder(id, writes) {
			w.fail("order: no order of the writes of row %d explains what was read", id)
		}
		for _, x := range writes {
			if last[id].version < x.version {
				w.fail("versions: row %d never reaches that of %v", id, x.call)
			}
			if slices.ContainsFunc(w.reads, func(r read) bool { return r.rows[id].version == x.version && r.rows[id].value != x.value }) {
				w.fail("versions: row %d had another value under that of %v", id, x.call)
			}
		}
	}
}

func (w *world) writesOf(id int) (writes []write) {
	for _, t := range w.trainers {
		var previous uint64
		for _, c := range t.calls {
			i := slices.IndexFunc(c.changes, func(c change) bool { return c.row == id })
			if i < 0 || c.versions == nil || c.versions[i] == batch.Refused {
				continue
			}
			if c.versions[i] < previous {
				w.fail("versions: those of %v fall", c)
			}
			writes, previous = append(writes, write{c, stored{c.changes[i].value, c.versions[i]}}), c.versions[i]
		}
	}
	return writes
}

// hasOrder searches for one order of a row's writes and of all reads. It must follow each writer's sequence, and a write must
// come before every write and comparison that began after it was last sent. That covers acknowledged writes, and killed trainers.
func (w *world) hasOrder(id int, writes []write) bool {
	// A state has a bit for each write that has its place, the number of reads that have theirs, and the row's value.
	type state struct {
		placed, reads int
		value         uint32
	}
	anyLeft := func(s state, is func(write) bool) bool {
		for i, x := range writes {
			if s.placed&(1<<i) == 0 && is(x) {
				return true
			}
		}
		return false
	}
	tried := map[state]bool{}
	var search func(s state) bool
	search = func(s state) bool {
		for ; s.reads < len(w.reads); s.reads++ {
			r := w.reads[s.reads]
			if r.rows[id].value != s.value || anyLeft(s, func(x write) bool { return x.landed <= r.at || x.lastSent < r.compared }) {
				break
			}
		}
		if s.reads == len(w.reads) || tried[s] {
			return s.reads == len(w.reads)
		}
		tried[s] = true
		for i, next := range writes {
			mustPrecede := func(x write) bool {
				return x.lastSent < next.began || x.writer == next.writer && x.sequence < next.sequence
			}
			isFree := s.placed&(1<<i) == 0 && next.began <= w.reads[s.reads].at && !anyLeft(s, mustPrecede)
			if isFree && search(state{s.placed | 1<<i, s.reads, next.value}) {
				return true
			}
		}
		return false
	}
	return search(state{})
}
