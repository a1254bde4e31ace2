package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// In each story here a restarted node could take itself for restored too soon, and go backward.
// Each has a control, which differs in one fault.

// newLevelWorldOf returns a cluster of some regions, on fast networks, that holds a full model and is level.
// No region has a link to another. prepare runs once the nodes have started.
func newLevelWorldOf(t *testing.T, regions int, prepare func(*world)) *world {
	w := newWorld(t, 1)
	for seed := uint64(2); len(w.regions) != regions || len(w.rows) < 200 || w.rows[0].deletes == 0; seed++ {
		w = newWorld(t, seed)
	}
	for _, n := range w.nodes {
		w.stop(n)
	}
	w.mesh, w.logsElections, w.auditEvery = false, true, 0
	w.rate, w.localRate = 100_000, math.Inf(1)
	w.options.Policy, w.options.FeedMemory = priority.Priority, 1<<30
	w.plan = w.newPlan(0)
	for _, n := range w.nodes {
		w.start(n)
	}
	prepare(w)
	w.run(time.Second)
	w.publish(w.rows)
	w.convergeRunning()
	w.run(target)
	return w
}

// convergeRunning is converge for the nodes that are up.
func (w *world) convergeRunning() {
	w.t.Helper()
	level := func() bool {
		all := w.nodes
		defer func() { w.nodes = all }()
		w.nodes = slices.DeleteFunc(slices.Clone(all), func(n *node) bool { return !n.running() })
		return w.unconverged() == ""
	}
	for deadline := w.now + 20*bound; !level(); w.run(step) {
		if w.now > deadline {
			w.fatalf("the nodes that are up do not converge")
		}
	}
}

// stopWithAllSaved stops a node whose disk has all its rows.
func (w *world) stopWithAllSaved(n *node) {
	for _, p := range partition.All(partitions) {
		w.save(n, p)
	}
	w.stop(n)
}

// severAtOnce cuts two nodes from each other, and resets their connections.
func (w *world) severAtOnce(a, b *node, length time.Duration) {
	w.cutBothWays(a, b, length)
	for _, c := range w.connections {
		if x, y := c.ends[0].node, c.ends[1].node; x == a && y == b || x == b && y == a {
			w.hangUp(c, 0, false)
			w.hangUp(c, 1, false)
		}
	}
}

// restartRelaysWithLinks restarts the running relays with files that link the regions, and then calls started.
func (w *world) restartRelaysWithLinks(started func(*node)) {
	w.mesh = true
	w.plan = w.newPlan(0)
	for _, n := range w.withRole(replica.Relay) {
		if n.running() {
			w.stopWithAllSaved(n)
			w.start(n)
			started(n)
		}
	}
}

// loseWhatANeighbourSent cuts the east from the origin while the model changes, and gives the west time to feed it.
// Then the east's only running relay dies, a host crashes, and the other relay starts on its own disk.
func (w *world) loseWhatANeighbourSent() {
	away, importing, host := w.relay("east", 0), w.relay("east", 1), w.named("east-host-0")
	for _, member := range w.withRole(replica.Origin) {
		w.severAtOnce(member, importing, 10*bound)
	}
	w.run(3 * bound)
	w.publish(w.rows)
	w.run(time.Second)
	w.serveAll(host)
	w.expectReady(host) // so the west has fed it

	w.stop(importing)
	w.stop(w.named("east-host-1"))
	w.stop(host)
	host.disk = disk.NewMemory() // a plain host keeps no rows through a crash
	w.rate = 3000                // the link is full
	w.start(away)
	w.start(host)
	w.run(3*bound, func() { w.serveAll(host) })
	w.expectReady(host)
}

// The relays have been given the region's first link to another, and the origin nodes have not yet.
func TestARelayOfAnEarlierFreshetCannotMakeAHostGoBackward(t *testing.T) {
	for name, earlier := range map[string]bool{"control": false, "earlier version of Freshet": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newLevelWorldOf(t, 2, (*world).recordRelays)
			w.stopWithAllSaved(w.relay("east", 0)) // it is being upgraded
			w.restartRelaysWithLinks(func(n *node) {
				if earlier {
					// An earlier version of Freshet decodes the catalog without the fields that it does not know.
					decided := w.membership.decided
					known := *decided
					known.Settings = catalog.Settings{Bound: decided.Bound, Relays: decided.Relays}
					n.replica.Learn(&known)
				}
			})
			w.convergeRunning()
			w.loseWhatANeighbourSent()
		})
	}
}

// The link is added in the documented way. Then the origin nodes, with their files, are put back to a backup from just before.
// Nothing was published in between, so no region is ahead of the origin, and nobody is asked to override.
func TestAnOriginFromBeforeTheFirstLinkCannotMakeAHostGoBackward(t *testing.T) {
	for name, restored := range map[string]bool{"control": false, "from a backup": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newLevelWorldOf(t, 2, (*world).recordRelays)
			w.stopWithAllSaved(w.relay("east", 0)) // so the catalog on its disk is from before the link too
			restartOrigin := func(mesh bool) {
				w.mesh = mesh
				for _, n := range w.withRole(replica.Origin) {
					w.stop(n)
					n.disk = disk.NewMemory() // it replays the log
					w.start(n)
				}
				w.leader, w.mesh = nil, true
			}
			m := w.membership
			log, decided, logged := slices.Clone(w.log), m.decided, m.logged

			restartOrigin(true)
			w.restartRelaysWithLinks(func(*node) {})
			w.run(target)
			if restored {
				w.log, m.decided, m.logged = log, decided, logged
			}
			restartOrigin(!restored)
			w.run(2 * target)
			w.publish(w.rows[:1])
			w.convergeRunning()
			w.stopWithAllSaved(w.named("east-host-1"))
			w.loseWhatANeighbourSent()
		})
	}
}

// A host that has begun to check its rows against an override holds its frontier back, until it can pass the override.
// It must not take a relay's word that it has caught up while its frontier has not moved up to that relay's.
func TestAHostWhoseFrontierIsHeldBackIsNotRestoredByItsRelays(t *testing.T) {
	for name, overridden := range map[string]bool{"control": false, "override": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newLevelWorldOf(t, 1, func(w *world) { w.log = append(w.log, entry{catalog: w.catalogWithoutRelays()}) })
			ahead, behind, host := w.named("east-relay-0"), w.named("east-relay-1"), w.named("east-host-0")
			const p = 0 // which the first relay imports

			// The siblings are cut from each other, and the host answers "not found" as of the first one's frontier.
			w.severAtOnce(ahead, behind, 10*bound)
			w.publish(nil)
			for host.replica.Copy(partition.BaseModel.Copy(p)).Partition.Rows.Frontier < w.version {
				w.run(step)
			}
			w.serveAll(host)

			// The origin fails. The host crashes, and for a while reaches only the second relay.
			for _, member := range w.withRole(replica.Origin) {
				w.stop(member)
				w.cutBothWays(member, ahead, 10*bound)
			}
			w.wipe(host.Name)
			w.cuts[[2]string{ahead.Name, host.Name}]++
			w.run(time.Second)

			if overridden {
				w.override(0)
				for host.replica.Copy(partition.BaseModel.Copy(p)).Partition.Rows.Ceiling() < w.version {
					w.run(step)
				}
			}
			w.severAtOnce(behind, host, bound)
			w.stop(behind)
			delete(w.cuts, [2]string{ahead.Name, host.Name})
			w.run(bound/2, func() { w.serveAll(host) })
		})
	}
}

// Only one relay and the host have had some rows. Both crash, and that relay comes back without them, out of the origin's reach.
func TestAHostIsNotRestoredByARelayThatHasItselfJustStarted(t *testing.T) {
	for name, crashed := range map[string]bool{"control": false, "the relay crashed too": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newLevelWorldOf(t, 1, (*world).recordRelays)
			ahead, behind, host := w.relay("east", 0), w.relay("east", 1), w.named("east-host-0")
			for _, p := range partition.All(partitions) {
				w.save(ahead, p)
			}
			older := ahead.disk.Clone()
			for _, other := range append(w.withRole(replica.Origin), ahead) {
				w.severAtOnce(other, behind, 2*bound)
			}
			w.publish(w.rows)
			for host.replica.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Frontier < w.version {
				w.run(step)
			}
			w.serveAll(host)

			for _, member := range w.withRole(replica.Origin) {
				w.severAtOnce(member, ahead, bound)
			}
			if crashed {
				w.stop(ahead)
				ahead.disk = older
				w.start(ahead)
			}
			w.wipe(host.Name)
			w.run(bound/2, func() { w.serveAll(host) })
			w.convergeRunning()
		})
	}
}
