package simulation

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Two layers of two partitions keep changing, and share a connection on which each takes under a quarter of the bound.
// Sent one after the other, neither would be older than three quarters of the bound. Sent side by side, both arrive late.
func TestTwoLayersThatFitTheirConnectionMeetTheBound(t *testing.T) {
	w, _, _ := newLayerWorld(t, 0, 400)
	w.stop(w.named("east-relay-1"))
	w.run(2 * bound)

	var layers []*history
	table, weights := row.NewTable("tower", row.FP32, 0), int(0.24*w.rate*bound.Seconds()/4)
	for id := uint64(1); len(layers) < partitions; id++ {
		if key := table.Key(id); partition.Of(key, partitions) == partition.ID(len(layers)) {
			layers = append(layers, &history{
				table: table, key: key, partition: partition.Of(key, partitions),
				weights: make([]float32, weights), states: []state{{}}, served: map[*node]row.Version{},
			})
		}
	}
	w.rows = append(w.rows, layers...)
	w.expectNoRefusalBesideALayer(8*bound, func() {
		if w.now%(480*time.Millisecond) == 0 {
			w.publish(layers)
		}
	})
}
