package origin

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

const configuration = `cluster: test
tables: [{name: items, format: fp16, dimension: 128}]
origin:
  site: training
  nodes: [{name: o0, address: %q}, {name: o1, address: %q}, {name: o2, address: %q}]
regions: [{name: away, relays: [{name: r0, address: %q}, {name: r1, address: %q}]}]
links: [{from: training, to: away, budget: 1Gbps}]
`

// startOrigin runs three nodes in this process, with no region, and requires that they stop cleanly.
func startOrigin(t testing.TB) (_ *client.Publisher, address string) {
	return startWatchedOrigin(t, nil)
}

func startWatchedOrigin(t testing.TB, opened func(*origin)) (_ *client.Publisher, address string) {
	return startConfiguredOrigin(t, configuration, opened)
}

func startConfiguredOrigin(t testing.TB, configuration string, opened func(*origin)) (_ *client.Publisher, address string) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	var addresses []any
	for range 5 {
		address, err := local.FreeAddress()
		must(err)
		addresses = append(addresses, address)
	}
	folder := t.TempDir()
	path := filepath.Join(folder, "freshet.yaml")
	must(os.WriteFile(path, fmt.Appendf(nil, configuration, addresses...), 0o600))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, name := range []string{"o0", "o1", "o2"} {
		running.Go(func() {
			options := Options{ConfigPath: path, Name: name, Data: filepath.Join(folder, name), Log: slog.New(slog.DiscardHandler), opened: opened}
			if err := Run(t.Context(), options); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := client.Init(ctx, []string{addresses[0].(string)}, client.InitOptions{AbandonRegions: true})
	must(err)
	publisher, err := client.NewPublisher(ctx, []string{addresses[0].(string)}, "trainer")
	must(err)
	t.Cleanup(func() { publisher.Close() })
	return publisher, addresses[0].(string)
}

// items returns a batch of consecutive ids.
func items(first, count int) client.Batch {
	b := client.Batch{Table: "items", Values: make([]byte, 256*count)}
	for i := range count {
		b.IDs = append(b.IDs, uint64(first+i))
	}
	return b
}

func TestOneAddressFindsAllLeadersAndNodesStopCleanlyUnderLoad(t *testing.T) {
	publisher, _ := startOrigin(t)
	if _, err := publisher.Publish(t.Context(), items(0, 1000)); err != nil {
		t.Fatal(err)
	}
	for range 20 {
		if _, err := publisher.Submit(context.Background(), items(0, 1000)); err != nil {
			t.Fatal(err)
		}
	}
}

// BenchmarkPublish reports the CPU time of three nodes and the client together, without feeds.
func BenchmarkPublish(b *testing.B) {
	const model, rows = 1 << 20, 8192
	publisher, _ := startOrigin(b)
	receipts := make(chan *client.Receipt, 8)
	batch := items(0, rows)
	publish := func(first int) {
		for i := range batch.IDs {
			batch.IDs[i] = uint64(first + i)
		}
		receipt, err := publisher.Submit(b.Context(), batch)
		if receipts <- receipt; err == nil && len(receipts) == cap(receipts) {
			_, err = (<-receipts).Wait()
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	for first := 0; first < model; first += rows {
		publish(first)
	}
	before := cpuTime()
	for b.Loop() {
		publish(rand.IntN(model - rows))
	}
	b.ReportMetric((cpuTime()-before).Seconds()*1e6/float64(b.N*rows), "cpu-µs/row")
	b.ReportMetric(float64(b.N*rows)/b.Elapsed().Seconds(), "rows/s")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
