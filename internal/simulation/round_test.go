package simulation

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/grid"
)

// In other worlds few receivers leave the log. Here they keep pausing or being cut off for longer than it lasts, beside
// all the usual faults. A hole is soon overwritten, so each step checks a node's every row.
func TestFaultsWhileReceiversKeepLeavingTheLog(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed)
		w.faultChance /= 2
		if w.chance(0.5) {
			w.grid = grid.Grid{Step: 0x1p-4}
		}
		stir := func() {
			n := pick(w.random, w.withRole(replica.Relay, replica.Host)...)
			if !n.running() {
				return
			}
			copies := n.replica.Status(w.clock(n)).Copies
			for _, h := range w.rows {
				w.checkHeld(n, h, copies[h.partition].Frontier)
			}
			if !n.paused && w.chance(0.01*float64(len(w.regions))) {
				n.paused = true
				w.after(target+time.Duration(w.random.Int64N(int64(target))), func() { n.paused = false })
			}
		}
		w.run(4*time.Second, w.train)
		w.run(3*bound, w.train, w.maybeFault, stir)
		if w.chance(0.5) {
			w.override(w.random.IntN(len(w.log) + 1)) // which restamps every row
		}
		w.run(2*target, w.train)
		w.heal()
		w.run(target, w.train)
		w.converge()
	})
}

// Bug 1331. The cards of ten hosts carry a sixth of their blocks. Of the other two, one stays fresh, and one is filled meanwhile.
func TestHostsThatAreTooSlowHoldUpNeitherTheirRelayNorAnother(t *testing.T) {
	t.Parallel()
	w, train, _, _ := newFillWorld(t, 8000, 12)
	blocks := w.blockRate(train)
	hosts := w.eastHosts()
	for _, slow := range hosts[2:] {
		slow.sickness.rate = blocks / 6
	}
	w.run(2*bound, train, func() { w.expectReady(hosts[0]) })
	relay := w.named("east-relay-0")
	for held := range relay.replica.Copies {
		for _, out := range held.Outbound {
			if rows, _ := out.Feed.Backlog(); rows > 0 {
				w.fatalf("the relay keeps %d rows for %s", rows, out.Peer.Remote.Name)
			}
		}
	}
	w.wipe(hosts[1].Name)
	w.awaitRestored(bound, hosts[1:2], train)
	for _, slow := range hosts[2:] {
		slow.sickness.rate = 0
	}
	w.run(bound, train)
	for _, host := range hosts {
		w.expectReady(host)
	}
}
