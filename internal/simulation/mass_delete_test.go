package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// newMassDeleteWorld has one region, and a table so large that a sweep of its tombstones takes many ticks.
// It returns three quarters of that table's rows, which are deleted when they are next published.
func newMassDeleteWorld(t *testing.T, seed uint64) (w *world, doomed []*history) {
	const rowCount = 160_000
	w = newFullDirectWorld(t, seed)
	w.options.Policy, w.options.Delta, w.options.FeedMemory = priority.Priority, true, 1<<30
	w.rate, w.localRate = math.Inf(1), math.Inf(1)
	for _, n := range w.nodes {
		w.stop(n)
		w.start(n)
	}
	table := row.NewTable("many", row.FP16, 1)
	for id := range rowCount {
		key := table.Key(uint64(id))
		h := &history{
			table: table, key: key, partition: partition.Of(key, partitions),
			weights: make([]float32, 1), states: []state{{}}, served: map[*node]row.Version{},
		}
		w.rows = append(w.rows, h)
		if id%4 != 0 {
			doomed = append(doomed, h)
		}
	}
	w.run(time.Second)
	w.publish(w.rows)
	w.converge()
	for _, h := range doomed {
		h.deletes = 1
	}
	return w, doomed
}

// The region is cut off while most of a table is deleted. In the first case it is still catching up
// when the origin drops the tombstones. The second is the control: they have gone by the time that it is back.
func TestAMassDeleteReachesARegionThatWasCutOff(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for name, cut := range map[string]time.Duration{"catching up": 2*bound - time.Second, "control": 4 * bound} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, doomed := newMassDeleteWorld(t, 0)
			w.rate = 8000
			w.cutFor([2]string{home, "east"}, cut)
			w.cutFor([2]string{"east", home}, cut)
			w.publish(doomed)
			w.run(target, func() { w.publish(nil) })
			for _, n := range w.withRole(replica.Origin) {
				for p := range partition.ID(partitions) {
					w.save(n, p) // real nodes save by a timer
				}
			}
			w.run(4*bound, func() { w.publish(nil) })
			w.rate = math.Inf(1)
			w.converge()
		})
	}
}
