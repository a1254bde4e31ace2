package demo

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

// The reader's arithmetic must agree with what the trainer really hands over, on whatever grid.
func TestStalenessRunsFromTheFirstMissedWrite(t *testing.T) {
	const steps, elapsed = 2100, 2101 * stepEvery // the hottest rows' stamps wrap round at step 2048
	grids := []client.Grid{{}, {Step: 0x1p-9, FinerShare: 0.5}, {Step: 0x1p-3}}
	model, held, published := newModel(), map[uint64][]byte{}, 0
	for step := 2000; step <= steps; step++ {
		batch := model.step(step, grids[step%len(grids)])
		published += len(batch.IDs)
		for i, id := range batch.IDs {
			if old, ok := held[id]; ok {
				if got, want := staleness(id, old, elapsed), elapsed-time.Duration(step)*stepEvery; got != want {
					t.Fatalf("row %d superseded at step %d: staleness %s, want %s", id, step, got, want)
				}
			}
			held[id] = batch.Values[i*rowBytes:][:rowBytes]
			if stale := staleness(id, held[id], time.Duration(step)*stepEvery); stale != 0 {
				t.Fatalf("row %d is %s stale as it is written", id, stale)
			}
		}
	}
	rate := float64(published*rowBytes*8) / (101 * stepEvery).Seconds()
	for _, region := range regions {
		if rate < 1.5*float64(region.budget) {
			t.Errorf("%.0f bit/s does not outrun the %s of %s", rate, region.budget, region.name)
		}
	}
}
