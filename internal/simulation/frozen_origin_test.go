package simulation

import (
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/knownbug"
)

// The node leads again after the thaw, and takes its marks from before the freeze for young ones.
func TestAnOriginNodeThatWasFrozenWithItsClockVouchesForNoOldRows(t *testing.T) {
	if knownbug.StillFails(t, "when it was .* stale") {
		return
	}
	eachWithWallClocks(t, func(w *world) {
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
