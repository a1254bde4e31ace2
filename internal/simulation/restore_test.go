package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// newFullDirectWorld returns a cluster of one region, which only the origin feeds, over a link that is often full.
func newFullDirectWorld(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed)
	for _, n := range w.nodes {
		w.stop(n)
	}
	w.options.Policy = priority.Priority
	w.nodes = slices.DeleteFunc(w.nodes, func(n *node) bool { return n.Site != home && n.Site != "east" })
	w.regions = w.regions[:1]
	w.mesh, w.rate, w.auditEvery = false, 3000, 0
	w.logsElections = true
	w.log = append(w.log, entry{catalog: w.catalogWithoutRelays()})
	w.plan = w.newPlan(0)
	if seed%4 != 0 {
		w.options.FeedMemory = 1 << 30
	}
	for _, n := range w.nodes {
		w.start(n)
	}
	return w
}

func TestFaultsWhileRestartedNodesAreToldThatTheyAreComplete(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newFullDirectWorld(t, seed)
		watch := &restoreWatch{world: w, highest: make([]row.Version, len(w.rows)), owed: map[life][]row.Version{}}
		w.run(target, w.train, watch.check)
		w.run(6*bound, w.train, watch.check, w.maybeLoseRowsInRegion, w.maybeChangeLeader, w.maybeHinderImport)
		w.heal()
		w.run(target, w.train, watch.check)
		w.converge()
	})
}

// Each of two leaders feeds another relay. The second relay then loses its disk, and the first leader is back.
func TestARelayIsNotRestoredByALeaderThatMissedWhatAnotherSent(t *testing.T) {
	w := newFullDirectWorld(t, 1)
	one, other := w.withRole(replica.Origin)[0], w.withRole(replica.Origin)[1]
	first, second := w.named("east-relay-0"), w.named("east-relay-1")
	w.stop(other)
	w.start(other)
	watch := &restoreWatch{world: w, highest: make([]row.Version, len(w.rows)), owed: map[life][]row.Version{}}
	w.elect(one)
	w.run(target, w.train, watch.check)

	const away = 10 * time.Second
	w.cutFor([2]string{home, first.Name}, away)
	w.cutFor([2]string{first.Name, second.Name}, away)
	for _, c := range w.connections {
		if c.ends[0].node == first || c.ends[1].node == first {
			w.hangUp(c, 0, false)
			w.hangUp(c, 1, false)
		}
	}
	w.elect(other)
	w.run(away-step, w.train, watch.check)

	w.stop(second)
	second.disk = disk.NewMemory()
	w.elect(one)
	w.cutFor([2]string{home, second.Name}, away)
	w.rate /= 4 // so that the rows which only the second relay had take a while to come again
	w.start(second)
	w.run(2*away, w.train, watch.check)
}

// restoreWatch checks more than the promise: a copy that is restored holds all that any relay
// of its region had held before it started, whether or not it served that itself.
type restoreWatch struct {
	*world
	// highest is, for each row, the newest version that a relay has held.
	highest []row.Version
	// owed is highest as it was at each start. It is nil once the copy has been restored.
	owed map[life][]row.Version
}

// life is one copy, from one start of its node to the next.
type life struct {
	incarnation uint64
	partition   partition.ID
}

func (w *restoreWatch) check() {
	for _, n := range w.withRole(replica.Relay, replica.Host) {
		for _, p := range partition.All(partitions) {
			if n.running() {
				w.checkCopy(n, p)
			}
		}
	}
	for _, n := range w.withRole(replica.Relay) {
		for i, h := range w.rows {
			if n.running() {
				held, _ := w.read(n, h)
				w.highest[i] = max(w.highest[i], held.Version)
			}
		}
	}
}

func (w *restoreWatch) checkCopy(n *node, p partition.ID) {
	this := life{n.Incarnation, p}
	if _, seen := w.owed[this]; !seen {
		w.owed[this] = slices.Clone(w.highest)
	}
	if !n.serving.Copy(partition.BaseModel.Copy(p)).Restored() {
		return
	}
	for i, version := range w.owed[this] {
		if h := w.rows[i]; h.partition == p {
			if held, _ := w.read(n, h); held.Version < version {
				w.fatalf("%s is restored with %v at %d, so its region went back from %d", n.Name, h, held.Version, version)
			}
		}
	}
	w.owed[this] = nil
}

// maybeHinderImport has the relays change places, or hear late from the origin or from each other.
func (w *world) maybeHinderImport() {
	if w.chance(0.01) {
		w.cutFor([2]string{pick(w.random, w.withRole(replica.Origin)...).Name, pick(w.random, w.withRole(replica.Relay)...).Name}, w.between(0, bound))
	}
	if w.chance(0.02) {
		w.slowConnection()
	}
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
