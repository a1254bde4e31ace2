package simulation

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// rawFeeds counts the sessions inside a region that send raw rows.
func (w *world) rawFeeds() (count int) {
	for _, relay := range w.withRole(replica.Relay) {
		if !relay.running() {
			continue
		}
		for _, held := range relay.replica.Status(w.clock(relay)).Copies {
			for _, feed := range held.Feeds {
				if feed.Raw {
					count++
				}
			}
		}
	}
	return count
}

// expectForwarding gives sessions some time to catch up while the trainer runs, and then allows no raw rows.
func (w *world) expectForwarding(train func()) {
	w.t.Helper()
	w.run(5*bound, train)
	w.run(target, train, func() {
		if raw := w.rawFeeds(); raw > 0 {
			w.fatalf("%d sessions send raw rows", raw)
		}
	})
}

// newForwardingWorld has room for all rows on its links and in its logs.
func newForwardingWorld(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed)
	w.options.Delta, w.options.FeedMemory = true, 1<<30
	w.rate, w.localRate = math.Inf(1), math.Inf(1)
	for _, n := range w.nodes {
		w.stop(n)
		w.start(n)
	}
	w.run(time.Second)
	w.publish(w.rows)
	w.converge()
	return w
}

func TestEverySessionInARegionComesToForward(t *testing.T) {
	t.Parallel()
	for seed := range firstSeeds(3) {
		w := newForwardingWorld(t, seed)
		w.expectForwarding(w.train)
		w.stop(w.named("east-relay-0"))
		w.wipe("east-host-0")
		w.expectForwarding(w.train)
		w.start(w.named("east-relay-0"))
		w.expectForwarding(w.train)
	}
}

// With raw rows in all of its partitions at once, such a host would never catch up in any.
func TestAHostComesToForwardThoughItsNetworkCannotCarryTheRawStream(t *testing.T) {
	t.Parallel()
	const rowCount, rowsInStep, weights, rawRowBytes = 4000, 100, 16, 42
	w := newForwardingWorld(t, 6)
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
	train := func() {
		w.publish(rows[next : next+rowsInStep])
		next = (next + rowsInStep) % rowCount
	}
	w.stop(w.named("east-relay-1"))
	w.run(target, train)
	w.localRate = 0.8 * rowsInStep * rawRowBytes / step.Seconds()
	w.wipe("east-host-0")
	w.expectForwarding(train)
}

// Some receivers take no forwarded blocks, as in a refill.
func TestFaultsWhileSomeNodesTakeOnlyRawRows(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed)
		for _, n := range w.withRole(replica.Relay, replica.Host) {
			n.takesOnlyRaw = w.chance(0.5)
		}
		w.run(4*time.Second, w.train)
		w.run(4*bound, w.train, w.maybeFault)
		w.heal()
		w.run(target, w.train)
		w.converge()
	})
}

// withoutForwarding has a frame's subscriptions ask for raw rows.
func withoutForwarding(encoded []byte) []byte {
	var frame wire.Frame
	_ = proto.Unmarshal(encoded, &frame) // Receive reports a malformed one
	for _, message := range frame.Messages {
		if request := message.GetSubscribe(); request != nil {
			request.TakesForwarded = false
		}
	}
	encoded, _ = proto.Marshal(&frame)
	return encoded
}
