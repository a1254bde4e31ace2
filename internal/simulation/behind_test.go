package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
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

// blockRate trains for a while, and returns the bytes a second of the blocks that cross to the east.
func (w *world) blockRate(train func()) float64 {
	imported := func() int { return w.rowBytesTo["east-relay-0"] + w.rowBytesTo["east-relay-1"] }
	before := imported()
	w.run(target, train)
	return float64(imported()-before) / target.Seconds()
}

// It has missed every row, and its network has the fifth to spare that docs/sizing.md asks for. The log holds a few seconds of blocks.
func TestAPausedHostCatchesUpWithAFifthMoreRoomThanTheBlocksTake(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6)
	w.options.Delta, w.options.FeedMemory, w.auditEvery = true, 1<<30, 0
	w.rate, w.localRate = math.Inf(1), math.Inf(1)
	for _, n := range w.nodes {
		w.stop(n)
	}
	for _, n := range w.withRole(replica.Origin) {
		w.start(n)
	}
	w.options.FeedMemory = 1 << 20
	host := w.named("east-host-0")
	for _, n := range []*node{w.named("east-relay-0"), w.named("east-relay-1"), host} {
		w.start(n)
	}
	train, _ := w.smallSteps(4000)
	w.run(time.Second)
	w.run(3*target, train)
	blocks := w.blockRate(train)
	w.stop(w.named("east-relay-1"))
	w.run(2*bound, train)

	host.sickness.rate, host.paused = 1.2*blocks+framesRate, true
	w.run(target, train)
	host.paused = false
	w.run(20*bound, train)
	w.run(bound, train, func() { w.expectReady(host) })
}

// framesRate is about what the frames' headers take, in bytes a second.
const framesRate = 2000

func TestThreeRelaysSendEachOtherNoRawRows(t *testing.T) {
	t.Parallel()
	w := newForwardingWorld(t, 6)
	w.recordRelays()
	w.run(target, w.train)
	w.listRelays("east", 0, 1, 2)
	w.start(w.relay("east", 2))
	w.expectForwarding(w.train)
}

// No connection in the region has room for the raw rows.
func TestAChangeOfRelaysFinishesWithLittleRoomInTheRegion(t *testing.T) {
	t.Parallel()
	w := newForwardingWorld(t, 6)
	w.recordRelays()
	train, rawRate := w.smallSteps(4000)
	w.membership.file.Tables["many"] = w.rows[len(w.rows)-1].table
	w.run(3*target, train)
	w.listRelays("east", 2, 3)
	for i := range 4 {
		w.start(w.relay("east", i))
		w.relay("east", i).sickness = sickness{rate: 0.3 * rawRate, onlyLocal: "east"}
	}
	w.awaitStage("east", placement.Settled, train)
}

// The host's network has room for the coded blocks and a third more. The layer needs a twelfth of it to meet the target.
func TestALayerThatIsPublishedAtEveryStepLeavesAHostItsRows(t *testing.T) {
	t.Parallel()
	w := newForwardingWorld(t, 6)
	layer := w.rows[len(w.rows)-1]
	layer.weights, layer.deletes = make([]float32, 3000), 0
	trainRows, _ := w.smallSteps(4000)
	w.run(5*target, trainRows)
	blocks := w.blockRate(trainRows)
	w.stop(w.named("east-relay-1"))
	w.run(2*bound, trainRows)
	// Like a real one, the relay is not told what the network carries.
	host := w.named("east-host-0")
	host.sickness.rate = blocks*4/3 + framesRate
	w.run(2*bound, trainRows, func() { w.expectReady(host) })
	w.expectNoRefusalBesideALayer(8*bound, func() {
		trainRows()
		for i := range layer.weights {
			layer.weights[i] = w.random.Float32()
		}
		w.publish([]*history{layer})
	})
}

// The layer needs two thirds of the bound to cross. Most of it has, when its relay loses the link.
func TestALargeLayerMeetsTheBoundThoughItsImportMovesToTheSibling(t *testing.T) {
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

func TestALargeLayerMeetsTheBoundThoughItsImporterDies(t *testing.T) {
	t.Parallel()
	w, _, layer := newLayerWorld(t, 200, 80_000)
	w.run(bound)
	w.publish([]*history{layer})
	w.run(3 * time.Second)
	w.stopWithResets(w.relay("east", int(layer.partition)))
	w.expectNoRefusalBesideALayer(2*bound, func() {})
}

// The layer needs about half the bound to cross. The sibling has most of one version, and the sender has the next by then.
func TestALargeLayerThatHasChangedMeetsTheBoundThoughItsImporterDies(t *testing.T) {
	t.Parallel()
	w, _, layer := newLayerWorld(t, 200, 66_000)
	w.run(bound)
	w.publish([]*history{layer})
	w.run(3 * time.Second)
	w.publish([]*history{layer})
	w.stopWithResets(w.relay("east", int(layer.partition)))
	w.expectNoRefusalBesideALayer(2*bound, func() {})
}

// The same, but the next leader has only the next version.
func TestALargeLayerThatHasChangedMeetsTheBoundThoughItsSenderIsLost(t *testing.T) {
	if knownbug.StillFails(t, "east-host-0 refused for") {
		return
	}
	w, _, layer := newLayerWorld(t, 200, 66_000)
	w.run(bound)
	w.publish([]*history{layer})
	w.run(3 * time.Second)
	w.publish([]*history{layer})
	w.stopWithResets(w.leader)
	w.expectNoRefusalBesideALayer(2*bound, func() {})
}

// stopWithResets ends a process whose peers learn of that at once.
func (w *world) stopWithResets(n *node) {
	for _, c := range w.connections {
		for i, end := range c.ends {
			if end.node == n {
				w.hangUp(c, i, true)
			}
		}
	}
	w.stop(n)
}

func TestARelayThatRestartsAloneWithItsClockAheadIsNotTakenToShowAFreeze(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.loadWithWallClocks()
	w.stop(w.named("east-relay-1"))
	w.named("east-relay-0").wallError = time.Hour
	w.wipe("east-relay-0")
	host := w.named("east-host-0")
	w.run(3*bound, func() { w.expectReady(host) })
	if lost := host.replica.Freezes().Generation(w.clock(host)).LostFor(freeze.Host); lost > 0 {
		w.fatalf("%s was never frozen, and counts %v as lost", host.Name, lost)
	}
}
