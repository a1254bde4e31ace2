package group_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// overrideAsOperator does as the command does: it tells each node which others are running.
func (w *world) overrideAsOperator(number int, from ...string) (outcomes []string) {
	var reached []string
	for _, m := range w.machines {
		if m.process != nil {
			reached = append(reached, m.name)
		}
	}
	for _, name := range reached {
		if p := w.machine(name).process; w.now >= p.pausedUntil {
			if outcome := p.node.Override(p.clock(), number, group.OverrideRequest{Reached: reached, From: from}); outcome != "" {
				outcomes = append(outcomes, name+" "+outcome)
			}
		}
	}
	return outcomes
}

// unasked is the request of a command that has reached one node, and chooses nothing.
var unasked group.OverrideRequest

// One machine is gone, and the other two are running, but do not hear each other yet. One of them lags.
// If each went on alone, the shorter log could win.
func TestAnOverrideWaitsUntilTheRunningMembersHearEachOther(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		gone, laggard, keeper := w.machines[0], w.machines[1], w.machines[2]
		w.isolate(laggard, 10*time.Second)
		w.run(2 * time.Second)
		gone.keepDown()
		keeper.stop(0)
		w.run(7 * time.Second)
		if outcomes := w.overrideAsOperator(0); len(outcomes) > 0 {
			w.violate("two members that do not hear each other were overridden: %q", outcomes)
		}
		w.run(6 * time.Second)
		outcomes := w.overrideAsOperator(0)
		if len(outcomes) != 1 || !strings.HasPrefix(outcomes[0], keeper.name) || !strings.HasSuffix(outcomes[0], "with "+laggard.name) {
			w.violate("the override did %q", outcomes)
		}
		for range 20 {
			w.run(w.upTo(300 * time.Millisecond))
			if again := w.overrideAsOperator(0); len(again) > 0 {
				w.violate("a second override did %q", again)
			}
		}
		gone.bringUp()
	})
}

// The history's checks fail if the two that went on acknowledging ever take the lone member's log.
func TestAWorkingGroupOverrulesAMemberThatWentOnAloneBehindACut(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		lone := w.machines[w.random.IntN(3)]
		w.isolate(lone, 10*time.Second)
		w.run(7 * time.Second)
		lone.process.watchers[0].history = newWorld(0, 3, 1).histories[0] // until it gives way, it has one of its own
		own := lone.process.watchers[0]
		own.history.steps = slices.Clone(w.histories[0].steps[:own.Count])
		if lone.process.node.Override(lone.process.clock(), 0, unasked) == "" {
			w.violate("the override did nothing: %s", w.excuses(0))
		}
		if w.run(2 * time.Second); !lone.process.status(0).Leading || len(lone.process.node.Terms()) > 0 {
			w.violate("the lone member does not lead itself, or draws trainers away from the others: %s", w.excuses(0))
		}
		w.await(10*time.Second, func() string {
			if w.counts["giving up this node's member of the group"] == 0 {
				return "nobody has given way: " + w.excuses(0)
			}
			return ""
		})
		own.history = w.histories[0]
		if w.counts["setting this node's rows of the group aside"] > 0 {
			w.violate("the group lost nothing, and yet rows were set aside")
		}
	})
}

// The override's entry is in the same write as its membership, so no crash leaves one without the other.
func TestAnOverrideThatIsCutShortIsRecordedOrHasNotHappened(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.machines[0].keepDown()
		w.machines[1].stop(0)
		w.machines[2].stop(0)
		w.run(5 * time.Second)
		if len(w.overrideAsOperator(0)) != 1 {
			w.violate("the override did nothing: %s", w.excuses(0))
		}
		w.run(20 * time.Millisecond) // for one write
		w.blackOut(nil)
		w.machines[0].bringUp()
		w.converge()
		if recorded := w.counts["overrides recorded"]; recorded != 1 {
			w.violate("%d overrides are in the log", recorded)
		}
	})
}

// The leader promotes a learner, and is lost for good. The old follower has the longer log, and has not heard
// that the promotion is committed. The promoted member has. They are two of three voters, and need no override.
func TestAFollowerLearnsOfAPromotionFromThePromotedMember(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		leader, follower, learner := w.machines[0], w.machines[1], w.machines[2]
		w.calm = true
		w.run(time.Second)
		learner.swapDisk(disk.NewMemory())
		w.run(time.Millisecond)
		step := func(done func() bool) {
			for end := w.now + 20*time.Second; !done(); w.run(10 * time.Microsecond) {
				if w.now > end {
					w.violate("the story did not unfold: %s", w.excuses(0))
				}
			}
		}
		step(func() bool { return leader.process.status(0).Voters == 2 })
		step(func() bool { return leader.process.node.PendingVoters(0) == 3 })
		// The follower is sent the promotion and one more entry, and then nothing. The learner is sent no further entry.
		follower.leastDiskTime = 30 * time.Millisecond
		step(func() bool { return learner.process.node.PendingVoters(0) == 3 })
		w.sever(leader, learner, 5*time.Millisecond)
		_ = leader.process.node.Propose(leader.process.clock(), 0, []byte("note"), nil)
		w.run(5 * time.Millisecond)
		leader.losesEntries = true
		w.sever(leader, follower, 5*time.Second)
		step(func() bool { return learner.process.status(0).Voting })
		leader.keepDown()
		// On one seed in a hundred the follower has not got the further entry. Then either may win.
		isLonger := follower.process.status(0).Last > learner.process.status(0).Last
		w.await(5*time.Second, func() string {
			if !isLonger && w.leads(learner)() == "" {
				return ""
			}
			return w.leads(follower)()
		})
		w.calm, leader.losesEntries, follower.leastDiskTime = false, false, 0
		leader.bringUp()
	})
}

func TestALearnerHasASeat(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.machines[2].swapDisk(disk.NewMemory())
		for w.machines[0].process.status(0).Voters == 3 {
			w.run(time.Millisecond)
		}
		if s := w.machines[0].process.status(0); !s.Seats("o2") || s.Seats("o3") {
			w.violate("of %v, o2 has no seat, or o3 has one", s.Members)
		}
	})
}
