package simulation

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// smallSteps adds a rounded table, and returns a trainer of it, whose changes would take rawRate bytes a second as raw rows.
func (w *world) smallSteps(rowCount int) (train func(), rawRate float64) {
	const rowsInStep, weights, rawRowBytes = 40, 64, 138
	w.grid = grid.Grid{Step: 0x1p-4}
	table, rows := row.NewTable("many", row.FP16, weights), make([]*history, rowCount)
	for id := range rows {
		key := table.Key(uint64(id))
		rows[id] = &history{
			table: table, key: key, partition: partition.Of(key, partitions),
			weights: make([]float32, weights), states: []state{{}}, served: map[*node]row.Version{},
		}
	}
	w.rows = append(w.rows, rows...)
	next := 0
	return func() {
		for _, h := range rows[next : next+rowsInStep] {
			for i := range h.weights {
				h.weights[i] += float32(w.random.NormFloat64()) / 16
			}
		}
		w.publish(rows[next : next+rowsInStep])
		next = (next + rowsInStep) % rowCount
	}, rowsInStep * rawRowBytes / step.Seconds()
}

func TestAHostThatTakesLongToCatchUpKeepsToOneRelay(t *testing.T) {
	t.Parallel()
	w := newForwardingWorld(t, 6)
	train, rawRate := w.smallSteps(4000)
	w.run(3*target, train)
	w.localRate = 0.5 * rawRate
	w.wipe("east-host-0")
	w.run(2*time.Second, train)
	w.run(bound, train, func() {
		for held := range w.named("east-host-0").replica.Copies {
			if len(held.Inbound) > 1 {
				w.fatalf("the host takes %v from %d relays, each of which spoils the other's bases", held.ID, len(held.Inbound))
			}
		}
	})
}

func TestThreeRelaysSendEachOtherNoRawRows(t *testing.T) {
	t.Parallel()
	w := newForwardingWorld(t, 6)
	w.recordRelays()
	w.run(target, w.train)
	w.listRelays("east", 0, 1, 2)
	w.start(w.relay("east", 2))
	w.expectForwarding(w.train)
}

// The host's network has room for the coded blocks and a third more. The layer needs a twentieth of it to meet the target.
func TestALayerThatIsPublishedAtEveryStepLeavesAHostItsRows(t *testing.T) {
	if knownbug.StillFails(t, "with no fault, and room on the link, east-host-0 refused") {
		return
	}
	w := newForwardingWorld(t, 6)
	layer := w.rows[len(w.rows)-1]
	layer.weights, layer.deletes = make([]float32, 1000), 0
	trainRows, _ := w.smallSteps(4000)
	w.run(5*target, trainRows)
	before := w.rowBytesTo["east-relay-0"] + w.rowBytesTo["east-relay-1"]
	w.run(target, trainRows)
	blocks := float64(w.rowBytesTo["east-relay-0"]+w.rowBytesTo["east-relay-1"]-before) / target.Seconds()
	w.stop(w.named("east-relay-1"))
	w.run(2*bound, trainRows)
	w.localRate = blocks*4/3 + 2000 // which is for the frames' headers
	host := w.named("east-host-0")
	w.run(2*bound, trainRows, func() { w.expectReady(host) })
	w.expectNoRefusalBesideALayer(8*bound, func() {
		trainRows()
		for i := range layer.weights {
			layer.weights[i] = w.random.Float32()
		}
		w.publish([]*history{layer})
	})
}

// The layer needs two thirds of the bound to cross. Most of it has, when its relay loses the link and the sibling begins it again.
func TestALargeLayerMeetsTheBoundThoughItsImportMovesToTheSibling(t *testing.T) {
	if knownbug.StillFails(t, "east-host-0 refused for") {
		return
	}
	w, _, layer := newLayerWorld(t, 200, 80_000)
	w.run(bound)
	w.publish([]*history{layer})
	w.run(3 * time.Second)
	importer := w.relay("east", int(layer.partition))
	w.cutFor([2]string{home, importer.Name}, 3*bound)
	for _, c := range w.connections {
		if c.ends[0].node == importer && c.ends[1].node.Site == home {
			w.hangUp(c, 0, true)
		}
	}
	w.expectNoRefusalBesideALayer(2*bound, func() {})
}

func TestARelayThatRestartsAloneWithItsClockAheadIsNotTakenToShowAFreeze(t *testing.T) {
	if knownbug.StillFails(t, "was never frozen, and counts") {
		return
	}
	w := newWorld(t, 0)
	w.loadWithWallClocks()
	w.stop(w.named("east-relay-1"))
	w.named("east-relay-0").wallError = time.Hour
	w.wipe("east-relay-0")
	w.run(3 * bound)
	host := w.named("east-host-0")
	if lost := host.replica.Freezes().Epoch(w.clock(host)).LostFor(freeze.Host); lost > 0 {
		w.fatalf("%s was never frozen, and counts %v as lost", host.Name, lost)
	}
}
