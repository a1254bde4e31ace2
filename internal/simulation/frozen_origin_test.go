package simulation

import (
	"testing"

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
	// setRight has NTP step the origin's wall clocks at the thaw.
	setRight bool
	// onlyHostsServe says that no caller asks a relay.
	onlyHostsServe bool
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
	w.freezeDuring(frozen, func() { w.run(2 * bound) })
	if f.setRight {
		for _, n := range frozen {
			n.wallError = 0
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

// No clock that the relay can trust has run on. It sees just what it would if its callers' wall clocks had been stepped.
func TestANodeThatWasFrozenWithTheOriginAndAllItsSendersServesNoOldRows(t *testing.T) {
	if knownbug.StillFails(t, "stale") {
		return
	}
	eachWithWallClocks(t, wholeFreeze{alsoFrozen: []string{"east-relay-0", "east-relay-1"}}.play)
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
