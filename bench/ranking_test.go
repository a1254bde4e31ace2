package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

var (
	peerPrograms  = flag.String("peers", "redis-server", "for BenchmarkRanking: redis-server and valkey-server programs, with commas between")
	python        = flag.String("python", "", "for BenchmarkRanking: a Python that has freshet, redis and hiredis")
	writes        = flag.Int("writes", 20_000, "for BenchmarkRanking: the rows that every server is given in a second")
	rankingShards = flag.Int("ranking-shards", 4, "for BenchmarkRanking: how many hosts share the rows, and how many processes of each peer")
	turns         = flag.Int("turns", 10, "for BenchmarkRanking: how many turns of 0.3 s each server gets at each request")
)

const (
	rankingTables   = 100
	rankingRows     = 10_000 // in each table
	rankingRowBytes = 256
	rankingBatch    = 1000
	turnLength      = 300 * time.Millisecond
)

// rankingShapes are the requests that are timed: so many tables, with so many ids in each.
var rankingShapes = [][2]int{{1, 10}, {26, 512}, {100, 1000}}

// ranking is some shards under TLS, and peers that have the same rows, as many shards and the same TLS.
type ranking struct {
	*local.Cluster
	publisher *client.Publisher
	reader    *client.Reader
	last      []*client.Rows
	peers     []rankingPeer
	echoes    echoes
}

// BenchmarkRanking times whole ranking requests from Go and Python, one at a time, while rows are applied.
// The servers take turns, and every row of every answer is checked.
func BenchmarkRanking(b *testing.B) {
	r := startRanking(b)
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	var writer errgroup.Group
	writer.Go(func() error { return r.keepWriting(ctx) })
	for _, shape := range rankingShapes {
		r.timeGo(b, shape[0], shape[1])
		if *python != "" {
			r.timePython(b, shape[0], shape[1])
		}
	}
	stop()
	must(b, writer.Wait())
	b.ReportMetric(0, "ns/op")
}

func startRanking(b *testing.B) *ranking {
	settings := "cluster: bench\ntables:\n"
	for t := range rankingTables {
		settings += fmt.Sprintf("  - {name: t%d, format: fp16, dimension: %d}\n", t, rankingRowBytes/2)
	}
	cluster, err := local.Start(local.Plan{
		Binary: freshet(b), Folder: b.TempDir(), Origins: 3, Regions: []string{"europe"}, Shards: *rankingShards, Copies: 1,
		Dedicated: true, Budget: unlimited, TLS: true, Settings: settings,
	})
	must(b, err)
	b.Cleanup(cluster.Stop)
	r := &ranking{Cluster: cluster}
	r.echoes = startEchoes(b, cluster, *rankingShards)
	for program := range strings.SplitSeq(*peerPrograms, ",") {
		r.peers = append(r.peers, startPeer(b, cluster, program, *rankingShards))
	}
	r.publisher, err = client.NewPublisher(b.Context(), local.Addresses(r.Origins), "bench", r.As(trust.Trainer))
	must(b, err)
	b.Cleanup(func() { r.publisher.Close() })
	must(b, r.AwaitReady(b.Context()))
	for number := range rankingTables * rankingRows / rankingBatch {
		must(b, r.write(b.Context(), number))
	}
	r.reader, err = client.NewReader(b.Context(), local.Addresses(r.Relays["europe"]), r.As(trust.Reader))
	must(b, err)
	b.Cleanup(func() { r.reader.Close() })
	for t := range rankingTables {
		must(b, r.Await(b.Context(), func() error { return r.hasTable(b.Context(), t) }))
	}
	return r
}

func (r *ranking) hasTable(ctx context.Context, t int) error {
	ids := make([]uint64, rankingRows)
	for id := range ids {
		ids[id] = uint64(id)
	}
	rows, err := r.reader.Lookup(ctx, fmt.Sprint("t", t), ids)
	if err == nil && slices.Contains(rows.Found, false) {
		return fmt.Errorf("table %d is not loaded yet", t)
	}
	return err
}

// rowName is a row's key in a peer. A row's value is one word over and over: its name, with the round of writing above it.
func rowName(t int, id uint64) uint32 { return uint32(t)<<16 | uint32(id) }

func isValueOf(t int, id uint64, value []byte) bool {
	return len(value) == rankingRowBytes && binary.LittleEndian.Uint32(value) == rowName(t, id) && bytes.Equal(value[8:], value[:len(value)-8])
}

// write gives every server one batch. Successive numbers go through all rows, round after round.
func (r *ranking) write(ctx context.Context, number int) error {
	t, first := number%rankingTables, number/rankingTables*rankingBatch
	round := uint64(first / rankingRows)
	batch := client.Batch{Table: fmt.Sprint("t", t)}
	for i := range rankingBatch {
		id := uint64(first+i) % rankingRows
		value := bytes.Repeat(binary.LittleEndian.AppendUint64(nil, round<<32|uint64(rowName(t, id))), rankingRowBytes/8)
		batch.IDs = append(batch.IDs, id)
		batch.Values = append(batch.Values, value...)
	}
	for _, peer := range r.peers {
		if err := peer.write(ctx, t, batch); err != nil {
			return err
		}
	}
	_, err := r.publisher.Publish(ctx, batch)
	return err
}

func (r *ranking) keepWriting(ctx context.Context) error {
	tick := time.Tick(rankingBatch * time.Second / time.Duration(*writes))
	for number := rankingTables * rankingRows / rankingBatch; ctx.Err() == nil; number++ {
		if err := r.write(context.WithoutCancel(ctx), number); err != nil {
			return err
		}
		<-tick
	}
	return nil
}

// lookUp makes one request. Only that is timed: the function that it returns gives the i-th row of a table.
type lookUp func(context.Context, []client.Query) (func(t, i int) []byte, error)

func (r *ranking) lookUp(ctx context.Context, queries []client.Query) (func(t, i int) []byte, error) {
	all, err := r.reader.LookupMany(ctx, queries)
	return func(t, i int) []byte { return all[t].Value(i) }, err
}

// lookUpRecycling first gives back the rows of its last request.
func (r *ranking) lookUpRecycling(ctx context.Context, queries []client.Query) (_ func(t, i int) []byte, err error) {
	for _, rows := range r.last {
		rows.Recycle()
	}
	r.last, err = r.reader.LookupMany(ctx, queries)
	return func(t, i int) []byte { return r.last[t].Value(i) }, err
}

func drawQueries(tables, ids int) []client.Query {
	queries := make([]client.Query, tables)
	for t := range queries {
		queries[t] = client.Query{Table: fmt.Sprint("t", t), IDs: make([]uint64, ids)}
		for i := range ids {
			queries[t].IDs[i] = rand.Uint64N(rankingRows)
		}
	}
	return queries
}

func (r *ranking) timeGo(b *testing.B, tables, ids int) {
	names, servers := []string{"freshet", "recycling"}, []lookUp{r.lookUp, r.lookUpRecycling}
	for _, peer := range r.peers {
		names = append(names, peer.name)
		servers = append(servers, peer.lookUp)
	}
	var timers []func() float64
	for _, server := range servers {
		timers = append(timers, func() float64 { return timeRequest(b, server, drawQueries(tables, ids)) })
	}
	names = append(names, "bare TLS")
	timers = append(timers, func() float64 { return r.echoes.timeRequest(b, tables*ids) })
	milliseconds := make([][]float64, len(timers))
	for range *turns {
		for s, timer := range timers {
			for end := time.Now().Add(turnLength); time.Now().Before(end); {
				milliseconds[s] = append(milliseconds[s], timer())
			}
		}
	}
	for s, took := range milliseconds {
		slices.Sort(took)
		fmt.Printf("Go %dx%d %s: p50 %.3f, p99 %.3f ms of %d\n", tables, ids, names[s], took[len(took)/2], took[len(took)*99/100], len(took))
	}
}

func timeRequest(b *testing.B, server lookUp, queries []client.Query) (milliseconds float64) {
	began := time.Now()
	valueOf, err := server(b.Context(), queries)
	took := time.Since(began)
	must(b, err)
	for t, query := range queries {
		for i, id := range query.IDs {
			if !isValueOf(t, id, valueOf(t, i)) {
				b.Fatalf("row %d of table %d is %x", id, t, valueOf(t, i))
			}
		}
	}
	return 1000 * took.Seconds()
}

func (r *ranking) timePython(b *testing.B, tables, ids int) {
	command := exec.CommandContext(b.Context(), *python, "../python/bench/ranking.py",
		"--relay", r.Relays["europe"][0].Address, "--tls", r.Credentials(trust.Reader, ""),
		fmt.Sprint("--tables=", tables), fmt.Sprint("--ids=", ids), fmt.Sprint("--rows=", rankingRows), fmt.Sprint("--turns=", *turns))
	for _, peer := range r.peers {
		command.Args = append(command.Args, "--peer", peer.name, strings.Join(peer.addresses(), ","))
	}
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	must(b, command.Run())
}
