package flood

import (
	"context"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/client"
)

// TestChecksFindALostBatch plays three rounds into a map, which drops one acknowledged batch or none.
func TestChecksFindALostBatch(t *testing.T) {
	const batches = 3 * 64 / 16
	for _, lost := range []int{-1, batches - 3} {
		r, err := newRows(&Flood{Table: "t", Number: 7, Rows: 64, Batch: 16}, []client.Table{{Name: "t", Format: client.FP16, Dimension: 4}})
		if err != nil {
			t.Fatal(err)
		}
		held := map[uint64]client.PublishedRow{}
		for number := range batches {
			var b client.Batch
			r.fill(&b, number)
			version := uint64(10 + number)
			for i, id := range b.IDs {
				if number != lost {
					held[id] = client.PublishedRow{Version: version, Value: b.Values[8*i:][:8]}
				}
			}
			if err := r.acknowledge(number, slices.Repeat([]uint64{version}, len(b.IDs))); err != nil {
				t.Fatal(err)
			}
		}
		err = r.check(t.Context(), func(_ context.Context, _ string, ids []uint64) (rows []client.PublishedRow, _ error) {
			for _, id := range ids {
				rows = append(rows, held[id])
			}
			return rows, nil
		})
		if (err != nil) != (lost >= 0) {
			t.Errorf("with batch %d lost, got %v", lost, err)
		}
		if r.acknowledge(batches, slices.Repeat([]uint64{1}, 16)) == nil {
			t.Error("a version that went backward was accepted")
		}
	}
}
