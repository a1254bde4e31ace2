package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// drop deletes all of a table's rows under one version. Training fills it again.
func (w *world) drop(table row.Table) {
	if w.leader == nil {
		return
	}
	w.issue(w.version.Next(w.wallClock))
	w.logf("%v is dropped at %d", table, w.version)
	for _, h := range w.rows {
		if h.table == table && h.newest().value != nil {
			h.states = append(h.states, state{version: w.version, published: w.now})
		}
	}
	w.log = append(w.log, entry{version: w.version, terms: w.terms, drop: table})
}

func TestFaultsWhileTablesAreDroppedAndFilledAgain(t *testing.T) {
	for seed := max(*replay, 1); seed <= max(*seeds/2, *replay); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.run(4*time.Second, w.train)
			w.run(8*bound, w.train, w.maybeFault, func() {
				if w.chance(float64(step) / float64(bound)) {
					w.drop(pick(w.random, w.rows[0], w.rows[len(w.rows)-1], pick(w.random, w.rows...)).table)
				}
			})
			w.heal()
			w.run(target, w.train)
			w.converge()
		})
	}
}

func TestADropLeavesNothing(t *testing.T) {
	eachLoaded(t, func(w *world) {
		w.cutFor([2]string{home, "east"}, 3*bound)
		w.publish(w.rows) // so that there is a backlog, with bases
		dropped := map[row.Table]bool{}
		for _, h := range w.rows {
			if !dropped[h.table] {
				dropped[h.table] = true
				w.drop(h.table)
			}
		}
		w.converge()
		for _, n := range w.nodes {
			for _, held := range n.replica.Status(w.clock(n)).Copies {
				if held.Rows+held.Tombstones > 0 || held.Bytes > 256 {
					w.fatalf("%s keeps %d rows and %d tombstones in %d bytes", n.Name, held.Rows, held.Tombstones, held.Bytes)
				}
				for _, feed := range held.Feeds {
					if feed.BacklogRows > 0 {
						w.fatalf("%s has %d rows waiting for %s", n.Name, feed.BacklogRows, feed.Site)
					}
				}
			}
		}
	})
}
