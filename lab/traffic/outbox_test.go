package traffic

import (
	"context"
	"testing"
	"time"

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

// stuckClient takes batches, and answers none until the context ends.
type stuckClient struct{ sizes chan int }

func (c stuckClient) PublishWeights(ctx context.Context, b Batch, _ func(Rounded)) ([]uint64, error) {
	c.sizes <- len(b.Changes)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestALargeStepIsOneCallAndFewOfThemAreInFlight(t *testing.T) {
	const stepRows = 23_000
	reference, err := workload.Load("reference")
	if err != nil {
		t.Fatal(err)
	}
	traffic, err := New(Options{Workload: reference, Size: 256 * stepRows, Speed: 1, PublishEvery: time.Second, JudgeOneIn: 4096})
	if err != nil {
		t.Fatal(err)
	}
	client := stuckClient{make(chan int, mostCalls)}
	o := newOutboxInCrowd(traffic, client)
	ctx, cancel := context.WithCancel(t.Context())
	for range mostCalls {
		o.handOver(func() []int { return traffic.existing(0, stepRows) }, 0)
		o.dispatch(ctx)
	}
	cancel()
	o.publishes.Wait()
	if calls, want := len(client.sizes), mostBytes/(stepRows*4*128)+1; calls != want {
		t.Errorf("%d steps were in flight; want %d", calls, want)
	}
	if rows := <-client.sizes; rows < stepRows-100 { // a judged row is in one call at a time
		t.Errorf("a call had %d of a step's %d rows", rows, stepRows)
	}
}
