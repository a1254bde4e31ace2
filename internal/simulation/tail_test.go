package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// In other worlds a partition is filled in one turn, so no fill has a tail. Here a fill takes a second or so, and
// relays and hosts keep crashing beside all the usual faults. Most rows are seldom written, so a hole lasts until it is seen.
func TestFaultsWhileLongFillsHaveTails(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		const wideRows, weights = 500, 256
		w := newWorld(t, seed)
		w.faultChance /= 2
		w.rate, w.localRate = math.Inf(1), pick(w.random, 300_000.0, 1_000_000)
		if w.chance(0.5) {
			w.grid = grid.Grid{Step: 0x1p-4}
		}
		wide := row.NewTable("wide", row.FP32, weights)
		for id := range uint64(wideRows) {
			key := wide.Key(id)
			w.rows = append(w.rows, &history{
				table: wide, key: key, partition: partition.Of(key, partitions), deletes: w.rows[0].deletes,
				weights: make([]float32, weights), states: []state{{}}, served: map[*node]row.Version{},
			})
		}
		train := func() {
			rows := []*history{w.rows[len(w.rows)-1]} // one that is hot
			for range w.random.IntN(6) {
				rows = append(rows, pick(w.random, w.rows...))
			}
			w.publish(rows)
		}
		crash := func() {
			if w.chance(0.02 * float64(len(w.regions))) {
				w.crash(pick(w.random, w.withRole(replica.Relay, replica.Host)...))
			}
		}
		w.run(2*time.Second, train)
		w.publish(w.rows)
		w.run(2*time.Second, train)
		w.run(3*bound, train, w.maybeFault, crash)
		w.heal()
		w.run(target, train)
		w.converge()
	})
}
