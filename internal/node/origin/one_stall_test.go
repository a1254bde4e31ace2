package origin

import (
	"context"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/client"
)

// gatedAnswers is a stream whose messages wait while gate is locked.
type gatedAnswers struct {
	grpc.ClientStream
	gate *sync.RWMutex
}

func (s gatedAnswers) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	s.gate.RLock()
	defer s.gate.RUnlock()
	return err
}

// The parts that were in flight have all taken 7 s, which is as long as the others have left. But those will take a moment.
func TestOneStallFailsNoBatchThatHasTimeLeft(t *testing.T) {
	const stall = 7 * time.Second
	_, address := startOrigin(t)
	var gate sync.RWMutex
	gated := func(ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, d, c, method, options...)
		return gatedAnswers{stream, &gate}, err
	}
	publisher := openWriter(t, address, "trainer", grpc.WithChainStreamInterceptor(gated))
	if _, err := publisher.Publish(t.Context(), items(1, 1)); err != nil {
		t.Fatal(err)
	}
	gate.Lock()
	time.AfterFunc(stall, gate.Unlock)
	var receipts []*client.Receipt
	for range 50 {
		ctx, cancel := context.WithTimeout(t.Context(), 2*stall)
		defer cancel()
		receipt, err := publisher.Submit(ctx, items(1, 1))
		if err != nil {
			t.Fatal(err)
		}
		receipts = append(receipts, receipt)
	}
	for i, receipt := range receipts {
		if _, err := receipt.Wait(); err != nil {
			t.Errorf("batch %d: %v", i, err)
		}
	}
}
