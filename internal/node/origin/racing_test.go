package origin

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/leader"
)

// marked returns a batch that gives some rows a value of its own. Decimal digits make finite weights.
func marked(mark uint64, ids ...uint64) client.Batch {
	return client.Batch{Table: "items", IDs: ids, Values: bytes.Repeat(fmt.Appendf(nil, "%08d", mark), 32*len(ids))}
}

func readMark(t *testing.T, service freshetv1.PublishServiceClient, id uint64) (mark, version uint64) {
	read, err := service.Read(t.Context(), &freshetv1.ReadRequest{Table: "items", Ids: []uint64{id}})
	if err != nil || len(read.Values[0]) == 0 {
		t.Fatalf("row %d: %v, %v", id, read, err)
	}
	mark, _ = strconv.ParseUint(string(read.Values[0][:8]), 10, 64)
	return mark, read.Versions[0]
}

// delayingStream calls a function before each request with rows leaves.
type delayingStream struct {
	grpc.ClientStream
	delay func()
}

func (s delayingStream) SendMsg(message any) error {
	if request, ok := message.(*freshetv1.PublishToGroupRequest); ok && request.Rows != nil {
		s.delay()
	}
	return s.ClientStream.SendMsg(message)
}

func delayed(delay func()) grpc.DialOption {
	return grpc.WithChainStreamInterceptor(func(ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, d, c, method, options...)
		return delayingStream{stream, delay}, err
	})
}

// Another writer publishes the row while each copy is on its way. For all that the leader can see, the trainer was killed just before that.
func TestATrainerThatIsKilledInARaceLandsOverNoLaterRow(t *testing.T) {
	successor, address := startOrigin(t)
	var lastMark, lastVersion atomic.Uint64
	racer := openWriter(t, address, "racer", delayed(func() {
		versions, err := successor.Publish(t.Context(), marked(lastMark.Add(1), 1))
		if err != nil {
			t.Error(err)
			return
		}
		lastVersion.Store(versions[0])
	}))
	for range 3 {
		versions, err := racer.Publish(t.Context(), marked(0, 1))
		if err != nil {
			t.Fatal(err)
		}
		if mark, version := readMark(t, publishService(t, address), 1); mark != lastMark.Load() || version != versions[0]+1 || versions[0] <= lastVersion.Load() {
			t.Fatalf("the row has value %d at version %d, and the racer got %d; want the successor's %d of version %d, put back", mark, version, versions[0], lastMark.Load(), lastVersion.Load())
		}
	}
}

func TestAPlainPublishThatSaysWhenItWasSentLandsOverNoLaterRow(t *testing.T) {
	successor, address := startOrigin(t)
	service := publishService(t, address)
	request := firstRequest(t, service, marked(0, 1, 2))
	request.LifetimeMs = 60_000
	for mark := uint64(1); ; mark++ {
		if _, err := successor.Publish(t.Context(), marked(mark, 1)); err != nil {
			t.Fatal(err)
		}
		var trailer metadata.MD
		_, err := service.Publish(t.Context(), request, grpc.Trailer(&trailer))
		if got, _ := readMark(t, service, 1); got != mark {
			t.Fatalf("copy %d got %v, and has landed over the successor's row", mark, err)
		}
		if err == nil {
			break
		}
		if status.Code(err) != codes.Aborted || mark == 10 {
			t.Fatalf("copy %d got %v", mark, err)
		}
		if _, err := fmt.Sscan(trailer.Get(leader.ClockTrailer)[0], &request.Expires.Clock, &request.Expires.Milliseconds); err != nil {
			t.Fatal(err)
		}
		request.Expires.Milliseconds += request.LifetimeMs
	}
	if mark, _ := readMark(t, service, 2); mark != 0 {
		t.Errorf("its other row has value %d", mark)
	}
}

// Eight near writers and a far one share two rows. No write may be lost, and the far writer must get through.
func TestWritersThatShareRowsAreOrderedAsTheyWereAcknowledged(t *testing.T) {
	_, address := startOrigin(t)
	type write struct {
		mark, version, began, ended uint64
	}
	var mu sync.Mutex
	var writes [2][]write
	var ticks atomic.Uint64
	var counts [9]int
	var writers errgroup.Group
	for i := range counts {
		delay := func() {}
		if i == 0 {
			delay = func() { time.Sleep(50 * time.Millisecond) }
		}
		publisher := openWriter(t, address, fmt.Sprint("writer-", i), delayed(delay))
		writers.Go(func() error {
			for end := time.Now().Add(3 * time.Second); time.Now().Before(end); counts[i]++ {
				began := ticks.Add(1)
				versions, err := publisher.Publish(t.Context(), marked(began, 0, 1))
				if err != nil {
					return err
				}
				mu.Lock()
				for id := range writes {
					writes[id] = append(writes[id], write{began, versions[id], began, ticks.Add(1)})
				}
				mu.Unlock()
			}
			return nil
		})
	}
	if err := writers.Wait(); err != nil || counts[0] < 2 {
		t.Fatalf("the writers published %v batches: %v", counts, err)
	}
	t.Logf("the far writer and the near ones published %v batches", counts)
	for id, all := range writes {
		newest := all[0]
		for i, later := range all {
			for _, earlier := range all[:i] {
				if earlier.version == later.version || earlier.ended < later.began && earlier.version > later.version {
					t.Fatalf("row %d: %+v was acknowledged before %+v", id, earlier, later)
				}
			}
			if later.version > newest.version {
				newest = later
			}
		}
		// If the newest write was beaten, the row was put back with the value of a write that no other began after.
		mark, version := readMark(t, publishService(t, address), uint64(id))
		isLast := func(w write) bool {
			return w.mark == mark && w.ended > newest.began && !slices.ContainsFunc(all, func(later write) bool { return later.began > w.ended })
		}
		if version-newest.version > 1 || (mark == newest.mark) != (version == newest.version) || !slices.ContainsFunc(all, isLast) {
			t.Errorf("row %d has value %d at version %d, and its newest write is %+v", id, mark, version, newest)
		}
	}
}

// A near writer deletes a row without pause, while two far ones pipeline writes of it.
func TestPipelinedWritersGetPastDeletesOfTheirRowAndKeepTheirOrder(t *testing.T) {
	near, address := startOrigin(t)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var deleter, writers errgroup.Group
	var finished atomic.Bool
	for range 4 {
		deleter.Go(func() (err error) {
			for err == nil && !finished.Load() {
				_, err = near.Publish(ctx, client.Batch{Table: "items", Deletes: []uint64{1}})
			}
			return err
		})
	}
	for i := range 2 {
		far := openWriter(t, address, fmt.Sprint("far-", i), delayed(func() { time.Sleep(50 * time.Millisecond) }))
		writers.Go(func() error {
			var receipts []*client.Receipt
			for mark := range uint64(6) {
				receipt, err := far.Submit(ctx, marked(mark, 1))
				if err != nil {
					return err
				}
				receipts = append(receipts, receipt)
			}
			var last uint64
			for _, receipt := range receipts {
				versions, err := receipt.Wait()
				if err != nil || versions[0] <= last {
					return fmt.Errorf("after version %d it got %v and error %w", last, versions, err)
				}
				last = versions[0]
			}
			return nil
		})
	}
	if err := writers.Wait(); err != nil {
		t.Errorf("a far writer: %v", err)
	}
	finished.Store(true)
	if err := deleter.Wait(); err != nil {
		t.Errorf("the near writer: %v", err)
	}
}

// Hosts may have said "not found" at every version until the other writer's. So the racer's write cannot be acknowledged below that one.
func TestNoWriteIsAcknowledgedAtAVersionAtWhichItsRowWasNotFound(t *testing.T) {
	other, address := startOrigin(t)
	service := publishService(t, address)
	var copies atomic.Int64
	var notFoundAt, createdAt atomic.Uint64
	racer := openWriter(t, address, "racer", delayed(func() {
		var err error
		switch copies.Add(1) {
		case 1:
			_, err = other.Publish(t.Context(), client.Batch{Table: "items", Deletes: []uint64{1}})
		case 2:
			var read *freshetv1.ReadResponse
			if read, err = service.Read(t.Context(), &freshetv1.ReadRequest{Table: "items", Ids: []uint64{1}}); err == nil {
				notFoundAt.Store(read.Versions[0])
				var created []uint64
				if created, err = other.Publish(t.Context(), marked(1, 1)); err == nil {
					createdAt.Store(created[0])
				}
			}
		}
		if err != nil {
			t.Error(err)
		}
	}))
	versions, err := racer.Publish(t.Context(), marked(2, 1))
	if err != nil || copies.Load() < 2 {
		t.Fatalf("after %d copies: %v", copies.Load(), err)
	}
	if mark, version := readMark(t, service, 1); versions[0] <= createdAt.Load() || mark != 1 || version != versions[0]+1 {
		t.Errorf("the racer got version %d, the row was not found at %d, and now has value %d at %d", versions[0], notFoundAt.Load(), mark, version)
	}
}
