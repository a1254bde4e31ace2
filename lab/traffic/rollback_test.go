package traffic

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
)

// resumedVersion is the first of the era that one resume begins.
const resumedVersion = 10_000_000_000_000_000

// resumedRollback is a rollback of the toy. Hosts serve its rows for a while, and a resume comes before the lab has read them back.
type resumedRollback struct {
	*rig
	resumed atomic.Bool
	// undone has each row as it was just before the rollback. It is complete once resumed is set.
	undone map[uint64]Answer
	// host and listed, if set, change a restored row's answer in the east, and its listed version. Zero leaves it out of the list.
	host   func(undone, honest Answer) Answer
	listed func(version uint64) uint64
	raised int
}

func (r *resumedRollback) Lookup(ctx context.Context, table string, ids []uint64) ([]Answer, error) {
	return r.origin.Lookup(ctx, table, ids)
}

func (r *resumedRollback) Versions(_ context.Context, table string, found func(id, version uint64)) error {
	for id := range r.undone {
		stored := r.toy.read(table, id, time.Now())
		if r.listed != nil {
			stored.Version = r.listed(stored.Version)
		}
		if stored.Value != nil && stored.Version != 0 {
			found(id, stored.Version)
		}
	}
	return nil
}

func (r *resumedRollback) shown(_ string, a Answer) Answer {
	if r.resumed.Load() {
		a.Version = max(a.Version, resumedVersion)
	}
	return a
}

func (r *resumedRollback) shownInTheEast(table string, a Answer) Answer {
	if a = r.shown(table, a); r.host != nil && r.resumed.Load() && r.during(90, 100) {
		if undone, restored := r.undone[a.ID]; restored {
			return r.host(undone, a)
		}
	}
	return a
}

// play leaves the trainer stopped, so that the restored rows stay the newest.
func (r *resumedRollback) play(ctx context.Context) error {
	for !r.during(10, 20) {
		time.Sleep(100 * time.Millisecond)
	}
	if err := r.traffic.StopTrainer(ctx); err != nil {
		return err
	}
	r.traffic.TrainBadly(10)
	time.Sleep(time.Second)
	if err := r.traffic.StopTrainer(ctx); err != nil {
		return err
	}
	expected := r.traffic.ExpectRollback()
	var writes []Write
	for _, row := range expected.rows {
		table, id := r.traffic.model.Name(row)
		r.undone[id] = r.toy.read(table, id, time.Now())
		writes = append(writes, Write{ID: id, Value: expected.values[row]})
	}
	r.toy.commit("items", writes)
	time.Sleep(2 * time.Second)
	r.traffic.ExpectResume()
	r.resumed.Store(true)
	var err error
	r.raised, err = r.traffic.SettleRollback(ctx, r, expected, true)
	return err
}

func TestARollbackIsJudgedByItsOwnVersionsAfterAResume(t *testing.T) {
	for name, c := range map[string]struct {
		host   func(undone, honest Answer) Answer
		listed func(uint64) uint64
		want   []tally.Promise
	}{
		"nothing is wrong": {},
		"a host serves an undone row past the bound": {
			host: func(undone, _ Answer) Answer { return undone },
			want: broken(tally.Fresh, tally.Forward),
		},
		"a host serves an undone value under the resume's version": {
			host: func(undone, honest Answer) Answer { honest.Value = undone.Value; return honest },
			want: broken(tally.Published),
		},
		"the origin does not list the rows": {
			listed: func(uint64) uint64 { return 0 },
			want:   broken(tally.Durable),
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := &resumedRollback{undone: map[uint64]Answer{}, host: c.host, listed: c.listed}
			ended := make(chan error, 1)
			result := play(t, deleting, func(rig *rig) {
				r.rig = rig
				rig.east.answer, rig.west.answer, rig.origin.answer = r.shownInTheEast, r.shown, r.shown
				go func() { ended <- r.play(context.Background()) }()
			})
			if err := <-ended; err != nil {
				t.Fatal(err)
			}
			wantBroken(t, result, c.want...)
			if c.listed == nil && r.raised == 0 {
				t.Error("the resume raised none of the rollback's rows")
			}
		})
	}
}
