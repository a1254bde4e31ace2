package group_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

// request is a publish, or with sequence zero the opening of an epoch.
type request struct {
	entry.Stamp
	rows    batch.Batch
	version uint64 // set by the history
	sentAt  time.Duration
}

// trainer publishes to one group, several requests at a time. It sends them to
// every node that claims to lead, and goes on until it is told that it is fenced.
type trainer struct {
	*history
	stamp          entry.Stamp
	unacknowledged []*request
	fenced         bool

	acknowledgedAt time.Duration
}

// hire starts a trainer in a new epoch, which replaces any of the same name.
func (h *history) hire(name string) *trainer {
	t := &trainer{history: h, stamp: entry.Stamp{Writer: name, Epoch: h.serial + 1}}
	t.unacknowledged = []*request{{Stamp: t.stamp}}
	h.trainers = append(h.trainers, t)
	h.after(0, t.work)
	return t
}

// restartTrainers is what an operator does after an override, which fences them all.
func (h *history) restartTrainers() {
	var names []string
	for _, t := range h.trainers {
		if !slices.Contains(names, t.stamp.Writer) {
			names = append(names, t.stamp.Writer)
		}
	}
	for _, name := range names {
		h.after(0, func() { h.hire(name) })
	}
}

func (t *trainer) work() {
	opening := len(t.unacknowledged) > 0 && t.unacknowledged[0].Sequence == 0
	if !t.calm && !opening && len(t.unacknowledged) < 4 {
		t.unacknowledged = append(t.unacknowledged, t.next())
	}
	for i, r := range t.unacknowledged {
		if r.sentAt == 0 || t.now-r.sentAt > 200*time.Millisecond {
			stamp := r.Stamp
			if r.sentAt = t.now; i > 0 {
				stamp.After = t.unacknowledged[i-1].Sequence
			}
			for _, m := range t.machines {
				t.carry(func() { t.arrive(m.process, r, stamp) })
			}
		}
	}
	if !t.fenced {
		t.after(t.upTo(150*time.Millisecond), t.work)
	}
}

func (t *trainer) next() *request {
	t.stamp.Sequence++
	r := &request{Stamp: t.stamp, rows: batch.Batch{Table: table}}
	for _, i := range t.random.Perm(len(t.ids))[:1+t.random.IntN(3)] {
		if t.chance(0.2) {
			r.rows.Deletes = append(r.rows.Deletes, t.ids[i])
			continue
		}
		r.rows.IDs = append(r.rows.IDs, t.ids[i])
		for range table.Dimension() {
			r.rows.Values = binary.LittleEndian.AppendUint32(r.rows.Values, t.random.Uint32()>>2)
		}
	}
	return r
}

func (t *trainer) arrive(p *process, r *request, stamp entry.Stamp) {
	if p == nil {
		return
	}
	p.after(0, func() {
		data, err := entry.EncodeOpen(p.wall(), stamp)
		if r.Sequence > 0 {
			data, err = entry.EncodePublish(p.wall(), stamp, r.rows, t.shape, t.group)
		}
		if err != nil {
			t.violate("a good request was refused: %v", err)
		}
		if p.node.Propose(p.clock(), t.group, data, func(version uint64, err error) {
			t.carry(func() { t.answer(r, version, err) })
		}) == nil {
			t.requests[string(data)] = r
		}
	})
}

func (t *trainer) answer(r *request, version uint64, err error) {
	i := slices.Index(t.unacknowledged, r)
	switch {
	case errors.Is(err, ledger.ErrFenced), errors.Is(err, ledger.ErrStopped):
		t.fenced = true
	case errors.Is(err, ledger.ErrReused), errors.Is(err, ledger.ErrLate) && i >= 0:
		t.violate("%v was refused for good: %v", r.Stamp, err)
	case err != nil:
	case r.Sequence > 0 && version != r.version:
		t.violate("%v was acknowledged as version %d, but published as %d", r.Stamp, version, r.version)
	case i == 0: // answers come in order, as on a stream
		t.unacknowledged = t.unacknowledged[1:]
		t.acknowledgedAt = t.now
		t.counts["acknowledged"]++
	}
}
