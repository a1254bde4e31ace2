package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// newLayerWorld has one region, whose two connections each carry 20,000 bytes a second, and no faults.
// Rows travel raw, at 42 bytes each, so that what they need can be worked out.
func newLayerWorld(t *testing.T, rowCount, layerBytes int) (w *world, rows []*history, layer *history) {
	w = newFullDirectWorld(t, 1)
	w.options.Policy, w.options.Delta, w.options.FeedMemory = priority.Priority, false, 1<<30
	w.rate, w.localRate = 20_000, math.Inf(1)
	for _, n := range w.nodes {
		w.stop(n)
		w.start(n)
	}
	add := func(table row.Table, id uint64, weights int) *history {
		key := table.Key(id)
		h := &history{
			table: table, key: key, partition: partition.Of(key, partitions),
			weights: make([]float32, weights), states: []state{{}}, served: map[*node]row.Version{},
		}
		w.rows = append(w.rows, h)
		return h
	}
	for id := range uint64(rowCount) {
		rows = append(rows, add(row.NewTable("many", row.FP16, 16), id, 16))
	}
	w.run(time.Second)
	return w, rows, add(row.NewTable("tower", row.FP32, 0), 0, layerBytes/4)
}

func (w *world) expectNoRefusalBesideALayer(length time.Duration, train func()) {
	w.t.Helper()
	host, refused := w.named("east-host-0"), time.Duration(0)
	var last error
	w.run(length, train, func() {
		if err := host.serving.Ready(w.clock(host)); err != nil {
			refused, last = refused+step, err
		}
	})
	if refused > 0 {
		w.t.Errorf("with no fault, and room on the link, %s refused for %v of %v: %v", host.Name, refused, length, last)
	}
}

// To stay within the bound, the embedding rows need two thirds of each connection, and one small dense layer a twentieth of one.
// So the link has room, however often the layer is published: only its newest value has to cross, once in each bound.
func TestADenseLayerThatIsPublishedOftenStarvesNoRowPastTheBound(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	const rowCount, rowsInStep = 3600, 360
	for name, layerEvery := range map[string]time.Duration{"at every step": step, "control": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, rows, layer := newLayerWorld(t, rowCount, 4000)
			next := 0
			train := func() {
				w.publish(rows[next : next+rowsInStep])
				next = (next + rowsInStep) % rowCount
				if w.now%layerEvery == 0 {
					w.publish([]*history{layer})
				}
			}
			w.run(3*bound, train)
			w.expectNoRefusalBesideALayer(5*bound, train)
		})
	}
}

// The other way round. A layer is published once, and needs two thirds of its connection to arrive within the bound.
// The rows are few, and need under a twentieth.
func TestAFewHotRowsStarveNoDenseLayerPastTheBound(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for name, rowsEvery := range map[string]time.Duration{"at every step": step, "control": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, rows, layer := newLayerWorld(t, 200, 80_000)
			train := func() {
				if w.now%rowsEvery == 0 {
					w.publish(rows)
				}
			}
			w.run(bound, train)
			w.publish([]*history{layer})
			w.expectNoRefusalBesideALayer(3*bound, train)
		})
	}
}
