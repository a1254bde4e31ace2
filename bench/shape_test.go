package bench

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

var (
	origins = flag.Int("origins", 24, "the origin nodes of BenchmarkFullShape")
	groups  = flag.Int("groups", 96, "its Raft groups")
	shards  = flag.Int("shards", 24, "the shards in each of its regions")
	hosts   = flag.Int("hosts", 1, "the plain hosts of each shard")
	idleFor = flag.Duration("idle", 15*time.Second, "how long it is left idle, and then published to")
	useTLS  = flag.Bool("tls", true, "whether it runs under TLS")
)

// BenchmarkFullShape starts as many processes as docs/sizing.md prescribes, but for having one plain host in each shard, with a tiny model.
// It measures what the shape alone costs: the time to found it, its CPU when idle, and a publish that touches every group.
func BenchmarkFullShape(b *testing.B) {
	c := startFullShape(b)
	c.measureIdle()
	ctx, cancel := context.WithTimeout(b.Context(), time.Minute+*idleFor)
	defer cancel()
	c.measurePublishes(ctx)
}

// startFullShape reports how long it takes until every node is ready.
func startFullShape(b *testing.B) *cluster {
	c := &cluster{b: b}
	c.regions = []string{"europe", "asia", "america", "oceania"}[:*regions]
	binary, began := freshet(b), time.Now()
	var err error
	c.Cluster, err = local.Start(local.Plan{
		Binary: binary, Folder: b.TempDir(), Origins: *origins, Regions: c.regions, Shards: *shards, Copies: *hosts, Budget: 10e9, TLS: *useTLS,
		Settings: fmt.Sprintf("cluster: bench\ngroups: %d\npartitions: %d\ntables: [{name: items, format: fp32, dimension: 1}]", *groups, 2**groups),
	})
	must(b, err)
	b.Cleanup(c.Stop)
	ctx, cancel := context.WithTimeout(b.Context(), 2*time.Minute)
	defer cancel()
	must(b, c.AwaitReady(ctx))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(time.Since(began).Seconds(), "ready-s")
	b.Logf("%d processes are ready after %v", len(c.Processes()), time.Since(began))
	return c
}

func (c *cluster) measureIdle() {
	time.Sleep(5 * time.Second) // the last sessions are still opening
	roles := map[string][]*local.Process{"origin": c.Origins, "relay": c.allRelays(), "host": c.Hosts, "idle": c.Processes()}
	before, began := map[string]usage{}, time.Now()
	for role, processes := range roles {
		before[role] = c.usage(processes)
	}
	time.Sleep(*idleFor)
	for role, processes := range roles {
		c.b.ReportMetric((c.usage(processes).cpuSeconds-before[role].cpuSeconds)/time.Since(began).Seconds(), role+"-cores")
	}
}

// measurePublishes ends by looking up the last publish in every region.
func (c *cluster) measurePublishes(ctx context.Context) {
	const rows, pause = 1000, 20 * time.Millisecond
	publisher, err := client.NewPublisher(ctx, local.Addresses(c.Origins), "bench", c.As(trust.Trainer))
	must(c.b, err)
	defer publisher.Close()
	var latencies []time.Duration
	ids, weights := make([]uint64, rows), make([]float32, rows)
	for end := time.Now().Add(*idleFor); time.Now().Before(end); {
		for i := range ids {
			ids[i], weights[i] = rand.Uint64(), rand.Float32()
		}
		began := time.Now()
		_, err := publisher.Publish(ctx, client.Batch{Table: "items", IDs: ids, Values: client.Encode(nil, client.FP32, weights)})
		must(c.b, err)
		latencies = append(latencies, time.Since(began))
		time.Sleep(pause)
	}
	slices.Sort(latencies)
	c.b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "publish-p50-ms")
	c.b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "publish-p99-ms")
	for _, region := range c.regions {
		reader, err := client.NewReader(ctx, local.Addresses(c.Relays[region]), c.As(trust.Reader))
		must(c.b, err)
		defer reader.Close()
		must(c.b, c.Await(ctx, func() error {
			found, err := reader.Lookup(ctx, "items", ids)
			if err == nil && !slices.Equal(found.Values, client.Encode(nil, client.FP32, weights)) {
				return fmt.Errorf("%s does not serve the last publish", region)
			}
			return err
		}))
	}
}
