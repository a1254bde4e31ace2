package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// This is the short twin of BenchmarkIntakeBurst. It times nothing. It checks for what
// makes a burst outlast itself: evictions, and requests that are sent again and again.
func TestTrainersOpenTogetherAndGetABurstThroughWithANodeDead(t *testing.T) {
	const trainers, batches, rows, groups = 32, 8, 60, 3
	c := start(t, smallest())
	c.Origins[0].Kill()
	c.publisher("first") // which waits until every group has a leader again

	batchOf := func(trainer, step int) client.Batch {
		batch := client.Batch{Table: "users"}
		for row := range rows {
			batch.IDs = append(batch.IDs, uint64(trainer*rows+row))
			batch.Values = client.Encode(batch.Values, client.FP32, []float32{float32(trainer), float32(row), float32(step), 1})
		}
		return batch
	}
	var sent atomic.Int64
	var running errgroup.Group
	for trainer := range trainers {
		running.Go(func() error {
			publisher, err := client.NewPublisher(c.ctx, local.Addresses(c.Origins), fmt.Sprint("rank-", trainer), c.As(trust.Trainer), countingParts(&sent))
			if err != nil {
				return err
			}
			defer publisher.Close()
			var waiting errgroup.Group
			for step := range batches {
				receipt, err := publisher.Submit(c.ctx, batchOf(trainer, step))
				if err != nil {
					return err
				}
				waiting.Go(func() error { _, err := receipt.Wait(); return err })
			}
			return waiting.Wait()
		})
	}
	c.must(running.Wait())

	// An election has each part sent twice more: once to learn the new leader's clock.
	if parts := int64(trainers * batches * groups); sent.Load() == 0 || sent.Load() > 8*parts {
		t.Errorf("%d parts were sent %d times", parts, sent.Load())
	}
	for _, node := range c.Origins[1:] {
		metrics, err := c.fetch(node, "/metrics")
		c.must(err)
		if strings.Contains(metrics, "\nfreshet_evictions_total{") {
			t.Errorf("%s has evicted calls or connections", node.Name)
		}
	}
	origin, err := client.DialOrigin(c.ctx, local.Addresses(c.Origins), c.As(trust.Trainer))
	c.must(err)
	defer origin.Close()
	for trainer := range trainers {
		last := batchOf(trainer, batches-1)
		published, err := origin.Read(c.ctx, "users", last.IDs)
		c.must(err)
		var values []byte
		for _, row := range published {
			values = append(values, row.Value...)
		}
		if !slices.Equal(values, last.Values) {
			t.Errorf("the origin does not have the last batch of trainer %d", trainer)
		}
	}
	c.awaitStatus(fmt.Sprint(trainers, " writers in all"))
}

// countingParts counts the requests with rows that a publisher sends.
func countingParts(sent *atomic.Int64) grpc.DialOption {
	return grpc.WithChainStreamInterceptor(func(
		ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, d, c, method, options...)
		return partCounter{stream, sent}, err
	})
}

type partCounter struct {
	grpc.ClientStream
	sent *atomic.Int64
}

func (p partCounter) SendMsg(message any) error {
	if request, _ := message.(*freshetv1.PublishToGroupRequest); request.GetRows() != nil {
		p.sent.Add(int64(1 + len(request.More)))
	}
	return p.ClientStream.SendMsg(message)
}
