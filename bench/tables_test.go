package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

var restartRows = flag.Int("restart-rows", 3_000_000, "how many rows the relay of BenchmarkRelayRestart holds")

// BenchmarkTables holds the same million rows in one table and in a thousand. It reports the origin's
// cores when idle and at 10,000 rows a second, a member's memory, and the time in which a relay restarts.
func BenchmarkTables(b *testing.B) {
	const rows, partitions, span = 1_000_000, 96, 10 * time.Second
	for _, tables := range []int{1, 1000} {
		b.Run(fmt.Sprint(tables), func(b *testing.B) {
			m := loadTables(b, tables, rows, partitions)
			m.train(span)
			originCores := func(during func()) float64 {
				began, before := time.Now(), m.usage(m.Origins).cpuSeconds
				during()
				return (m.usage(m.Origins).cpuSeconds - before) / time.Since(began).Seconds()
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(originCores(func() { m.train(span) }), "origin-cores")
			b.ReportMetric(originCores(func() { time.Sleep(span / 2) }), "idle-origin-cores")
			b.ReportMetric(m.usage(m.Origins).resident/1e6, "origin-MB")
			m.restartRelay()
		})
	}
}

// BenchmarkRelayRestart kills a relay on an open link, and reports how long it takes from its start to its first answer.
func BenchmarkRelayRestart(b *testing.B) {
	m := loadTables(b, 1, *restartRows, 24)
	b.ReportMetric(0, "ns/op")
	m.restartRelay()
}

// tableModel is a cluster of one region, whose two relays serve tables of equal size.
type tableModel struct {
	*cluster
	// writes counts how often each row of each table has been published.
	writes [][]uint32
	random *rand.Rand
}

const tableRowBytes = 256

func tableName(table int) string { return fmt.Sprint("table_", table) }

func loadTables(b *testing.B, tables, rows, partitions int) *tableModel {
	var settings strings.Builder
	fmt.Fprintf(&settings, "cluster: bench\npartitions: %d\ntables:\n", partitions)
	m := &tableModel{cluster: &cluster{b: b, plan: plan{regions: []string{"europe"}}}, random: rand.New(rand.NewPCG(1, 1))}
	for table := range tables {
		fmt.Fprintf(&settings, "  - {name: %s, format: fp16, dimension: %d}\n", tableName(table), tableRowBytes/2)
		m.writes = append(m.writes, make([]uint32, rows/tables))
	}
	var err error
	m.Cluster, err = local.Start(local.Plan{
		Binary: freshet(b), Folder: b.TempDir(), Origins: 3, Regions: m.regions, Shards: 1,
		Budget: unlimited, TLS: true, NoInit: true, Settings: settings.String(),
	})
	must(b, err)
	b.Cleanup(m.Stop)
	m.begin()
	m.publisher, err = client.NewPublisher(b.Context(), local.Addresses(m.Origins), "bench", m.As(trust.Trainer))
	must(b, err)
	b.Cleanup(func() { m.publisher.Close() })
	must(b, m.AwaitReady(b.Context()))
	m.publishOneIn(1)
	return m
}

// publishOneIn publishes a part of every table, and waits for the relays to have it.
func (m *tableModel) publishOneIn(parts int) {
	var publishes errgroup.Group
	publishes.SetLimit(8)
	m.eachBatch(func(table int, ids []uint64) { m.publish(&publishes, table, ids[:len(ids)/parts]) })
	must(m.b, publishes.Wait())
	for _, relay := range m.allRelays() {
		m.awaitModel(relay)
	}
}

// eachBatch goes through all the rows.
func (m *tableModel) eachBatch(visit func(table int, ids []uint64)) {
	const batchRows = 10_000
	for table, writes := range m.writes {
		for first := 0; first < len(writes); first += batchRows {
			var ids []uint64
			for id := first; id < min(first+batchRows, len(writes)); id++ {
				ids = append(ids, uint64(id))
			}
			visit(table, ids)
		}
	}
}

// appendValue appends a row's present value: random weights between -2 and 2.
func (m *tableModel) appendValue(values []byte, table int, id uint64) []byte {
	var random rand.PCG
	random.Seed(id, uint64(table)<<32|uint64(m.writes[table][id]))
	for range tableRowBytes / 8 {
		values = binary.LittleEndian.AppendUint64(values, random.Uint64()&0x9fff9fff9fff9fff|0x2000200020002000)
	}
	return values
}

func (m *tableModel) publish(publishes *errgroup.Group, table int, ids []uint64) {
	batch := client.Batch{Table: tableName(table), IDs: ids}
	for _, id := range ids {
		m.writes[table][id]++
		batch.Values = m.appendValue(batch.Values, table, id)
	}
	receipt, err := m.publisher.Submit(m.b.Context(), batch)
	must(m.b, err)
	publishes.Go(func() error { _, err := receipt.Wait(); return err })
}

// train publishes 20 batches of 500 rows a second. Each is of one table, and the first tables get most.
func (m *tableModel) train(span time.Duration) {
	const batchRows, every = 500, 50 * time.Millisecond
	var publishes errgroup.Group
	for began, due := time.Now(), time.Duration(0); due < span; due += every {
		time.Sleep(time.Until(began.Add(due)))
		table := m.random.IntN(1 + m.random.IntN(len(m.writes)))
		first := m.random.IntN(len(m.writes[table]) - batchRows)
		ids := make([]uint64, batchRows)
		for i := range ids {
			ids[i] = uint64(first + i)
		}
		m.publish(&publishes, table, ids)
	}
	must(m.b, publishes.Wait())
}

// restartRelay kills a relay three times, and each time lets it miss a second of publishes. It reports the slowest start and the mean.
func (m *tableModel) restartRelay() {
	const starts = 3
	relay := m.allRelays()[0]
	// On average a relay has a checkpoint, and a log of a quarter of its rows.
	must(m.b, relay.Stop())
	must(m.b, relay.Start())
	m.awaitAnswer(relay)
	m.publishOneIn(4)
	var total, slowest time.Duration
	var cpuSeconds float64
	for range starts {
		m.train(2 * time.Second)
		relay.Kill()
		m.train(time.Second)
		began := time.Now()
		must(m.b, relay.Start())
		m.awaitAnswer(relay)
		took := time.Since(began)
		total, slowest = total+took, max(slowest, took)
		cpuSeconds += m.usage([]*local.Process{relay}).cpuSeconds
		m.awaitModel(relay)
	}
	m.b.ReportMetric(total.Seconds()/starts, "restart-s")
	m.b.ReportMetric(slowest.Seconds(), "slowest-restart-s")
	m.b.ReportMetric(cpuSeconds/starts, "restart-cpu-s")
}

// await repeats some calls of a relay until they succeed.
func (m *tableModel) await(relay *local.Process, calls func(context.Context, *client.Host) error) {
	ctx, cancel := context.WithTimeout(m.b.Context(), waitTimeout)
	defer cancel()
	must(m.b, m.Await(ctx, func() error {
		host, err := client.DialHost(ctx, relay.Address, m.As(trust.Reader))
		if err != nil {
			return err
		}
		defer host.Close()
		return calls(ctx, host)
	}))
}

// awaitAnswer waits until a relay answers for rows of every partition.
func (m *tableModel) awaitAnswer(relay *local.Process) {
	ids := make([]uint64, 5000)
	for i := range ids {
		ids[i] = uint64(i)
	}
	m.await(relay, func(ctx context.Context, host *client.Host) error {
		_, err := host.Lookup(ctx, tableName(0), ids)
		return err
	})
}

// awaitModel waits until a relay answers with the last value of every row.
func (m *tableModel) awaitModel(relay *local.Process) {
	m.await(relay, func(ctx context.Context, host *client.Host) error {
		var lookups errgroup.Group
		lookups.SetLimit(4)
		m.eachBatch(func(table int, ids []uint64) {
			lookups.Go(func() error { return m.check(ctx, host, table, ids) })
		})
		return lookups.Wait()
	})
}

func (m *tableModel) check(ctx context.Context, host *client.Host, table int, ids []uint64) error {
	rows, err := host.Lookup(ctx, tableName(table), ids)
	if err != nil {
		return err
	}
	var want []byte
	for i, id := range ids {
		want = m.appendValue(want[:0], table, id)
		if !bytes.Equal(rows.Value(i), want) {
			return fmt.Errorf("id %d of %s does not have its last value", id, tableName(table))
		}
	}
	return nil
}
