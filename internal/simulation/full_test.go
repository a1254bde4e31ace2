package simulation

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// room is a node's memory for rows. It outlasts the node's restarts, as a limit does.
type room struct{ shortages int }

func (r *room) Short() bool                                    { return r.shortages > 0 }
func (*room) Take(int64)                                       {}
func (*room) Waits(any) bool                                   { return false }
func (*room) Allocate(_ any, _ time.Duration, size int) []byte { return make([]byte, size) }

// maybeFill leaves one node short of memory, or most of a region's, since those fill up together.
func (w *world) maybeFill() {
	if !w.chance(2 * w.faultChance) {
		return
	}
	nodes := w.withRole(replica.Relay, replica.Host)
	first, share := pick(w.random, nodes...), pick(w.random, 0, 0.8)
	for _, n := range nodes {
		if n == first || n.Site == first.Site && w.chance(share) {
			w.logf("%s is short of memory", n.Name)
			n.room.shortages++
			w.after(w.outage(), func() { n.room.shortages-- })
		}
	}
}

// A full node is sent deletes alone. It must hold all that its frontier promises, whatever else happens meanwhile.
func TestFaultsWhileNodesAreFull(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		if seed > firstSeeds(9) && *replay == 0 {
			return
		}
		w := newWorldWithCaches(t, seed)
		w.faultChance /= 2
		for _, n := range w.withRole(replica.Relay, replica.Host) {
			n.room = &room{}
			w.stop(n)
			w.start(n)
		}
		checkOne := func() {
			if n := pick(w.random, w.withRole(replica.Relay, replica.Host)...); n.running() && seed%3 == 0 {
				copies := n.replica.Status(w.clock(n)).Copies
				for _, h := range w.rows {
					w.checkHeld(n, h, copies[h.partition].Frontier)
				}
			}
		}
		w.run(4*time.Second, w.train)
		w.run(4*bound, w.train, w.maybeFault, w.maybeFill, checkOne)
		switch seed % 3 {
		case 1:
			w.drop(pick(w.random, w.rows...).table)
		case 2:
			w.override(w.random.IntN(len(w.log) + 1))
		}
		w.run(3*bound, w.train, w.maybeFault, w.maybeFill, checkOne)
		w.heal()
		w.run(target, w.train)
		w.converge()
	})
}
