package group_test

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/expiry"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

var sessions = row.NewTable("sessions", row.FP32, 1)

const (
	sessionsTTL = 3 * time.Second
	// Nobody trains the sessions for sessionsPause, which is too long to count as training.
	sessionsPause = 5 * time.Second
)

// expiring trains a table that has a ttl beside the history's own, and has every leader expire its rows. Each publish repeats
// the row's bytes. It checks that no row is deleted within the ttl of a publish, by real time or by the time of training.
type expiring struct {
	*history
	// The first of ids is trained to the end, and the others now and then until the faults are over.
	ids     []uint64
	pauseAt time.Duration
	stopped bool

	proposed map[string]sessionWrite
	// live has the last publish of each row that has not expired since.
	live    map[row.Key]sessionWrite
	leaders map[*process]*expiringLeader
}

type sessionWrite struct {
	key                   row.Key
	proposedAt, appliedAt time.Duration
}

type expiringLeader struct {
	term       uint64
	timekeeper expiry.Timekeeper
	sweeper    expiry.Sweeper
}

func (h *history) beginExpiring() *expiring {
	e := &expiring{
		history: h, pauseAt: h.upTo(20 * time.Second),
		proposed: map[string]sessionWrite{}, live: map[row.Key]sessionWrite{}, leaders: map[*process]*expiringLeader{},
	}
	for id := uint64(0); len(e.ids) < 40; id++ {
		if h.shape.GroupOf(sessions.Key(id)) == h.group {
			e.ids = append(e.ids, id)
		}
	}
	h.firstApplied = e.check
	h.after(0, e.work)
	return e
}

// trainedBy returns how long the table had been trained at a moment.
func (e *expiring) trainedBy(at time.Duration) time.Duration {
	return at - min(max(at-e.pauseAt, 0), sessionsPause)
}

func (e *expiring) work() {
	for _, m := range e.machines {
		if p := m.process; p != nil {
			p.after(0, func() { e.lead(p) })
		}
	}
	if !e.stopped {
		e.after(e.upTo(150*time.Millisecond), e.work)
	}
}

func (e *expiring) lead(p *process) {
	term, leads := p.node.Terms()[uint32(e.group)]
	if !leads {
		return
	}
	if e.leaders[p] == nil || e.leaders[p].term != term {
		e.leaders[p] = &expiringLeader{term: term, sweeper: expiry.Sweeper{Table: sessions}}
	}
	leader, held := e.leaders[p], p.watchers[e.group]
	if e.now < e.pauseAt || e.now > e.pauseAt+sessionsPause {
		e.train(p)
		leader.timekeeper.NotePublish(p.clock(), sessionsTTL)
	}
	clock := held.ExpiryClock(sessions)
	if tick, due := leader.timekeeper.Next(p.clock(), clock, sessionsTTL); due {
		e.proposeLate(p, ledger.TickEntry(sessions, tick))
	}
	action := expiry.Continue
	for action == expiry.Continue {
		action = leader.sweeper.Step(held.View(), clock, 1)
	}
	switch action {
	case expiry.Allow:
		census, _ := leader.sweeper.Census()
		e.proposeLate(p, ledger.AllowExpiryEntry(sessions, census.Cutoff))
	case expiry.Delete:
		entry, err := ledger.ExpireEntry(p.wall(), sessions, leader.sweeper.Batch(), e.shape, e.group)
		if err != nil {
			e.violate("%v", err)
		}
		leader.sweeper.Deleted(len(leader.sweeper.Batch()))              // if the entry is lost, the next sweep finds the rows
		p.after(e.upTo(time.Second), func() { e.proposeLate(p, entry) }) // as if paced
	}
}

// proposeLate may lose an entry, repeat it, or hold it up for seconds.
func (e *expiring) proposeLate(p *process, entry []byte) {
	e.carry(func() {
		p.after(0, func() { _ = p.node.Propose(p.clock(), e.group, slices.Clone(entry), func(uint64, error) {}) })
	})
}

func (e *expiring) train(p *process) {
	id := e.ids[0]
	if !e.calm && e.chance(0.8) {
		id = e.ids[e.random.IntN(len(e.ids))]
	}
	// The hint only makes each entry unique.
	rows := batch.Batch{Table: sessions, IDs: []uint64{id}, Values: make([]byte, 4), Importance: []float32{float32(len(e.proposed))}}
	data, err := entry.EncodePublish(p.wall(), entry.Stamp{}, rows, e.shape, e.group)
	if err != nil {
		e.violate("%v", err)
	}
	data = entry.WithFlags(data, entry.SkipUnchanged)
	e.proposed[string(data)] = sessionWrite{key: sessions.Key(id), proposedAt: e.now}
	_ = p.node.Propose(p.clock(), e.group, data, func(uint64, error) {})
}

func sessionVersions(w *watcher) map[row.Key]row.Version {
	versions := map[row.Key]row.Version{}
	for at := (expiry.Cursor{}); ; {
		at, _ = w.View().ScanVersions(sessions, at, 100, func(key row.Key, version row.Version) { versions[key] = version })
		if at == (expiry.Cursor{}) {
			return versions
		}
	}
}

func (e *expiring) check(w *watcher, entry []byte) {
	if write, isWrite := e.proposed[string(entry)]; isWrite {
		write.appliedAt = e.now
		e.live[write.key] = write
	}
	left := sessionVersions(w)
	for _, key := range slices.Sorted(maps.Keys(e.live)) {
		if left[key] != 0 {
			continue
		}
		// A clock may be 1% fast, and a tick may carry training from just before its marker.
		age, trained := e.now-e.live[key].appliedAt, e.trainedBy(e.now)-e.trainedBy(e.live[key].proposedAt)
		if age < sessionsTTL*98/100 || trained < sessionsTTL-2*expiry.TickEvery(sessionsTTL) {
			e.violate("row %d expired %v after a publish, of which %v were training", sessions.ID(key), age, trained)
		}
		delete(e.live, key)
		e.counts["rows expired"]++
	}
}

// unexpired says why the leader does not have just the row that is still trained.
func (e *expiring) unexpired() string {
	leader := e.leader(e.group)
	if leader == nil {
		return "there is no leader"
	}
	if left := sessionVersions(leader.process.watchers[e.group]); len(left) != 1 || left[sessions.Key(e.ids[0])] == 0 {
		return fmt.Sprintf("group %d has the sessions %v", e.group, left)
	}
	return ""
}

func (e *expiring) checkMembersAgree() {
	leader := e.leader(e.group).process
	want := leader.watchers[e.group]
	for _, name := range leader.status(e.group).Members {
		got := e.machine(name).process.watchers[e.group]
		if !maps.Equal(sessionVersions(got), sessionVersions(want)) || !reflect.DeepEqual(got.ExpiryClocks(), want.ExpiryClocks()) {
			e.violate("%s has other sessions or another clock than its leader", name)
		}
	}
}

func TestExpiryUnderFaults(t *testing.T) {
	playSeeds(t, func(seed uint64) (*world, func()) {
		w := seededWorld(seed)
		return w, func() {
			var tables []*expiring
			for _, h := range w.histories {
				tables = append(tables, h.beginExpiring())
			}
			w.playFaults()
			w.calm = true
			for _, e := range tables {
				w.await(40*time.Second, e.unexpired)
				e.stopped = true
			}
			w.converge() // which needs an idle log
			for _, e := range tables {
				e.checkMembersAgree()
			}
		}
	})
}
