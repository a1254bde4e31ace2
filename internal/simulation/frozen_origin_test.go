package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/knownbug"
)

// The node leads again after the thaw, and must not take its marks from before the freeze for young ones.
func TestAnOriginNodeThatWasFrozenWithItsClockVouchesForNoOldRows(t *testing.T) {
	eachWithWallClocks(t, func(w *world) {
		for _, n := range w.withRole(replica.Origin) {
			n.memberClocks = new(freeze.Members)
			w.compareMembersClocks(n)
		}
		frozen := w.leader
		w.cutOffEast(2*bound + bound/6)
		w.freeze(2*bound, []*node{frozen}, func() { w.publish(w.rows) })
		w.elect(frozen)
		w.rate = min(w.rate, 4000)
		w.run(bound, func() {
			for _, n := range w.withRole(replica.Relay, replica.Host) {
				w.checkAnswer(n, pick(w.random, w.rows...))
			}
		})
	})
}

// compareMembersClocks stands for the questions and answers of package group.
func (w *world) compareMembersClocks(n *node) {
	now := w.clock(n)
	for _, other := range w.withRole(replica.Origin) {
		if other != n && other.following() {
			n.memberClocks.Observe(freeze.Reading{Name: other.Name, Boot: w.clock(other), After: now, Before: now})
		}
	}
	n.exporter.CountLostTime(n.memberClocks.Finding())
	n.compareClocksAt = now + bound/2 // so seldom that the relays are back first
}

// wholeFreeze stops all origin nodes with their clocks, so that no member can show that to another.
type wholeFreeze struct {
	alsoFrozen []string
	// restarted start again just after the thaw. The wall clocks of those that were frozen are still behind.
	restarted []string
	// setRight has NTP step the wall clocks of the frozen nodes at the thaw.
	setRight bool
	// leftWrong is a node that NTP has yet to reach.
	leftWrong string
	// onlyHostsServe says that no caller asks a relay.
	onlyHostsServe bool
	// callersFrozen says that the callers stopped too, and that nothing sets their clocks right.
	callersFrozen bool
	// callersSetBack says that the callers ran on, and that their wall clocks were set back by as much as the freeze.
	callersSetBack bool
}

func (f wholeFreeze) play(w *world) {
	frozen := w.withRole(replica.Origin)
	for _, name := range f.alsoFrozen {
		frozen = append(frozen, w.named(name))
	}
	// The last rows wait in the origin through the freeze, and then cross slowly.
	w.cutOffEast(2*bound + bound/10)
	w.publish(w.rows)
	w.run(bound / 20)
	if f.callersSetBack {
		for _, n := range w.withRole(replica.Relay, replica.Host) {
			n.callersID = 1
			n.replica.Freezes().Doubts(new(freeze.Clock), w.clock(n), freeze.CallerReading{Wall: w.wall(), ID: n.callersID, Uptime: w.now})
		}
	}
	w.freezeDuring(frozen, func() { w.run(2 * bound) })
	if f.callersFrozen || f.callersSetBack {
		for _, n := range frozen {
			n.callersError = n.wallError
		}
	}
	if f.setRight {
		for _, n := range frozen {
			if n.Name != f.leftWrong {
				n.wallError = 0
			}
		}
	}
	for _, name := range f.restarted {
		w.wipe(name)
	}
	for _, n := range w.withRole(replica.Relay) {
		n.onlyFeeds = f.onlyHostsServe
	}
	rate := w.rate
	w.rate = min(rate, 4000)
	if f.leftWrong != "" {
		w.unaware = "east" // until the cut has ended, and a ping has brought that node the other clocks
		w.run(time.Second)
		w.unaware = ""
	}
	w.run(bound, func() {
		for _, n := range w.withRole(replica.Relay, replica.Host) {
			w.checkAnswer(n, pick(w.random, w.rows...))
		}
	})
	w.rate = rate
	for _, n := range frozen {
		n.wallError = 0
	}
	w.converge()
	w.run(bound)
	for _, n := range w.withRole(replica.Relay, replica.Host) {
		if err := n.serving.Ready(w.lookupClock(n)); err != nil {
			w.fatalf("%s has not recovered: %v", n.Name, err)
		}
	}
}

func TestAnOriginThatWasFrozenAsAWholeVouchesForNoOldRows(t *testing.T) {
	relays := []string{"east-relay-0", "east-relay-1"}
	for name, each := range map[string]wholeFreeze{
		"the regions run on":                 {},
		"a relay restarts":                   {restarted: relays[:1]},
		"both relays restart":                {restarted: relays},
		"the same, and NTP sets the origin":  {restarted: relays, setRight: true},
		"a relay was frozen too":             {alsoFrozen: relays[:1]},
		"both were frozen too, and restart":  {alsoFrozen: relays, restarted: relays},
		"both were frozen too":               {alsoFrozen: relays, onlyHostsServe: true},
		"both were frozen too, one restarts": {alsoFrozen: relays, restarted: relays[:1], onlyHostsServe: true},
	} {
		t.Run(name, func(t *testing.T) { eachWithWallClocks(t, each.play) })
	}
}

// No node's clock has run on, and the origin's next mark looks like any other. Only the callers' wall clocks show the freeze.
func TestANodeThatWasFrozenWithTheOriginAndAllItsSendersServesNoOldRows(t *testing.T) {
	relays, all := []string{"east-relay-0", "east-relay-1"}, []string{"east-relay-0", "east-relay-1", "east-host-0"}
	for name, each := range map[string]wholeFreeze{
		"the relays":                      {alsoFrozen: relays},
		"a host too":                      {alsoFrozen: all},
		"the same, and NTP sets them":     {alsoFrozen: all, setRight: true},
		"the same, and a relay restarts":  {alsoFrozen: all, restarted: relays[:1]},
		"the same, and the host restarts": {alsoFrozen: all, restarted: all[2:]},
	} {
		t.Run(name, func(t *testing.T) { eachWithWallClocks(t, each.play) })
	}
}

// Every wall clock reads as if there had been no freeze. Only the callers' uptime shows it.
func TestACallerThatRanOnIsServedNoOldRowsThoughItsWallClockShowsNoFreeze(t *testing.T) {
	eachWithWallClocks(t, wholeFreeze{alsoFrozen: []string{"east-relay-0", "east-relay-1", "east-host-0"}, callersSetBack: true}.play)
}

// Every clock that the relays can read has stopped, so all that they hear is as if there had been no freeze.
func TestANodeThatWasFrozenWithItsCallersTooServesNoOldRows(t *testing.T) {
	if knownbug.StillFails(t, "stale") {
		return
	}
	eachWithWallClocks(t, wholeFreeze{alsoFrozen: []string{"east-relay-0", "east-relay-1"}, callersFrozen: true}.play)
}

// Only the steps of the nodes' wall clocks show the freeze.
func TestANodeWhoseClockIsSetRightAfterAFreezeServesAFrozenCallerNoOldRows(t *testing.T) {
	relays, all := []string{"east-relay-0", "east-relay-1"}, []string{"east-relay-0", "east-relay-1", "east-host-0"}
	for name, each := range map[string]wholeFreeze{
		"the relays":                      {alsoFrozen: relays},
		"a host too":                      {alsoFrozen: all},
		"the same, and a relay restarts":  {alsoFrozen: all, restarted: relays[:1]},
		"the same, and both restart":      {alsoFrozen: all, restarted: relays},
		"the same, and the host restarts": {alsoFrozen: all, restarted: all[2:]},
		"all but the host are set right":  {alsoFrozen: all, leftWrong: all[2]},
		"all but a relay are set right":   {alsoFrozen: all, leftWrong: all[0]},
	} {
		each.callersFrozen, each.setRight = true, true
		t.Run(name, func(t *testing.T) { eachWithWallClocks(t, each.play) })
	}
}

// With no freeze, only a step of both sites' clocks while the region is behind can cost a node its readiness.
func TestAStepOfWallClocksWithNoFreezeCostsNoReadiness(t *testing.T) {
	for name, each := range map[string]struct {
		stepped []replica.Role
		behind  bool
	}{
		"the origin's, in a region that is behind": {[]replica.Role{replica.Origin}, true},
		"the region's, while it is behind":         {[]replica.Role{replica.Relay, replica.Host}, true},
		"all, in a region that keeps up":           {[]replica.Role{replica.Origin, replica.Relay, replica.Host}, false},
	} {
		t.Run(name, func(t *testing.T) {
			eachWithWallClocks(t, func(w *world) {
				if each.behind {
					w.rate = min(w.rate, 4000)
					w.publish(w.rows)
					w.run(time.Second)
				}
				for _, n := range w.withRole(each.stepped...) {
					n.wallError = time.Hour
				}
				w.run(target/2, func() {
					for _, n := range w.withRole(replica.Relay, replica.Host) {
						w.expectReady(n)
					}
				})
			})
		})
	}
}

// The region is behind, so a doubt would last. Neither its own clocks nor the origin's can raise one alone.
// A host knows the origin's clock only to within a round trip, so it may doubt by that much.
func TestANewCallerWhoseClockIsRightIsNotDoubted(t *testing.T) {
	for name, roles := range map[string][]replica.Role{"the origin's": {replica.Origin}, "the region's": {replica.Relay, replica.Host}} {
		for _, wrongBy := range []time.Duration{0, -time.Hour, time.Hour} {
			t.Run(fmt.Sprintf("%s clocks are off by %v", name, wrongBy), func(t *testing.T) {
				eachWithWallClocks(t, func(w *world) {
					for _, n := range w.withRole(roles...) {
						n.wallError = wrongBy
					}
					w.run(target)
					w.rate = min(w.rate, 4000)
					w.publish(w.rows)
					w.run(target, func() {
						for _, n := range w.withRole(replica.Host) {
							if doubt := n.replica.Freezes().Doubt(new(freeze.Clock), w.clock(n), w.wall()); doubt.By > time.Second {
								w.fatalf("%s doubts its proofs by %v", n.Name, doubt.By)
							}
						}
					})
				})
			})
		}
	}
}

// Two members wake together, and the third is out of reach. To the two, that looks just like its death.
func TestAFreezeOfTwoMembersIsSeenThoughTheThirdIsOutOfReach(t *testing.T) {
	eachWithWallClocks(t, func(w *world) {
		members := w.withRole(replica.Origin)
		for _, n := range members {
			n.memberClocks = new(freeze.Members)
			w.compareMembersClocks(n)
		}
		w.cutOffEast(2*bound + bound/10)
		w.publish(w.rows)
		w.run(bound / 20)
		members[2].paused = true
		w.freezeDuring(members[:2], func() { w.run(2 * bound) })
		w.rate = min(w.rate, 4000)
		w.run(bound, func() {
			for _, n := range w.withRole(replica.Relay, replica.Host) {
				w.checkAnswer(n, pick(w.random, w.rows...))
			}
		})
	})
}
