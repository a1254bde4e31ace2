package simulation

import (
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/feeding/replica"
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
