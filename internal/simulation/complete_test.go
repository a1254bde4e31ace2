package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func (w *world) directRegions() []string {
	if w.mesh {
		return nil
	}
	return w.regions
}

// newFullDirectWorld returns a cluster in which only the origin feeds the regions, over links that the trainer keeps full.
func newFullDirectWorld(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed)
	for _, n := range w.nodes {
		w.stop(n)
	}
	w.options.Policy = priority.Priority
	w.mesh, w.rate, w.auditEvery = false, 3000, 0
	w.plan = w.newPlan(0)
	if seed%4 != 0 {
		w.options.FeedMemory = 1 << 30 // a feed that spills proves nothing
	}
	for _, n := range w.nodes {
		w.start(n)
	}
	return w
}

// A copy that is told that it is complete answers long before its frontier passes its start. So a row that it
// lacks is missing for a short while only, and every row is looked at just before each crash and just after each recovery.
func TestFaultsWhileRestartedNodesAreToldThatTheyAreComplete(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newFullDirectWorld(t, seed)
		ready := map[*node][partitions]bool{}
		serveOnRecovery := func() {
			for _, n := range w.withRole(replica.Relay, replica.Host) {
				var now [partitions]bool
				for p := range now {
					now[p] = n.running() && n.serving.Copy(partition.ID(p)).Ready(w.clock(n)) == nil
				}
				if now != ready[n] && n.running() {
					w.serveAll(n)
				}
				ready[n] = now
			}
		}
		w.run(2*target, w.train)
		w.run(10*bound, w.train, serveOnRecovery, w.maybeLoseRowsInRegion, w.maybeChangeLeader)
		w.heal()
		w.run(target, w.train, serveOnRecovery)
		w.converge()
	})
}

// maybeLoseRowsInRegion has a relay, and perhaps a host, hold rows that the other relay lacks, and then lose them.
func (w *world) maybeLoseRowsInRegion() {
	if !w.chance(0.015) {
		return
	}
	first := w.random.IntN(2)
	relay, sibling := w.named(fmt.Sprint("east-relay-", first)), w.named(fmt.Sprint("east-relay-", 1-first))
	apart := w.between(0, time.Second)
	w.cutFor([2]string{relay.Name, sibling.Name}, apart+step)
	if w.chance(0.3) {
		w.cutFor([2]string{home, sibling.Name}, apart)
	}
	w.after(apart, func() {
		w.crashBriefly(relay)
		if w.chance(0.5) {
			w.crashBriefly(w.named("east-host-0"))
		}
		if w.chance(0.1) {
			w.crashBriefly(sibling)
		}
	})
}

func (w *world) crashBriefly(n *node) {
	if !n.running() {
		return
	}
	w.serveAll(n)
	w.stop(n)
	if w.chance(0.3) {
		n.disk = disk.NewMemory()
	}
	w.logf("%s crashes", n.Name)
	w.after(w.between(0, time.Second), func() { w.start(n) })
}

// maybeChangeLeader leaves the old leader believing that it still leads, and sometimes restarts it later.
func (w *world) maybeChangeLeader() {
	old := w.leader
	if old == nil || !w.chance(0.01) {
		return
	}
	w.logf("%s is isolated", old.Name)
	old.isolated = true
	w.after(w.between(0, 2*time.Second), func() {
		old.isolated = false
		if w.chance(0.3) {
			w.stop(old)
			w.start(old)
		}
	})
}
