package traffic

import (
	"context"
	"testing"

	"github.com/larkfeed/freshet/lab/workload"
)

// counter acknowledges every row, and counts the calls.
type counter struct{ calls int }

func (c *counter) Publish(_ context.Context, _ string, writes []Write) ([]uint64, error) {
	c.calls++
	versions := make([]uint64, len(writes))
	for i := range versions {
		versions[i] = 1
	}
	return versions, nil
}

func TestABacklogOfManyTablesLeavesInFullBatches(t *testing.T) {
	mixed, err := workload.Load("mixed")
	if err != nil {
		t.Fatal(err)
	}
	traffic, err := New(Options{Workload: mixed, Size: 1e6, Speed: 1})
	if err != nil {
		t.Fatal(err)
	}
	var origin counter
	o := newOutbox(traffic, ExactClient{Publisher: &origin, Tables: mixed.Tables})
	for row := range traffic.model.Rows() {
		o.handOver(func() []int { return []int{row} }, 0)
	}
	o.calls = mostCalls - 1 // as after a stall: one call ends, and one may start
	o.dispatch(t.Context())
	o.publishes.Wait()
	const secondLayer = 1 // each layer of the dense table is a call of its own
	if o.oldestQueue() != nil || origin.calls > len(mixed.Tables)+secondLayer {
		t.Errorf("%d calls left %v waiting; want a call for each of %d tables", origin.calls, o.oldestQueue(), len(mixed.Tables))
	}
}
