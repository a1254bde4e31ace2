package replica_test

import (
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// The layer takes 12 seconds to cross. Its source looks slow meanwhile, so every 5 seconds the route would try another for a while.
func TestALayerArrivesThoughTheRouteKeepsChanging(t *testing.T) {
	const bytes = 48 * 64 << 10 // a frame carries 64 KiB, and there are four in a second
	p := newPair(t)
	p.route = func(partition.ID, route.View) route.Choice {
		if int(p.now.Seconds())/5%2 == 1 {
			return route.Choice{Site: "west"}
		}
		return route.Choice{Site: "home"}
	}
	p.origin.Copy(partition.BaseModel.Copy(0)).Commit(p.now, 1, []exporter.Write{{Table: layers, Key: 3, Value: make([]byte, bytes)}})
	p.runConfirmed(t, 60)
	p.relay.Copy(partition.BaseModel.Copy(0)).Read(layers, 3, func(r row.Row) {
		if len(r.Value) != bytes {
			t.Errorf("after a minute the relay has %d bytes of the layer", len(r.Value))
		}
	})
}
