package simulation

import (
	"testing"
	"time"
)

// On the thinnest links, answers to comparisons go in parts.
func TestFaultsWhileLongMessagesGoInParts(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		if seed%2 != 1 && *replay == 0 {
			return
		}
		w := newWorld(t, seed)
		w.rate = 1500
		for _, n := range w.nodes {
			w.stop(n)
			w.start(n)
		}
		// Frames between sites say that they have waited for the budget, as they would on so thin a link.
		wait := func() {
			for _, c := range w.connections {
				for i, e := range c.ends {
					if e.peer != nil && e.node.Site != c.ends[1-i].node.Site {
						e.peer.SetHeld(3*w.now, 0)
					}
				}
			}
		}
		w.run(4*time.Second, w.train, wait)
		w.run(8*bound, w.train, w.maybeFault, wait)
		w.heal()
		w.run(target, w.train, wait)
		w.converge()
	})
}
