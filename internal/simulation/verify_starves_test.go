package simulation

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/knownbug"
)

// Before relays had to be verified, the host refused for no time at all.
func TestAHostGoesOnServingWhileBothItsRelaysAreVerified(t *testing.T) {
	t.Parallel()
	restartRelaysBesideABusyLayer(t, "east-relay-0", "east-relay-1")
}

func TestAHostGoesOnServingWhileOneOfItsRelaysIsVerified(t *testing.T) {
	t.Parallel()
	restartRelaysBesideABusyLayer(t, "east-relay-0")
}

// The layer is always waiting to cross, and takes a fifth of the bound to do so.
func restartRelaysBesideABusyLayer(t *testing.T, relays ...string) {
	w, _, layer := newLayerWorld(t, 0, 24_000)
	w.expectServingThroughRestarts(func() { w.publish([]*history{layer}) }, relays...)
}

// Sent whole, the layers that wait behind the first would take the host past the bound.
func TestAHostGoesOnServingWhileItsRelaysAreVerifiedBesideManyLayers(t *testing.T) {
	t.Parallel()
	w, layers := newWorldOfLayers(t, 8, 4_000)
	w.expectServingThroughRestarts(func() { w.publish(layers) }, "east-relay-0", "east-relay-1")
}

// The sender has no base for these rows. Without a hash in its place, each would be sent whole before the relay was verified.
func TestAHostGoesOnServingWhileItsRelaysAreVerifiedBesideSpilledRows(t *testing.T) {
	t.Parallel()
	t.Run("raw", func(t *testing.T) { restartRelaysBesideSpilledRows(t, false, 24<<10) })
	t.Run("delta", func(t *testing.T) { restartRelaysBesideSpilledRows(t, true, 24<<10) })
}

// With a quarter of that memory most rows have no entry either, and so no hash. See journal/entries-that-give-way.md.
func TestAHostGoesOnServingWhileItsRelaysAreVerifiedBesideOverflowedRows(t *testing.T) {
	if knownbug.StillFails(t, "east-host-0 refused for .* after its relays restarted") {
		return
	}
	restartRelaysBesideSpilledRows(t, false, 6<<10)
}

func restartRelaysBesideSpilledRows(t *testing.T, delta bool, feedMemory int64) {
	const rowCount, rowsInStep = 1200, 100
	w, rows, _ := newLayerWorld(t, rowCount, 4)
	w.options.FeedMemory = feedMemory
	w.options.Delta = delta
	for _, n := range w.nodes {
		w.stop(n)
		w.start(n)
	}
	next := 0
	train := func() {
		w.publish(rows[next:][:rowsInStep])
		next = (next + rowsInStep) % rowCount
	}
	w.expectServingThroughRestarts(train, "east-relay-0", "east-relay-1")
}

func (w *world) expectServingThroughRestarts(train func(), relays ...string) {
	w.run(3*bound, train)
	for _, name := range relays {
		relay := w.named(name)
		for _, p := range partition.All(partitions) {
			w.save(relay, p)
		}
		w.stop(relay)
		w.start(relay)
	}
	host, refused := w.named("east-host-0"), time.Duration(0)
	w.run(5*bound, train, func() {
		if host.serving.Ready(w.clock(host)) != nil {
			refused += step
		}
	})
	if refused > 0 {
		w.t.Errorf("%s refused for %v after its relays restarted", host.Name, refused)
	}
}

// newWorldOfLayers is newLayerWorld with several layers, all in one partition.
func newWorldOfLayers(t *testing.T, count, layerBytes int) (*world, []*history) {
	w, _, first := newLayerWorld(t, 0, layerBytes)
	layers := []*history{first}
	for id := uint64(1); len(layers) < count; id++ {
		if key := first.table.Key(id); partition.Of(key, partitions) == first.partition {
			layers = append(layers, &history{
				table: first.table, key: key, partition: first.partition,
				weights: slices.Clone(first.weights), states: []state{{}}, served: map[*node]row.Version{},
			})
		}
	}
	w.rows = append(w.rows, layers[1:]...)
	return w, layers
}

// Each layer is waiting. The sender has a hash of some, and another is under way.
func TestARelayIsNotVerifiedWhileAWaitingLayerFromItsDiskIsWrong(t *testing.T) {
	t.Parallel()
	const count = 3
	for wrong := range count {
		w, layers := newWorldOfLayers(t, count, 24_000)
		train := func() { w.publish(layers) }
		relay, layer := w.named("east-relay-0"), layers[wrong]
		w.stop(w.named("east-relay-1"))
		w.run(2*bound, train)
		w.unchecked = relay
		w.restartWithWrongValue(relay, layer)
		for deadline := w.now + 3*bound; relay.serving.Copy(partition.BaseModel.Copy(layer.partition)).Unverified(); w.run(step, train) {
			if w.now > deadline {
				w.fatalf("with layer %d wrong, the relay is never verified", wrong)
			}
		}
		w.read(relay, layer) // which fails on a value that was never published
	}
}

// restartWithWrongValue restarts a node from checkpoints whose checksums are good.
func (w *world) restartWithWrongValue(n *node, h *history) {
	var snapshot bytes.Buffer
	_, err := n.image(h.partition).Save(&snapshot)
	rows, loadErr := rowset.Load(&snapshot)
	if err = errors.Join(err, loadErr); err != nil {
		w.fatalf("%v", err)
	}
	defer rows.Close()
	table := rows.Table(h.table)
	slot, _ := table.Find(h.key)
	r := table.Row(slot)
	table.Set(slot, r.Version, append([]byte{^r.Value[0]}, r.Value[1:]...))
	w.stop(n)
	err = checkpoint.Write(n.disk, fileOf(h.partition), "", func(file io.Writer) error {
		_, err := rows.Save(file, new(sync.Mutex))
		return err
	})
	if err != nil {
		w.fatalf("%v", err)
	}
	w.start(n)
}
