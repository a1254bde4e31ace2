package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// rejoins follows the sessions of plain hosts.
type rejoins struct {
	*world
	seen  map[*feed.Sender]bool
	count int
}

// look fails if a session that has begun since the last look did not begin at a position.
func (r *rejoins) look() {
	first := r.seen == nil
	if first {
		r.seen = map[*feed.Sender]bool{}
	}
	for _, relay := range r.withRole(replica.Relay) {
		if !relay.running() {
			continue
		}
		for held := range relay.replica.Copies {
			for _, out := range held.Outbound {
				if out.Peer.Remote.Role != replica.Host || r.seen[out.Sender] {
					continue
				}
				if r.seen[out.Sender] = true; first {
					continue
				}
				if r.count++; !out.Sender.Rejoined() {
					r.fatalf("%s compares %v with %s", out.Peer.Remote.Name, held.ID, relay.Name)
				}
			}
		}
	}
}

// Every world has exact rows, two regions, and in some a mesh. A full link carries half of what is published.
func TestNoHostComparesWhenItPausesOrItsRelaysChange(t *testing.T) {
	east := func(w *world, i int) *node { return w.relay("east", i) }
	events := map[string]func(w *world, step func()){
		"a host is cut off": func(w *world, step func()) {
			for _, c := range w.connections {
				for i, end := range c.ends {
					if end.node.Name == "east-host-0" {
						w.hangUp(c, i, true)
					}
				}
			}
			w.named("east-host-0").paused = true
			w.run(target/2, step)
			w.named("east-host-0").paused = false
		},
		"a relay dies": func(w *world, _ func()) { w.stopWithResets(east(w, 0)) },
		"a relay dies and returns": func(w *world, step func()) {
			w.stopWithResets(east(w, 0))
			w.run(2*bound, step)
			w.start(east(w, 0))
		},
		"two of three relays die": func(w *world, step func()) {
			w.listRelays("east", 0, 1, 2)
			w.start(east(w, 2))
			w.run(5*bound, step)
			w.stopWithResets(east(w, 0))
			w.run(bound, step)
			w.stopWithResets(east(w, 1))
		},
		"both relays are replaced": func(w *world, step func()) {
			w.listRelays("east", 2, 3)
			w.start(east(w, 2))
			w.start(east(w, 3))
			w.run(bound, step)
			w.awaitStage("east", placement.Settled, step)
		},
	}
	for name, event := range events {
		for seed := range firstSeeds(4) {
			mesh, full := seed&1 != 0, seed&2 != 0
			t.Run(fmt.Sprintf("%s/mesh=%v/full=%v/seed=%d", name, mesh, full, seed), func(t *testing.T) {
				t.Parallel()
				w := newRejoiningWorld(t, seed, mesh, full)
				r := &rejoins{world: w}
				step := func() {
					r.look()
					w.train()
				}
				w.run(time.Second, step)
				event(w, step)
				w.run(3*bound, step)
				if r.count == 0 {
					t.Error("no host began a session")
				}
			})
		}
	}
}

func newRejoiningWorld(t *testing.T, seed uint64, mesh, full bool) *world {
	w := newWorld(t, seed)
	for len(w.regions) != 2 || w.mesh != mesh {
		seed += 1 << 32
		w = newWorld(t, seed)
	}
	w.options.Delta, w.options.FeedMemory = true, 1<<30
	w.rate, w.localRate = math.Inf(1), math.Inf(1)
	for _, n := range w.nodes {
		w.stop(n)
		w.start(n)
	}
	w.recordRelays()
	w.run(2*bound, w.train)
	if full {
		w.rate = w.blockRate(w.train) / 2
	}
	w.run(2*bound, w.train)
	return w
}

// Other worlds begin few sessions, and change few layers. Here a connection inside a region breaks several times a second, at any
// point of a comparison or a replay, beside all the usual faults. A hole is soon overwritten, so each step checks a node's every row.
func TestFaultsWhileSessionsInARegionKeepBreaking(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed)
		w.faultChance /= 2
		if w.chance(0.5) {
			w.grid = grid.Grid{Step: 0x1p-4}
		}
		breaks := pick(w.random, 0.05, 0.15)
		stir := func() {
			if w.chance(0.1) {
				w.publish([]*history{w.rows[len(w.rows)-1-w.random.IntN(2)]}) // a layer
			}
			if len(w.connections) > 0 && w.chance(breaks*float64(len(w.regions))) {
				if c := pick(w.random, w.connections...); c.ends[0].node.Site == c.ends[1].node.Site {
					w.hangUp(c, w.random.IntN(2), true)
				}
			}
			if n := pick(w.random, w.withRole(replica.Relay, replica.Host)...); n.running() {
				copies := n.replica.Status(w.clock(n)).Copies
				for _, h := range w.rows {
					w.checkHeld(n, h, copies[h.partition].Frontier)
				}
			}
		}
		w.run(4*time.Second, w.train)
		w.run(4*bound, w.train, w.maybeFault, stir)
		w.heal()
		w.run(target, w.train)
		w.converge()
	})
}
