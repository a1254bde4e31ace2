package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/window"
)

const (
	linkBudget     = 10e9
	linkPartitions = 96
	partitionRows  = 25_000
)

var outward = network.Link{From: "training", To: "region"}

// BenchmarkLink offers one 10 Gbit/s link more coded rows than it can take, under TLS. A link
// has a connection for each pair of an origin node and a relay. Only the two ends
// run, in this process: one machine cannot also publish such a load through Raft.
func BenchmarkLink(b *testing.B) {
	for _, format := range []row.Format{row.FP16, row.FP32} {
		for _, origins := range []int{3, 24} {
			b.Run(fmt.Sprintf("%v/%dx2", format, origins), func(b *testing.B) {
				fillLink(b, row.NewTable("items", format, 128), origins, 2)
			})
		}
	}
}

func fillLink(b *testing.B, table row.Table, origins, relays int) {
	wan, err := network.New([]network.Link{outward}, 1)
	if errors.Is(err, network.ErrNotPermitted) {
		b.Skip(err)
	}
	must(b, err)
	defer wan.Close()
	r := &linkRig{b: b, wan: wan, table: table, values: newValues(table), certificates: b.TempDir()}
	ctx, stop := context.WithCancel(b.Context())
	defer r.stop(stop)
	r.start(ctx, origins, relays)
	r.measure(ctx)
}

type linkRig struct {
	b      *testing.B
	wan    network.Network
	table  row.Table
	values values
	nodes  []*replica.Node
	tasks  sync.WaitGroup
	// certificates is the authority's folder.
	certificates string
	// By partition: its two ends, and how many writes it has had.
	from    [linkPartitions]*exporter.Node
	to      [linkPartitions]*importer.Node
	written [linkPartitions]atomic.Int64
}

func (r *linkRig) start(ctx context.Context, origins, relays int) {
	var remotes []link.Remote
	for i := range origins {
		node := exporter.New(exporter.Options{
			Options: linkOptions(replica.Identity{Name: fmt.Sprint("origin-", i), Site: outward.From, Role: replica.Origin}),
			Regions: []string{outward.To},
		})
		_, self := r.add(ctx, node.Node, outward.To, origins)
		for p := i; p < linkPartitions; p += origins {
			r.from[p] = node
			node.Hold(clock.Now(), partition.BaseModel.Copy(partition.ID(p))).SetLeading(true)
		}
		remotes = append(remotes, self)
	}
	for i := range relays {
		node := importer.New(importer.Options{
			Options: linkOptions(replica.Identity{Name: fmt.Sprint("relay-", i), Site: outward.To, Role: replica.Relay}),
			Relays:  func(partition.ID) []string { return []string{fmt.Sprint("relay-", i), "absent"} },
			Route:   func(partition.ID, route.View) route.Choice { return route.Choice{Site: outward.From} },
		})
		exchange, _ := r.add(ctx, node.Node.Node, outward.From, relays)
		for p := range linkPartitions {
			if p/origins%relays == i {
				r.to[p] = node
				node.Hold(clock.Now(), partition.BaseModel.Copy(partition.ID(p)))
			}
		}
		exchange.SetPeers(remotes)
	}
}

func linkOptions(self replica.Identity) replica.Options {
	return replica.Options{Self: self, Partitions: linkPartitions, Target: 10 * time.Minute, Delta: true, FeedMemory: 8 << 30}
}

// add starts a node on a machine of its own, with an even share of the budget.
func (r *linkRig) add(ctx context.Context, node *replica.Node, far string, senders int) (*link.Exchange, link.Remote) {
	self := node.Options().Self
	machine, err := r.wan.AddMachine(self.Site)
	must(r.b, err)
	listener, err := machine.Listen()
	must(r.b, err)
	exchange := link.NewExchange(node, self, partition.Shape{}, slog.New(slog.DiscardHandler))
	exchange.Dial, exchange.Credentials = machine.Dial, r.credentials(self)
	exchange.SetBudgets(map[string]float64{far: linkBudget}, 0)
	exchange.SetShare(link.Share{Senders: senders, Kept: 1 / float64(senders)})
	r.nodes = append(r.nodes, node)
	r.tasks.Go(func() { _ = exchange.Run(ctx, listener) }) // if it fails, no rows arrive
	return exchange, link.Remote{Name: self.Name, Site: self.Site, Address: machine.Address}
}

func (r *linkRig) credentials(self replica.Identity) *trust.Credentials {
	holder := trust.Identity{Cluster: "bench", Role: trust.Role(self.Role.String()), Site: self.Site, Name: self.Name}
	authority, err := trust.OpenAuthority(r.certificates, holder.Cluster)
	must(r.b, err)
	_, err = authority.Issue(holder, 0, time.Hour)
	must(r.b, err)
	credentials, err := trust.Load(trust.Folder(r.certificates, holder))
	must(r.b, err)
	return credentials
}

func (r *linkRig) stop(cancel func()) {
	cancel()
	r.tasks.Wait()
	for _, node := range r.nodes {
		node.Close()
	}
}

func (r *linkRig) measure(ctx context.Context) {
	const warmUp, span = 8 * time.Second, window.Length + 2*time.Second
	ctx, stop := context.WithTimeout(ctx, warmUp+span)
	defer stop()
	var trainers sync.WaitGroup
	for p := range partition.ID(linkPartitions) {
		trainers.Go(func() { r.train(ctx, p) })
	}
	time.Sleep(warmUp)
	var samples []window.Sample
	rows, cpu := -r.rows(), -cpuTime()
	err := r.wan.Watch(ctx, time.Now(), 10*time.Millisecond, func(reading network.Reading) {
		samples = append(samples, window.Sample{Before: reading.Before, After: reading.After, Bytes: reading.Counters[outward].Offered()})
	})
	rows, cpu = rows+r.rows(), cpu+cpuTime()
	trainers.Wait()
	busiest := window.Check(samples, []window.Budget{{BitsPerSecond: linkBudget}})
	must(r.b, errors.Join(err, busiest.Err()))
	r.check()
	first, last := samples[0], samples[len(samples)-1]
	r.b.ReportMetric(0, "ns/op")
	r.b.ReportMetric(8*float64(last.Bytes-first.Bytes)/float64(last.After-first.After), "Gbit/s")
	r.b.ReportMetric(busiest.Peak, "peak")
	r.b.ReportMetric(float64(rows)/span.Seconds(), "rows/s")
	r.b.ReportMetric(cpu.Seconds()/span.Seconds(), "cores")
	r.b.ReportMetric(cpu.Seconds()*1e6/float64(rows), "µs/row")
}

func (r *linkRig) rows() (rows int64) {
	for p := range r.written {
		rows += r.written[p].Load()
	}
	return rows
}

// write returns a partition's n'th write. Writes go round its rows, in an order unrelated to where they are stored.
func (r *linkRig) write(p partition.ID, n int64) exporter.Write {
	const stride = 7919
	round, number := n/partitionRows, n%partitionRows
	if round > 0 { // the first round decides where they are stored
		number = number * stride % partitionRows
	}
	return exporter.Write{Table: r.table, Key: r.table.Key(uint64(p)<<32 | uint64(number)), Value: r.values.of(number, round)}
}

// train keeps some rows waiting in a partition's feed, until ctx ends.
func (r *linkRig) train(ctx context.Context, p partition.ID) {
	const batchRows, waitingRows = 500, 5000
	held, writes := r.from[p].Copy(partition.BaseModel.Copy(p)), make([]exporter.Write, batchRows)
	for version := row.Version(0); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		for room := waitingRows - r.backlog(p); room >= batchRows; room -= batchRows {
			first := r.written[p].Add(batchRows) - batchRows
			for i := range writes {
				writes[i] = r.write(p, first+int64(i))
			}
			version++
			held.Commit(clock.Now(), version, writes)
			held.Confirm(version, clock.Now())
		}
	}
}

func (r *linkRig) backlog(p partition.ID) int {
	return r.from[p].Copy(partition.BaseModel.Copy(p)).Status(clock.Now()).Feeds[0].BacklogRows
}

// check waits until the relays hold the last value of every row.
func (r *linkRig) check() {
	deadline := time.Now().Add(time.Minute)
	for p := range partition.ID(linkPartitions) {
		written := r.written[p].Load()
		if written < 2*partitionRows {
			r.b.Fatalf("partition %d sent only %d rows, so some were never coded against a base", p, written)
		}
		for n := written - partitionRows; n < written; {
			want, arrived := r.write(p, n), false
			r.to[p].Copy(partition.BaseModel.Copy(p)).Read(r.table, want.Key, func(held row.Row) {
				arrived = bytes.Equal(held.Value, want.Value)
			})
			if arrived {
				n++
			} else if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
				r.b.Fatalf("write %d of partition %d never arrived", n, p)
			}
		}
	}
}

// values holds states of rows, made beforehand because drawing them costs more than sending them.
// Their steps are sized to take as many bytes as those of the reference workload.
type values [][16][]byte

func newValues(table row.Table) values {
	random, all := rand.New(rand.NewPCG(1, 1)), make(values, 256)
	centre, state := make([]float32, table.Dimension()), make([]float32, table.Dimension())
	for i := range all {
		for w := range centre {
			centre[w] = float32(0.1 * random.NormFloat64())
		}
		for round := range all[i] {
			for w := range state {
				state[w] = centre[w] + float32(0.0018*random.NormFloat64())
			}
			all[i][round] = weight.Pack(nil, table.Format(), state)
		}
	}
	return all
}

func (v values) of(number, round int64) []byte {
	states := &v[number%int64(len(v))]
	return states[round%int64(len(states))]
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
