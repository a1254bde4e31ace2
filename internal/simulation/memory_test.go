package simulation

import (
	"testing"
	"time"
	"unsafe"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

type heldRow struct {
	node *node
	row  *history
}

// maybeFlip flips one bit of a stored row: in its value, or in the key and version that lie just before.
func (w *world) maybeFlip() {
	n, h := pick(w.random, w.nodes...), pick(w.random, w.rows...)
	if !w.chance(0.03) || !n.running() {
		return
	}
	n.replica.Copy(partition.BaseModel.Copy(h.partition)).Read(h.table, h.key, func(r row.Row) {
		if r.Deleted() {
			return
		}
		at := w.random.IntN(len(r.Value))
		if !h.table.Dense() && w.chance(0.7) {
			at = -1 - w.random.IntN(16)
		}
		w.logf("a bit flips at byte %d of %v on %s", at, h, n.Name)
		*(*byte)(unsafe.Add(unsafe.Pointer(&r.Value[0]), at)) ^= 1 << w.random.IntN(8)
		w.flipped[heldRow{n, h}] = true
	})
}

// reloadDamagedMembers stands in for the group, which loads a damaged member from its disk again.
func (w *world) reloadDamagedMembers() {
	for _, n := range w.withRole(replica.Origin) {
		for _, p := range partition.All(partitions) {
			if n.running() && n.replica.Copy(partition.BaseModel.Copy(p)).Damaged() {
				w.stop(n)
				w.start(n)
			}
		}
	}
}

func TestFaultsAndFlippedBits(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed)
		w.flipped = map[heldRow]bool{}
		w.run(4*time.Second, w.train)
		w.run(4*bound, w.train, w.maybeFault, w.maybeFlip, w.reloadDamagedMembers)
		w.heal()
		// No flipped row may be left once each has been looked at, as an audit would.
		for _, n := range w.nodes {
			for _, p := range partition.All(partitions) {
				n.replica.Copy(partition.BaseModel.Copy(p)).Digest(row.Range{})
			}
		}
		w.run(target, w.train, w.reloadDamagedMembers)
		w.converge()
	})
}
