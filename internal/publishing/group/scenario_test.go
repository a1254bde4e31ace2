package group_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// script plays a scenario on a few seeds, from the moment that the groups are whole.
func script(t *testing.T, nodes, groups int, scenario func(w *world)) {
	t.Parallel()
	for seed := *from; seed < *from+max(*seeds/8, 1); seed++ {
		w := newWorld(seed, nodes, groups)
		if err := w.play(func() {
			w.begin()
			w.await(5*time.Second, func() string { return w.unwhole(time.Second) })
			scenario(w)
			w.converge()
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func (m *machine) keepDown() { m.process, m.held = nil, 1 }

func (m *machine) bringUp() { m.held = 0; m.start() }

// expectStuck requires that nothing is published for a while, and that a machine says why.
func (w *world) expectStuck(m *machine, why string) {
	w.run(100 * time.Millisecond)
	before := w.histories[0].version
	if w.run(8 * time.Second); w.histories[0].version != before {
		w.violate("the group went on publishing")
	}
	if got := m.process.status(0).Waiting; !strings.Contains(got, why) {
		w.violate("%s says %q, not %q", m.name, got, why)
	}
}

func (w *world) override() {
	for _, m := range w.machines {
		if m.process != nil {
			m.process.node.Override(m.process.clock(), 0, unasked)
		}
	}
}

// The clock is simulated, so this asserts the protocol's timing and not the machine's.
func TestPublishingResumesWithinThreeSeconds(t *testing.T) {
	for name, lose := range map[string]func(*machine){
		"killed":   func(m *machine) { m.stop(5 * time.Second) },
		"paused":   func(m *machine) { m.pause(5 * time.Second) },
		"isolated": func(m *machine) { m.isolate(m, 5*time.Second) },
		"deaf":     func(m *machine) { m.sever(m.machines[1], m, 5*time.Second); m.sever(m.machines[2], m, 5*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			var longest time.Duration
			t.Cleanup(func() { t.Logf("at most %v", longest) })
			script(t, 3, 1, func(w *world) {
				w.run(w.upTo(time.Second))
				lose(w.leader(0))
				lost := w.now
				w.await(3*time.Second, func() string {
					if w.trainers[0].acknowledgedAt < lost+200*time.Millisecond {
						return "nothing was acknowledged"
					}
					return ""
				})
				longest = max(longest, w.now-lost)
			})
		})
	}
}

func TestLeadersSpreadEvenly(t *testing.T) {
	script(t, 5, 5, func(w *world) {
		w.machines[1].stop(2 * time.Second)
		w.converge()
		for _, m := range w.machines {
			if led := len(m.process.node.Terms()); led != 1 {
				w.violate("%s leads %d groups", m.name, led)
			}
		}
	})
}

func TestAWarmMemberLeadsInPreferenceToAColdOne(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.calm = true // so that the logs end alike, and either follower can be elected
		first, second, third := w.machines[0], w.machines[1], w.machines[2]
		second.cold = true
		w.run(time.Second)
		first.keepDown()
		w.await(2*time.Second, w.leads(third))
		second.cold, third.cold = false, true
		w.await(5*time.Second, w.leads(second))
		third.cold, w.calm = false, false
		first.bringUp()
	})
}

func TestALeaderThatIsCutFromARegionHandsOver(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		first, second, third := w.machines[0], w.machines[1], w.machines[2]
		w.await(5*time.Second, w.leads(first))
		first.reach, second.reach, third.reach = 3, 3, 4
		w.await(5*time.Second, w.leads(third))
		w.run(10 * time.Second)
		w.await(0, w.leads(third))
		first.reach, second.reach = 4, 4
		w.await(5*time.Second, w.leads(first))
	})
}

func (w *world) leads(want *machine) func() string {
	return func() string {
		if w.leader(0) != want {
			return want.name + " does not lead"
		}
		return ""
	}
}

func TestEmptyFoldersFoundNothingUntilAllHaveAnswered(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.machines[0].keepDown()
		w.machines[1].swapDisk(disk.NewMemory())
		w.machines[2].swapDisk(disk.NewMemory())
		w.expectStuck(w.machines[1], "only o0 can say whether the group is new")
		w.machines[0].bringUp()
		w.expectStuck(w.machines[0], "the data of o1 and o2 is lost")
		w.override() // o0 led, so it has all that was applied
	})
}

func TestTwoRestartedMembersWaitForTheThirdOrAnOverride(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.machines[0].keepDown()
		w.machines[1].stop(0)
		w.machines[2].stop(0)
		w.expectStuck(w.machines[2], "until a leader vouches for it or o0 answers")
		w.override()
		before := w.histories[0].version
		if w.run(3 * time.Second); w.histories[0].version == before {
			w.violate("the override did nothing: %s", w.excuses(0))
		}
		// Each of the two may have had one to record, and neither asks again.
		if recorded := w.counts["overrides recorded"]; recorded < 1 || recorded > 2 {
			w.violate("%d overrides are in the log", recorded)
		}
		w.machines[0].bringUp()
	})
}

func TestMembersOfAnOverriddenEraGiveWayWhenTheyReturn(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.calm = true // so that the three logs end alike, and the override loses nothing
		w.run(time.Second)
		w.machines[1].keepDown()
		w.machines[2].keepDown()
		w.expectStuck(w.machines[0], "no answer from o1 and o2")
		w.override()
		w.calm = false
		w.expectStuck(w.machines[0], "takes no publishes until a second has caught up")
		w.machines[1].bringUp()
		w.machines[2].bringUp()
		w.run(time.Second)
	})
}

func TestALeaderWithAStuckDiskResigns(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		stuck := w.leader(0)
		stuck.diskTime, stuck.leastDiskTime = 15*time.Second, 10*time.Second
		w.await(9*time.Second, func() string {
			if leader := w.leader(0); leader == nil || leader == stuck {
				return "it still leads"
			}
			return ""
		})
		stuck.diskTime, stuck.leastDiskTime = time.Millisecond, 0
	})
}

func TestTheLogStaysShortWhileAMemberIsAway(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.checkpointBytes = 4 << 10
		w.blackOut(nil)
		w.await(9*time.Second, func() string { return w.unwhole(2 * time.Second) })
		w.machines[2].keepDown()
		for _, m := range w.machines[:2] {
			m.folder.SetCapacity(64 << 10)
		}
		w.run(30 * time.Second)
		w.machines[2].bringUp()
		w.run(time.Second)
		if w.counts["exits on disk errors"] > 0 || w.counts["snapshot loaded"] == 0 {
			w.violate("%v", w.counts)
		}
	})
}

// With one member away, a member that gave up its data or its votes would stop the group for good.
func TestDamagedMembersReloadWithoutAnyoneElse(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.forged = true
		w.machines[2].keepDown()
		for range 6 { // the first reloads come before any checkpoint
			for _, m := range w.machines[:2] {
				m.process.watchers[0].damaged = true
			}
			w.run(time.Second)
			before := w.histories[0].version
			if w.run(8 * time.Second); w.histories[0].version == before {
				w.violate("the group has stopped: %s", w.excuses(0))
			}
		}
		if s := w.machines[0].process.status(0); s.Outvoted != 6 || !strings.Contains(s.Divergence, "check this machine's memory") {
			w.violate("after 6 reloads its status is %+v", s)
		}
		w.machines[2].bringUp()
	})
}
