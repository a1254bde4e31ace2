package group_test

import (
	"testing"
	"time"
)

// The guide has the operator restart each origin node as soon as the last is ready. A member that has loaded
// a checkpoint may feed no region until it has been compared, so it must not be ready before that.
func TestARollingRestartLeavesAMemberThatMayFeed(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.run(35 * time.Second) // every node checkpoints
		for _, restarted := range w.machines {
			restarted.process = nil
			restarted.start()
			for limit := w.now + 30*time.Second; ; w.run(10 * time.Millisecond) {
				if s := restarted.process.status(0); s.Unready() == "" && s.Applied > 0 {
					break
				}
				if w.now > limit {
					w.violate("%s is not ready: %+v", restarted.name, restarted.process.status(0))
					return
				}
			}
			if restarted.process.node.Unverified(0) {
				w.violate("%s is ready, and may feed no region", restarted.name)
			}
		}
	})
}

func TestALeaderHurriesOnlyTheRoundThatAMemberWaitsFor(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.run(35 * time.Second)
		leader, follower := w.machines[0], w.machines[2]
		w.await(5*time.Second, w.leads(leader))
		before := w.counts["hurried rounds"]
		leader.process.node.Audit()
		if w.run(10 * time.Second); w.counts["hurried rounds"] != before {
			w.violate("an audit was hurried")
		}
		follower.process = nil
		follower.start()
		if w.run(10 * time.Second); w.counts["hurried rounds"] == before {
			w.violate("the round after %s restarted was not hurried", follower.name)
		}
	})
}

// In an upgrade, the lead can pass in mid-round to a member that runs the older software, which sat that round out and so never ends it.
func TestAMemberInARoundThatItsLeaderSatOutAsksForAnother(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		for _, m := range w.machines { // or an audit would soon begin a round anyway
			m.auditEvery, m.process = time.Hour, nil
			m.start()
		}
		w.run(35 * time.Second) // every node checkpoints
		leader, follower := w.machines[0], w.machines[2]
		w.await(5*time.Second, w.leads(leader))
		follower.process = nil
		follower.start()
		follower.process.firstRoundNeverEnds = true
		w.run(20 * time.Second)
		if why := follower.process.status(0).Unready(); why != "" {
			w.violate("%s is not ready: %s", follower.name, why)
		}
	})
}

// The member has ended that round, but nobody who could vouch for it took part.
func TestAMemberThatEndedARoundWhichItsLeaderSatOutAsksForAnother(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		for _, m := range w.machines {
			m.auditEvery, m.process = time.Hour, nil
			m.start()
		}
		w.run(35 * time.Second)
		leader, other, follower := w.machines[0], w.machines[1], w.machines[2]
		w.await(5*time.Second, w.leads(leader))
		leader.process.sitsOutAfter = leader.process.lastDigest
		follower.process = nil
		follower.start()
		other.process.sitsOutAfter = other.process.lastDigest
		w.run(20 * time.Second)
		if why := follower.process.status(0).Unready(); why != "" || leader.process.satOut == 0 {
			w.violate("%s is not ready, after the leader sat out round %d: %s", follower.name, leader.process.satOut, why)
		}
	})
}
