package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// A comparison is much work and few bytes, so on a wide link its sender cannot fill the budget. That is not the
// relay's fault. To find it sick would move the partition, and begin the comparison again with its sibling.
func TestALongComparisonIsNotBegunAgainWithEachRelayInTurn(t *testing.T) {
	const cut, enough = 4 * bound, 40 * time.Second // the comparison takes 15 s
	w, doomed := newMassDeleteWorldOf(t, 0, 64_000)
	idle := func() { w.publish(nil) }
	w.timeout = realTimeout
	w.cutFor([2]string{home, "east"}, cut)
	w.cutFor([2]string{"east", home}, cut)
	w.publish(slices.DeleteFunc(doomed, func(h *history) bool { return h.partition != 0 }))
	w.run(target, idle)
	for _, n := range w.withRole(replica.Origin) {
		w.save(n, 0) // so that the tombstones are dropped, and every row must be compared
	}
	w.rate, w.digestTime = 1e6, 3*time.Millisecond
	w.run(cut-target, idle)

	host := w.named("east-host-0")
	for deadline := w.now + enough; host.serving.Ready(w.clock(host)) != nil; w.run(step, idle) {
		if w.now > deadline {
			w.fatalf("%v; found sick: %v", host.serving.Ready(w.clock(host)), w.foundSick())
		}
	}
	if sick := w.foundSick(); len(sick) > 0 {
		w.fatalf("%v are found sick", sick)
	}
	w.converge()
}
