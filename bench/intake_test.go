package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

var (
	originNodes = flag.Int("intake-origins", 3, "origin nodes, in the benchmarks of intake")
	raftGroups  = flag.Int("intake-groups", 48, "Raft groups, in the benchmarks of intake")
	calmRate    = flag.Float64("calm", 50_000, "rows a second before and after BenchmarkIntakeBurst's burst")
)

const intakeRowBytes = 256

// crowd is an origin whose relays are down, and many trainers.
type crowd struct {
	*cluster
	publishers   []*client.Publisher
	acknowledged atomic.Int64
}

func startCrowd(b *testing.B) *crowd {
	started, err := local.Start(local.Plan{
		Binary: freshet(b), Folder: b.TempDir(), Origins: *originNodes, Regions: []string{"europe"}, Shards: 1, Budget: unlimited,
		Settings: fmt.Sprintf("cluster: bench\ngroups: %d\npartitions: %d\ntables: [{name: items, format: fp16, dimension: 128, precision: exact}]\n",
			*raftGroups, 2**raftGroups),
	})
	must(b, err)
	b.Cleanup(started.Stop)
	must(b, started.AwaitReady(b.Context()))
	for _, relay := range started.Relays["europe"] {
		relay.Kill()
	}
	b.ReportMetric(0, "ns/op")
	return &crowd{cluster: &cluster{Cluster: started, b: b}}
}

// open opens all the trainers at once.
func (c *crowd) open(trainers int) {
	ctx, cancel := context.WithTimeout(c.b.Context(), time.Minute)
	defer cancel()
	c.publishers = make([]*client.Publisher, trainers)
	var tasks errgroup.Group
	for i := range trainers {
		tasks.Go(func() (err error) {
			c.publishers[i], err = client.NewPublisher(ctx, local.Addresses(c.Origins), fmt.Sprint("trainer-", i))
			if err == nil {
				c.b.Cleanup(func() { c.publishers[i].Close() })
			}
			return err
		})
	}
	must(c.b, tasks.Wait())
}

// train offers rows at a rate, and returns the rate that was acknowledged in that span. A trainer
// that falls behind skips steps. Some then read back rows of their last batch.
func (c *crowd) train(batchRows int, offered float64, span time.Duration) (rate float64) {
	period := time.Duration(float64(batchRows*len(c.publishers)) / offered * float64(time.Second))
	end := time.Now().Add(span)
	before := c.acknowledged.Load()
	var tasks errgroup.Group
	for i, publisher := range c.publishers {
		tasks.Go(func() error {
			batch := client.Batch{Table: "items", Values: make([]byte, batchRows*intakeRowBytes)}
			for row := range batchRows {
				batch.IDs = append(batch.IDs, uint64(i*batchRows+row))
			}
			published := false
			for next := time.Now().Add(rand.N(period)); next.Before(end) && time.Now().Before(end); {
				time.Sleep(time.Until(next))
				next = time.Now().Add(period)
				for at := 0; at < len(batch.Values); at += 8 {
					binary.LittleEndian.PutUint64(batch.Values[at:], rand.Uint64()&0xbfff_bfff_bfff_bfff) // finite weights
				}
				if _, err := publisher.Publish(c.b.Context(), batch); err != nil {
					return err
				}
				c.acknowledged.Add(int64(batchRows))
				published = true
			}
			if !published || i%32 != 0 {
				return nil
			}
			return c.readBack(batch)
		})
	}
	time.Sleep(time.Until(end))
	rate = float64(c.acknowledged.Load()-before) / span.Seconds()
	must(c.b, tasks.Wait())
	return rate
}

func (c *crowd) readBack(batch client.Batch) error {
	origin, err := client.DialOrigin(c.b.Context(), local.Addresses(c.Origins))
	if err != nil {
		return err
	}
	defer origin.Close()
	rows, err := origin.Read(c.b.Context(), batch.Table, batch.IDs[:1000])
	for i, row := range rows {
		if !bytes.Equal(row.Value, batch.Values[i*intakeRowBytes:][:intakeRowBytes]) {
			return fmt.Errorf("the origin does not have the last value of id %d", batch.IDs[i])
		}
	}
	return err
}

// BenchmarkIntakeCost writes the same 256,000 rows again and again, flat out, in large batches and in small ones.
func BenchmarkIntakeCost(b *testing.B) {
	for _, trainers := range []int{4, 256} {
		batchRows := 256_000 / trainers
		b.Run(fmt.Sprintf("%dx%d", trainers, batchRows), func(b *testing.B) {
			c := startCrowd(b)
			c.open(trainers)
			before := c.usage(c.Origins).cpuSeconds
			b.ReportMetric(c.train(batchRows, 1e8, 8*time.Second), "rows/s")
			b.ReportMetric((c.usage(c.Origins).cpuSeconds-before)*1e6/float64(c.acknowledged.Load()), "origin-µs/row")
		})
	}
}

// BenchmarkIntakeBurst kills a node, and then has 384 trainers offer eight times their load.
func BenchmarkIntakeBurst(b *testing.B) {
	c := startCrowd(b)
	c.open(384)
	c.Origins[0].Kill()
	b.ReportMetric(c.train(1000, *calmRate, 8*time.Second), "before-rows/s")
	b.ReportMetric(c.train(1000, 8**calmRate, 10*time.Second), "burst-rows/s")
	b.ReportMetric(c.usage(c.Origins[1:]).resident/1e6, "origin-MB")
	b.ReportMetric(c.train(1000, *calmRate, 8*time.Second), "after-rows/s")
}
