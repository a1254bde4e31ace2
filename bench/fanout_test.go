package bench

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

var fanOutShards = flag.Int("fanout-shards", 24, "for BenchmarkFanOut: how many shards there are, each of two hosts")

const fanOutTables, fanOutIDs = 26, 512

// BenchmarkFanOut times requests of 26 × 512 ids under TLS, one at a time, and the CPU that they take in the client.
// Then it stops one host after another, and reports the slowest request of each stall. Every row is checked.
func BenchmarkFanOut(b *testing.B) {
	r := startFanOut(b)
	names, servers := []string{"LookupMany", "recycling"}, []lookUp{r.lookUp, r.lookUpRecycling}
	names, servers = append(names, "LookupInto"), append(servers, r.lookUpInto())
	took, cpu := make([][]float64, len(servers)), make([]time.Duration, len(servers))
	for range *turns {
		for s, server := range servers {
			metered := func(ctx context.Context, queries []client.Query) (func(t, i int) []byte, error) {
				defer func(before time.Duration) { cpu[s] += ownCPU(b) - before }(ownCPU(b))
				return server(ctx, queries)
			}
			took[s] = append(took[s], timeRequests(b, metered, turnLength)...)
		}
	}
	for s, each := range took {
		slices.Sort(each)
		fmt.Printf("%s: p50 %.2f, p99 %.2f, CPU %.2f ms of %d\n", names[s], each[len(each)/2], each[len(each)*99/100],
			1000*cpu[s].Seconds()/float64(len(each)), len(each))
	}
	var slowest []float64
	for _, host := range r.Hosts[:min(6, len(r.Hosts))] {
		must(b, host.Signal(syscall.SIGSTOP))
		slowest = append(slowest, slices.Max(timeRequests(b, servers[len(servers)-1], time.Second)))
		must(b, host.Signal(syscall.SIGCONT))
		timeRequests(b, r.lookUpRecycling, 1500*time.Millisecond)
	}
	fmt.Printf("slowest request of each stall: %.1f ms\n", slowest)
	b.ReportMetric(0, "ns/op")
}

func timeRequests(b *testing.B, server lookUp, length time.Duration) (milliseconds []float64) {
	for end := time.Now().Add(length); time.Now().Before(end); {
		milliseconds = append(milliseconds, timeRequest(b, server, drawQueries(fanOutTables, fanOutIDs)))
	}
	return milliseconds
}

func ownCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (r *ranking) lookUpInto() lookUp {
	const rows = fanOutTables * fanOutIDs
	into := client.Buffers{Values: make([]byte, rows*rankingRowBytes), Versions: make([]uint64, rows), Found: make([]bool, rows)}
	valueOf := func(t, i int) []byte { return into.Values[(t*fanOutIDs+i)*rankingRowBytes:][:rankingRowBytes] }
	return func(ctx context.Context, queries []client.Query) (func(t, i int) []byte, error) {
		return valueOf, r.reader.LookupInto(ctx, queries, into)
	}
}

func startFanOut(b *testing.B) *ranking {
	settings := "cluster: bench\ntables:\n"
	for t := range fanOutTables {
		settings += fmt.Sprintf("  - {name: t%d, format: fp16, dimension: %d}\n", t, rankingRowBytes/2)
	}
	cluster, err := local.Start(local.Plan{
		Binary: freshet(b), Folder: b.TempDir(), Origins: 3, Regions: []string{"europe"}, Shards: *fanOutShards, Copies: 2,
		Dedicated: true, Budget: unlimited, TLS: true, Settings: settings,
	})
	must(b, err)
	b.Cleanup(cluster.Stop)
	r := &ranking{Cluster: cluster}
	r.publisher, err = client.NewPublisher(b.Context(), local.Addresses(r.Origins), "bench", r.As(trust.Trainer))
	must(b, err)
	b.Cleanup(func() { r.publisher.Close() })
	must(b, r.AwaitReady(b.Context()))
	for number := range rankingTables * rankingRows / rankingBatch {
		if number%rankingTables < fanOutTables {
			must(b, r.write(b.Context(), number))
		}
	}
	r.reader, err = client.NewReader(b.Context(), local.Addresses(r.Relays["europe"]), r.As(trust.Reader))
	must(b, err)
	b.Cleanup(func() { r.reader.Close() })
	for range 10 { // so that both hosts of each shard are seen
		for t := range fanOutTables {
			must(b, r.Await(b.Context(), func() error { return r.hasTable(b.Context(), t) }))
		}
	}
	timeRequests(b, r.lookUp, 6*time.Second) // until the reader has heard that all are ready
	return r
}
