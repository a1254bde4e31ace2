package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
)

func TestFaultsWhileRelaysAreAddedAndRemoved(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed)
		w.recordRelays()
		w.faultChance /= 2 // or few changes would get far
		w.run(4*time.Second, w.train)
		w.run(8*bound, w.train, w.maybeFault, w.maybeChange, w.maybeSplitRegion, w.checkImports, w.checkRestored)
		w.heal()
		for _, n := range w.nodes {
			w.start(n)
		}
		w.run(target, w.train, w.checkRestored)
		for _, region := range w.regions {
			w.awaitStage(region, placement.Settled)
		}
		w.converge()
	})
}

// maybeChange lists any two or three of a region's machines. The operator does not wait for the last change to end.
func (w *world) maybeChange() {
	region := pick(w.random, w.regions...)
	if n := w.relay(region, w.random.IntN(relayMachines)); w.chance(0.02) && !w.recorded(region).Everyone().With(w.membership.file.Relays[region]).Has(n.Name) {
		w.stop(n)
	}
	if !w.chance(0.01) {
		return
	}
	indexes := w.random.Perm(relayMachines)[:pick(w.random, 2, 2, 3)]
	w.listRelays(region, indexes...)
	for _, index := range indexes {
		w.start(w.relay(region, index))
	}
}

// maybeSplitRegion cuts some relays off, and then restarts a host that can reach only those.
func (w *world) maybeSplitRegion() {
	if !w.chance(0.005) {
		return
	}
	region, length := pick(w.random, w.regions...), w.between(time.Second, 2*bound)
	var apart []*node
	for _, index := range w.random.Perm(relayMachines)[:2] {
		apart = append(apart, w.relay(region, index))
	}
	if w.chance(0.5) {
		apart = []*node{w.named(w.recorded(region).Relays[0].Name), w.named(w.recorded(region).Relays[1].Name)}
	}
	w.isolate(apart, length)
	w.after(w.between(0, length), func() { w.restartAmong(w.named(region+"-host-0"), apart, time.Second) })
}

// isolate leaves some relays only each other and the hosts.
func (w *world) isolate(relays []*node, length time.Duration) {
	for _, relay := range relays {
		w.logf("%s is isolated for %v", relay.Name, length)
		for _, other := range w.withRole(replica.Origin, replica.Relay) {
			if !slices.Contains(relays, other) {
				w.cutBothWays(relay, other, length)
			}
		}
	}
}

func (w *world) cutBothWays(a, b *node, length time.Duration) {
	w.cutFor([2]string{a.Name, b.Name}, length)
	w.cutFor([2]string{b.Name, a.Name}, length)
}

// restartAmong has a host serve every row, and start again on an empty disk. For a while it reaches only some relays.
func (w *world) restartAmong(host *node, relays []*node, length time.Duration) {
	if !host.running() {
		return
	}
	w.serveAll(host)
	w.wipe(host.Name)
	for _, other := range w.withRole(replica.Relay) {
		if !slices.Contains(relays, other) {
			w.cutBothWays(host, other, length)
		}
	}
}

// awaitStage runs until a change to the files' list has reached a stage.
func (w *world) awaitStage(region string, stage placement.Stage, eachStep ...func()) {
	for deadline := w.now + 20*bound; ; w.run(step, eachStep...) {
		recorded := w.recorded(region)
		if recorded.Stage == stage && slices.Equal(recorded.Goal(), w.membership.file.Relays[region]) {
			return
		}
		if w.now > deadline {
			w.fatalf("%s has not reached stage %d: %+v", region, stage, recorded)
		}
	}
}

// eachRecorded is eachLoaded with a catalog, fast networks, and four relays running in the east. Two of them are listed.
func eachRecorded(t *testing.T, scenario func(w *world, relays []*node, host *node)) {
	t.Parallel()
	for seed := range firstSeeds(6) {
		w := newWorld(t, seed)
		w.recordRelays()
		w.rate, w.localRate = 100_000, math.Inf(1)
		var relays []*node
		for i := range relayMachines {
			relays = append(relays, w.relay("east", i))
		}
		for _, n := range w.nodes {
			w.start(n)
		}
		w.run(time.Second)
		w.publish(w.rows)
		w.converge()
		w.run(target)
		scenario(w, relays, w.named("east-host-0"))
	}
}

func (w *world) expectReady(host *node) {
	if err := host.serving.Ready(w.clock(host)); err != nil {
		w.fatalf("%s refuses: %v", host.Name, err)
	}
}

func (w *world) expectRestoring(host *node) {
	for _, p := range partition.All(partitions) {
		if host.serving.Copy(partition.BaseModel.Copy(p)).Restored() {
			w.fatalf("%s calls partition %d restored", host.Name, p)
		}
	}
}

func TestNewRelaysCostNoLookupAndTakeNoRowsFromTheLink(t *testing.T) {
	eachRecorded(t, func(w *world, relays []*node, host *node) {
		w.wipe(relays[2].Name)
		w.wipe(relays[3].Name)
		clear(w.rowBytesTo)
		w.listRelays("east", 2, 3)
		w.awaitStage("east", placement.Settled, func() { w.expectReady(host) })
		w.stop(relays[0])
		w.stop(relays[1])
		w.run(2*bound, func() { w.expectReady(host) })
		for name, bytes := range w.rowBytesTo {
			if bytes > 0 {
				w.fatalf("%d bytes of rows crossed again, to %s", bytes, name)
			}
		}

		// A restarted host needs none of the old relays.
		w.restartAmong(host, relays[2:], bound)
		w.membership.described = true // otherwise it finds the new ones by chance, which can take any time
		w.run(time.Second, w.checkRestored)
		w.expectReady(host)
		w.run(bound/2-time.Second, w.checkRestored, func() { w.expectReady(host) })
	})
}

// In these cases a restarted host reaches only relays that lack what it has served.

func TestAHostDoesNotForgetWhatARemovedRelayFedIt(t *testing.T) {
	eachRecorded(t, func(w *world, relays []*node, host *node) {
		w.isolate(relays[1:], bound)
		w.publish(w.rows)
		w.listRelays("east", 1, 2)
		// The origin goes by reports that are out of date by now.
		w.awaitStage("east", placement.Leaving, func() { w.repeatReports(relays[1:]) })
		w.run(time.Second, func() { w.repeatReports(relays[1:]) })
		w.stop(relays[0])
		w.awaitStage("east", placement.Settled)
		relays[1].replica.Learn(w.membership.decided) // it came at the start of a frame, and the rows never did
		w.restartAmong(host, relays[1:], bound)
		w.run(time.Second, w.checkRestored)
	})
}

// repeatReports has the last reports of some relays arrive again, as if they had been delayed.
func (w *world) repeatReports(relays []*node) {
	for _, n := range relays {
		report := w.membership.reports[n.Name]
		report.last = w.now
		if w.recorded(n.Site).Stage == placement.Joining {
			report.Revision = w.membership.decided.Revision
			n.replica.Learn(w.membership.decided)
		}
		w.membership.reports[n.Name] = report
	}
}

func TestARemovedRelayTakesNoRowThatFollowsTheNews(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*world){
		"replaced": func(w *world) { w.listRelays("east", 1, 2) },
		// Its name is still an importer's, so its sender goes on. Only the relay itself can stop.
		"moved": func(w *world) {
			w.listRelays("east", 0, 1)
			w.membership.file.Relays["east"][0].Address = "elsewhere:7000"
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachRecorded(t, func(w *world, relays []*node, host *node) {
				w.isolate(relays[1:], bound)
				relays[0].paused = true
				change(w)
				w.awaitStage("east", placement.Leaving, func() { w.repeatReports(relays[1:]) })
				w.awaitStage("east", placement.Settled)
				removedAt := w.version
				w.publish(w.rows)
				w.run(5 * step)
				relays[0].paused = false // and finds the news and the rows waiting together
				w.run(5 * step)
				for _, h := range w.rows {
					if held, _ := w.read(relays[0], h); !held.Deleted() && held.Version > removedAt {
						w.fatalf("it imported version %d of %v, though it was removed at %d", held.Version, h, removedAt)
					}
				}
			})
		})
	}
}

func TestOldRelaysThatMissAChangeCannotRestoreAHost(t *testing.T) {
	for name, cutAt := range map[string]placement.Stage{"before it begins": placement.Settled, "once they have confirmed it": placement.Leaving} {
		t.Run(name, func(t *testing.T) {
			eachRecorded(t, func(w *world, relays []*node, host *node) {
				if cutAt == placement.Leaving {
					w.listRelays("east", 2, 3)
					w.awaitStage("east", placement.Leaving)
				}
				w.isolate(relays[:2], 10*bound)
				w.listRelays("east", 2, 3)
				w.awaitStage("east", placement.Settled)
				w.publish(w.rows)
				w.awaitServed(host)
				w.restartAmong(host, relays[:2], 2*time.Second)
				// Until then it hears of the new relays only by luck, and without them it is right to refuse.
				w.after(4*time.Second, func() { w.membership.described = true })
				w.run(bound, w.checkRestored)
				w.expectReady(host)
			})
		})
	}
}

// The old relays are cut off once they know that others are joining, and so never hear that those took over.
// They are restored and fresh, so only the joining relays stand between the host and their old rows.
func TestARestartedHostWaitsForRelaysThatItKnowsToBeJoining(t *testing.T) {
	eachRecorded(t, func(w *world, relays []*node, host *node) {
		old, joining := relays[:2], relays[2:]
		for _, n := range joining {
			w.stop(n)
		}
		w.run(2 * reportLasts) // without their reports, the change stays at Joining
		w.listRelays("east", 2, 3)
		w.awaitStage("east", placement.Joining)
		w.run(time.Second)
		w.isolate(old, 10*bound)
		for _, n := range old {
			for _, other := range w.withRole(replica.Host) { // or a host would bring the news
				w.cutBothWays(n, other, 10*bound)
			}
		}
		for _, n := range joining {
			w.start(n)
		}
		w.awaitStage("east", placement.Leaving)
		w.publish(w.rows)
		w.awaitServed(host)

		for _, c := range w.connections {
			if c.ends[0].node == host {
				w.hangUp(c, 1, true) // the news is still waiting behind the cut
			}
		}
		w.restartAmong(host, old, 2*time.Second)
		for _, n := range old {
			delete(w.cuts, [2]string{host.Name, n.Name})
			delete(w.cuts, [2]string{n.Name, host.Name})
		}
		w.run(time.Second, w.checkRestored)
		for _, p := range partition.All(partitions) {
			held := host.serving.Copy(partition.BaseModel.Copy(p))
			if holders := held.Holders(); len(holders.All) != len(relays) || !slices.Contains(holders.Importers, old[0].Name) {
				w.fatalf("the host was to believe that two relays are joining, and has %+v", holders)
			}
			if age := w.clock(host) - held.AsOf(); age > bound {
				w.fatalf("the old relays were to leave partition %d fresh, and it is %v old", p, age)
			}
			if held.Restored() {
				w.fatalf("partition %d is restored, though the host has not reached the joining relays", p)
			}
		}
		w.run(bound, w.checkRestored)
		w.expectReady(host)
	})
}

// awaitServed runs until a host serves the newest state of some row that is not deleted.
func (w *world) awaitServed(host *node) {
	served := func(h *history) bool { return h.newest().value != nil && h.served[host] == w.version }
	for deadline := w.now + 5*bound; !slices.ContainsFunc(w.rows, served); w.serveAll(host) {
		if w.run(step); w.now > deadline {
			w.fatalf("%s serves nothing new", host.Name)
		}
	}
}
