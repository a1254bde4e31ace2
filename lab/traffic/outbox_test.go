package traffic

import (
	"context"
	"testing"
	"testing/synctest"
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

// stuckClient answers no batch until the context ends. If it has room, it takes them meanwhile.
type stuckClient struct {
	hasRoom bool
	sizes   chan int
}

func (c stuckClient) PublishWeights(ctx context.Context, b Batch, rounded func(Rounded)) ([]uint64, error) {
	size := len(b.Changes)
	if c.hasRoom {
		exact := ExactClient{Tables: []workload.Table{{Name: b.Table, Format: "fp16"}}, Publisher: new(counter)}
		b.Changes = b.Changes[:min(size, 100)] // the judged rows come first
		_, _ = exact.PublishWeights(ctx, b, func(r Rounded) {
			r.Values = append(r.Values, make([][]byte, size-len(r.Values))...)
			rounded(r)
		})
	}
	c.sizes <- size
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestLargeStepsAreOneCallEachAndOutlastAMinutesStallOfOneNode(t *testing.T) {
	const stepRows = 23_000
	reference, err := workload.Load("reference")
	if err != nil {
		t.Fatal(err)
	}
	for hasRoom, want := range map[bool]int{true: 69, false: 23} {
		synctest.Test(t, func(t *testing.T) {
			traffic, err := New(Options{Workload: reference, Size: 256 * stepRows, Speed: 1, PublishEvery: time.Second, JudgeOneIn: 4096})
			if err != nil {
				t.Fatal(err)
			}
			client := stuckClient{hasRoom, make(chan int, mostCalls)}
			o := newOutboxInCrowd(traffic, client)
			ctx, cancel := context.WithCancel(t.Context())
			rows := traffic.existing(0, stepRows)
			for range 80 {
				o.handOver(func() []int { return rows }, 0)
				o.dispatch(ctx)
				synctest.Wait()
			}
			cancel()
			o.publishes.Wait()
			if calls, first := len(client.sizes), <-client.sizes; calls != want || first != stepRows || o.unrounded.Load() != 0 {
				t.Errorf("with room %v, %d calls were open and the first had %d rows; want %d of %d", hasRoom, calls, first, want, stepRows)
			}
		})
	}
}
