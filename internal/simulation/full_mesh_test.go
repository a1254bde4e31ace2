package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// Only links count on which the west refuses nothing without the change.
func TestAFullMeshMeetsTheBoundWhileARegionReplacesItsRelays(t *testing.T) {
	const thinnest = 2800
	for _, rate := range []float64{3000, 2900, 3100, thinnest, 3200, 3400} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			if refusalInAFullMesh(t, rate, rate, false) > 0 {
				if rate > thinnest {
					t.Fatalf("at %v bytes a second, the west refuses with no change, so the test shows nothing", rate)
				}
				return
			}
			if refused := refusalInAFullMesh(t, rate, rate, true); refused > 0 {
				t.Fatalf("at %v bytes a second, the west refused for %v as the east replaced its relays", rate, refused)
			}
		})
	}
}

// Here only the link between the regions is full, so the backlog is at the east's importer. Its successor has no bases
// for those rows, and sends them whole. See journal/bugs/full-mesh-changes-relays.md.
func TestAFullLinkBetweenRegionsMeetsTheBoundWhileItsSenderIsReplaced(t *testing.T) {
	if knownbug.StillFails(t, "the west refused for .* as the east replaced its relays") {
		return
	}
	const fromOrigin, betweenRegions = 1e6, 3200
	if refusalInAFullMesh(t, fromOrigin, betweenRegions, false) > 0 {
		t.Fatal("the west refuses with no change, so the test shows nothing")
	}
	if refused := refusalInAFullMesh(t, fromOrigin, betweenRegions, true); refused > 0 {
		t.Fatalf("the west refused for %v as the east replaced its relays", refused)
	}
}

// refusalInAFullMesh returns for how long a host refuses in the west, which the east feeds one partition. There are no faults.
// The rates are each connection's bytes a second.
func refusalInAFullMesh(t *testing.T, fromOrigin, betweenRegions float64, change bool) (refused time.Duration) {
	const rowCount, rowsInStep, weights = 200, 4, 256
	w := twoRegions(t, true)
	w.options.Policy, w.options.Delta, w.options.FeedMemory = priority.Priority, true, 1<<30
	w.plan, w.auditEvery = w.newPlan(0), 0
	w.recordRelays()
	w.rate, w.localRate = 1e6, math.Inf(1)
	for _, n := range w.nodes {
		w.stop(n)
		w.start(n)
	}
	var rows []*history
	table := row.NewTable("many", row.FP16, weights)
	w.membership.file.Tables["many"] = table
	for id := range uint64(rowCount) {
		key := table.Key(id)
		rows = append(rows, &history{
			table: table, key: key, partition: partition.Of(key, partitions),
			weights: make([]float32, weights), states: []state{{}}, served: map[*node]row.Version{},
		})
	}
	w.rows = append(w.rows, rows...)
	next := 0
	train := func() {
		w.publish(rows[next:][:rowsInStep])
		next = (next + rowsInStep) % rowCount
	}
	w.run(time.Second)
	for range 30 { // each change of a row is smaller than the last
		w.publish(rows)
	}
	w.run(bound, train)
	w.rate, w.meshRate = fromOrigin, betweenRegions
	w.run(bound, train)
	if change {
		w.listRelays("east", 2, 3)
	}
	host := w.named("west-host-0")
	w.run(3*bound, train, func() {
		if host.serving.Ready(w.clock(host)) != nil {
			refused += step
		}
	})
	return refused
}
