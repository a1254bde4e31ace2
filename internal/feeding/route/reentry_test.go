package route

import (
	"maps"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// The link between the two regions has room for half of what the egress carries, and a little more.
func TestARegionPastTheBoundReentersThroughANarrowLinkUnlessTheEgressHasRoom(t *testing.T) {
	for name, test := range map[string]struct {
		egress   float64
		age      time.Duration
		reenters bool
	}{
		"past the bound":      {10, time.Hour, true},
		"after a short cut":   {10, 12 * time.Minute, false},
		"under a wide egress": {20, time.Hour, false},
	} {
		w := newWorld(mesh(2, test.egress, func(from, _ int) float64 { return 6 + 4*float64(max(0, -from)) }))
		planned := w.carried(all)
		w.sever(origin, "r1")
		w.sever("r0", "r1")
		w.run()
		clear(w.cut)
		w.age["r1"] = test.age
		w.run()
		if twice := w.carried(all)[hop{origin, "r1"}]; twice == 0 != test.reenters {
			t.Errorf("%s, %d partitions leave the origin twice", name, twice)
		}
		first := 0
		for p, importers := range w.copies {
			if w.Choose("r0", partition.ID(p), w.view(importers, w.topology.Regions[0])).StandsInFor == "r1" {
				first++
			}
		}
		if want := planned[hop{"r1", "r0"}]; test.reenters && first != want {
			t.Errorf("%s, the stand-in sends %d partitions first, want %d", name, first, want)
		}
		clear(w.age)
		if w.run(); !maps.Equal(w.carried(all), planned) {
			t.Errorf("%s: afterwards the links carry %v", name, w.carried(all))
		}
	}
}
