package group_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	versions "github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// The leader's machine and a follower's are rolled back, memory and all, and the third is not. One seed is played twice
// for that, and the second run's third node gets the folder of the first's, which has one publish more. It
// starts when the other follower's disk has stalled, and the leader has logged another publish. In the control it keeps its folder.
func TestAMemberFromAnotherFutureOfItsTermTakesNoEntry(t *testing.T) {
	play := func(t *testing.T, future func(r *rescues, follower, third *machine)) {
		w := newWorld(1, 3, 1)
		r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
		w.rescues, w.calm = r, true
		if err := w.play(func() {
			for _, m := range w.machines {
				m.start()
			}
			r.awaitWhole()
			future(r, w.machines[1], w.machines[2])
		}); err != nil {
			t.Fatal(err)
		}
	}
	for name, rolledBack := range map[string]bool{"one future": false, "two futures": true} {
		t.Run(name, func(t *testing.T) {
			var folder *disk.Memory
			play(t, func(r *rescues, _, third *machine) {
				if rolledBack {
					r.send(r.leader(0).process)
				}
				r.run(time.Second)
				folder = third.folder.Clone()
			})
			play(t, func(r *rescues, follower, third *machine) {
				third.keepDown()
				r.changeDisks(map[*machine]*disk.Memory{third: folder})
				r.run(3 * time.Second)
				follower.diskTime = time.Hour
				r.send(r.leader(0).process)
				third.bringUp()
				r.run(5 * time.Second)
				if !rolledBack && !r.writes[0].acknowledged {
					r.violate("the story did not unfold")
				}
			})
		})
	}
}

// playTwoFutures plays one seed twice, up to the moment of a snapshot of all machines.
func playTwoFutures(t *testing.T, story func(lost, kept *rescues)) {
	begin := func(then func(r *rescues)) {
		w := newWorld(1, 3, 1)
		r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
		w.rescues, w.calm = r, true
		if err := w.play(func() {
			for _, m := range w.machines {
				m.auditEvery = time.Hour // or the comparison of the members would be what finds it
				m.start()
			}
			r.awaitWhole()
			r.publishFor(time.Second)
			then(r)
		}); err != nil {
			t.Error(err)
		}
	}
	begin(func(lost *rescues) { begin(func(kept *rescues) { story(lost, kept) }) })
}

// publishFor sends ten rows a second to the first machine that leads.
func (r *rescues) publishFor(span time.Duration) {
	for end := r.now + span; r.now < end; r.run(100 * time.Millisecond) {
		if leader := r.leader(0); leader != nil {
			r.send(leader.process)
		}
	}
}

// adopt replaces a machine by its running twin from the other future.
func (r *rescues) adopt(twin *machine) {
	p := twin.process
	for busy := true; busy; {
		busy = false
		for _, jobs := range p.lanes {
			busy = busy || len(jobs) > 0
		}
		if busy {
			twin.run(100 * time.Microsecond)
		}
	}
	r.run(twin.now - r.now)
	at := slices.Index(r.names, twin.name)
	r.machines[at].keepDown()
	r.machines[at], twin.world.machines[at] = twin, r.machines[at]
	twin.world, p.watchers[0].history = r.world, r.histories[0]
	p.after(0, p.tick)
}

// diverge has the lost future publish, and the kept one publish more and other rows while its third machine is cut off.
func diverge(lost, kept *rescues, span time.Duration) (last *write) {
	lost.publishFor(time.Second)
	lost.run(time.Second)
	kept.random.Uint64()
	kept.machines[2].keepDown()
	kept.publishFor(span)
	if last = lost.writes[len(lost.writes)-1]; !last.acknowledged {
		lost.violate("the story did not unfold")
	}
	return last
}

// trimLogs publishes until the leader's log has lost its first segment.
func (r *rescues) trimLogs() {
	early := r.writes[len(r.writes)-1].entry
	r.await(10*time.Minute, func() string {
		r.publishFor(5 * time.Second)
		if bytes.Contains(readFiles(r.leader(0).folder, ""), early) {
			return "the log is not trimmed"
		}
		return ""
	})
}

func (r *rescues) requireOutWithItsRows(m *machine, last *write) {
	if !bytes.Contains(r.heldIn(m.folder), last.value) {
		r.violate("%s had the last copy of an acknowledged row, and has given it up", m.name)
	}
	if s := m.process.status(0); s.Voting && r.leader(0) != nil || !strings.Contains(s.Waiting, "its log differs") {
		r.violate("%s is of another future, and says %+v", m.name, s)
	}
}

// The third member has never stopped, so its leader needs no new proof.
func TestARunningMemberFromAnotherFutureOfItsTermCountsForNothing(t *testing.T) {
	playTwoFutures(t, func(lost, kept *rescues) {
		last := diverge(lost, kept, 2*time.Second)
		kept.adopt(lost.machines[2])
		kept.machines[1].diskTime = time.Hour
		stalled := len(kept.writes)
		kept.publishFor(5 * time.Second)
		if slices.ContainsFunc(kept.writes[stalled:], func(w *write) bool { return w.acknowledged }) {
			kept.violate("a publish was acknowledged with the help of a member of another future")
		}
		kept.requireOutWithItsRows(kept.machines[2], last)
	})
}

// Raft has both followers answer with their commit index, which the leader's log has reached again with other entries.
func TestALeaderThatAloneIsRolledBackAcknowledgesNothing(t *testing.T) {
	playTwoFutures(t, func(lost, kept *rescues) {
		lost.publishFor(300 * time.Millisecond)
		kept.random.Uint64()
		kept.isolate(kept.machines[0], time.Hour)
		rolledBack := len(kept.writes)
		for range 10 {
			kept.send(kept.machines[0].process)
		}
		kept.adopt(lost.machines[1])
		kept.adopt(lost.machines[2])
		kept.run(10 * time.Second)
		if slices.ContainsFunc(kept.writes[rolledBack:], func(w *write) bool { return w.acknowledged }) {
			kept.violate("the leader acknowledged a publish that only it has")
		}
		if leader := kept.leader(0); leader == nil || leader == kept.machines[0] {
			kept.violate("the other two have not gone on: %s", kept.excuses(0))
		}
	})
}

func TestAMemberFromAnotherFutureStaysOutThroughTrimsAndRestarts(t *testing.T) {
	playTwoFutures(t, func(lost, kept *rescues) {
		last := diverge(lost, kept, 3*time.Second)
		kept.adopt(lost.machines[2])
		third := kept.machines[2]
		kept.run(time.Second)
		kept.trimLogs()
		kept.requireOutWithItsRows(third, last)
		for _, m := range kept.machines {
			m.stop(0)
		}
		kept.publishFor(10 * time.Second)
		kept.requireOutWithItsRows(third, last)

		kept.overrideAsOperator(0, kept.names[0])
		kept.awaitWhole()
		if !bytes.Contains(readFiles(third.folder, quarantinePrefix), last.value) {
			kept.violate("the override has not set its rows aside")
		}
	})
}

// The term's first entries are in no log by then, so the sums come from the checkpoints.
func TestAMemberFromAnotherFutureIsKnownToOthersThatHaveRestarted(t *testing.T) {
	playTwoFutures(t, func(lost, kept *rescues) {
		lost.trimLogs()
		kept.trimLogs()
		last := diverge(lost, kept, 3*time.Second)
		for _, m := range kept.machines {
			m.stop(0)
		}
		kept.adopt(lost.machines[2])
		kept.run(10 * time.Second)
		kept.requireOutWithItsRows(kept.machines[2], last)
	})
}

// The leader no longer has the sum of the third member's last entry, and goes by its landmark.
func TestAMemberFromAnotherFutureKeepsItsRowsThoughItReturnsAfterATrim(t *testing.T) {
	playTwoFutures(t, func(lost, kept *rescues) {
		last := diverge(lost, kept, 3*time.Second)
		kept.trimLogs()
		kept.adopt(lost.machines[2])
		kept.trimLogs()
		kept.requireOutWithItsRows(kept.machines[2], last)
	})
}

// position is how far the leader's first partition has got, as its regions would be told.
func (r *rescues) position() (at versions.Position) {
	r.leader(0).process.watchers[0].View().Use(partition.BaseModel.Copy(0), func(held *exporter.Copy) {
		held.RLock()
		defer held.RUnlock()
		at = held.Position()
	})
	return at
}

// A host is judged by relays, which know the group's terms and not its versions.
func TestALeaderWhoseClockShowsARollbackBeginsAnotherHistory(t *testing.T) {
	for name, setRight := range map[string]func(kept *rescues){
		"at once":                   func(*rescues) {},
		"while it is idle":          func(kept *rescues) { kept.run(time.Minute) },
		"after some more publishes": func(kept *rescues) { kept.publishFor(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			playTwoFutures(t, func(lost, kept *rescues) {
				lost.publishFor(3 * time.Second)
				host, term := lost.position(), kept.machines[0].process.status(0).Term
				kept.random.Uint64()
				setRight(kept)
				for _, m := range kept.machines {
					m.wallSkew = 5 * time.Second
				}
				kept.publishFor(3 * time.Second)
				relay := kept.position()
				if relay.Highest < host.Highest || kept.machines[0].process.status(0).Term != term {
					kept.violate("the story did not unfold")
				}
				if relay.MayFeed(host) || relay.Covers(host.ClaimOf(host.Highest)) {
					kept.violate("a relay at %+v would feed a host at %+v, whose last rows are lost", relay, host)
				}
				if len(relay.Terms) != len(host.Terms)+1 || slices.ContainsFunc(kept.writes, func(w *write) bool { return !w.acknowledged }) {
					kept.violate("one jump should cost one term and no publish, and the terms are %+v", relay.Terms)
				}
			})
		})
	}
}
