package origin

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// stuckNode is a stream that stops at the first rows of group 0, until released is closed.
type stuckNode struct {
	grpc.ClientStream
	released chan struct{}
}

func (s stuckNode) SendMsg(message any) error {
	if first, ok := message.(*freshetv1.PublishToGroupRequest); ok {
		hasRowsOfGroupZero := func(r *freshetv1.PublishToGroupRequest) bool { return r.Group == 0 && r.Rows != nil }
		if hasRowsOfGroupZero(first) || slices.ContainsFunc(first.More, hasRowsOfGroupZero) {
			select {
			case <-s.released:
			case <-s.Context().Done():
			}
		}
	}
	return s.ClientStream.SendMsg(message)
}

func openBesideStuckNode(t *testing.T, address string) (_ *client.Publisher, release func()) {
	released := make(chan struct{})
	stuck := func(ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, d, c, method, options...)
		return stuckNode{stream, released}, err
	}
	publisher, release := openWriter(t, address, "trainer", grpc.WithChainStreamInterceptor(stuck)), sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	return publisher, release
}

func TestAStuckNodeDelaysOnlyItsOwnRows(t *testing.T) {
	const batches, rows = 200, 60
	_, address := startOrigin(t)
	publisher, release := openBesideStuckNode(t, address)
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(time.Minute, cancel).Stop()
	var receipts []*client.Receipt
	for range batches {
		receipt, err := publisher.Submit(ctx, items(0, rows))
		if err != nil {
			t.Fatal(err)
		}
		receipts = append(receipts, receipt)
	}
	early := map[int]uint64{}
	for places, versions := range receipts[batches-1].Acknowledged() {
		for _, place := range places {
			early[place] = versions[place]
		}
		break
	}
	for place := range early {
		if groupOfItem(uint64(place)) == 0 {
			t.Fatalf("row %d was acknowledged, and has not been sent", place)
		}
	}
	if len(early) == 0 {
		t.Fatal("no row of the last batch got past the stuck node")
	}

	release()
	before := make([]uint64, rows)
	for i, receipt := range receipts {
		versions, err := receipt.Wait()
		if err != nil {
			t.Fatal(err)
		}
		for place, version := range versions {
			if version <= before[place] {
				t.Fatalf("batch %d gave row %d the version %d, after %d", i, place, version, before[place])
			}
		}
		before = versions
	}
	var yielded []int
	for places := range receipts[batches-1].Acknowledged() {
		yielded = append(yielded, places...)
	}
	if slices.Sort(yielded); len(yielded) != rows || len(slices.Compact(yielded)) != rows {
		t.Errorf("the receipt yielded %v", yielded)
	}
	for place, version := range early {
		if before[place] != version {
			t.Errorf("row %d was acknowledged under %d, and then under %d", place, version, before[place])
		}
	}
}

func TestTheRowsThatWaitForAStuckNodeAreBounded(t *testing.T) {
	_, address := startOrigin(t)
	publisher, release := openBesideStuckNode(t, address)
	b := client.Batch{Table: "items"}
	for id := uint64(0); len(b.IDs) < 1024; id++ {
		if groupOfItem(id) == 0 {
			b.IDs = append(b.IDs, id)
		}
	}
	b.Values = make([]byte, 256*len(b.IDs))
	// The window takes 32 such batches, and the allowance fewer than 256. The second round shows that cancelling frees it.
	for round := range 2 {
		ctx, cancel := context.WithCancel(t.Context())
		var queued atomic.Int32
		var submitter sync.WaitGroup
		submitter.Go(func() {
			for ctx.Err() == nil && queued.Load() < 400 {
				_, _ = publisher.Submit(ctx, b)
				queued.Add(1)
			}
		})
		for began := time.Now(); queued.Load() < 240 && time.Since(began) < time.Minute; {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(500 * time.Millisecond) // a busy machine can only make this less strict
		count := queued.Load()
		cancel()
		submitter.Wait()
		if count < 240 || count > 32+256 {
			t.Fatalf("in round %d it queued %d batches of 256 KiB", round, count)
		}
	}
	release()
	if _, err := publisher.Publish(t.Context(), b); err != nil {
		t.Error(err)
	}
}
