package host

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/idcheck"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/relay"
	"github.com/larkfeed/freshet/internal/tool/local"
)

const (
	partitions  = 4
	testTimeout = 60 * time.Second
	configText  = `
cluster: test
partitions: 4
groups: 2
origin:
  site: training
  nodes: [{name: o1, address: "%s"}, {name: o2, address: "127.0.0.1:1"}, {name: o3, address: "127.0.0.1:2"}]
regions: [{name: europe, relays: [{name: r0, address: "%s"}, {name: r1, address: "%s"}]}]
links: [{from: training, to: europe, budget: 100Gbps}]
tables:
  - {name: items, format: fp16, dimension: 128}
  - {name: tower, format: fp16, dense: true}
`
)

var (
	items = row.NewTable("items", row.FP16, 128)
	tower = row.NewTable("tower", row.FP16, 0)
	whole = partition.Shard{Count: 1}
)

// region is two relays in this process. They are fed by an origin's replica,
// which the test writes to as Raft would.
type region struct {
	testing.TB
	folder, configPath string
	relays             [2]string
	stopRelay          [2]func()
	origin             *exporter.Node

	mu      sync.Mutex
	version row.Version
	// unmarked is the partitions for which the origin makes no more marks.
	unmarked [partitions]bool
	// originAhead is how far the origin's wall clock has been stepped.
	originAhead atomic.Int64
}

func newRegion(t testing.TB) *region {
	r := &region{TB: t, folder: t.TempDir(), version: 1}
	r.configPath, r.relays = filepath.Join(r.folder, "freshet.yaml"), [2]string{r.freeAddress(), r.freeAddress()}
	listener, err := port.Listen("127.0.0.1:0", port.Security{})
	r.check(err)
	r.check(os.WriteFile(r.configPath, fmt.Appendf(nil, configText, listener.Address(), r.relays[0], r.relays[1]), 0o600))
	r.startOrigin(listener)
	for i := range r.relays {
		options := relay.Options{ConfigPath: r.configPath, Name: fmt.Sprint("r", i), Data: t.TempDir(), Log: r.log(fmt.Sprint("r", i))}
		r.stopRelay[i] = r.run(func(ctx context.Context) error { return relay.Run(ctx, options) })
	}
	return r
}

func (r *region) freeAddress() string {
	address, err := local.FreeAddress()
	r.check(err)
	return address
}

func (r *region) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *region) log(node string) *slog.Logger {
	if _, timed := r.TB.(*testing.B); timed {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(r.Output(), nil)).With("node", node)
}

// run starts a task, and returns what stops it and waits for it.
func (r *region) run(task func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var done sync.WaitGroup
	done.Go(func() {
		if err := task(ctx); err != nil {
			r.Error(err)
		}
	})
	stop = func() { cancel(); done.Wait() }
	r.Cleanup(stop)
	return stop
}

func (r *region) startOrigin(listener *port.Port) {
	cluster, err := config.Load(r.configPath)
	r.check(err)
	self := replica.Identity{Cluster: cluster.Fingerprint(), Name: "o1", Site: "training", Role: replica.Origin, Incarnation: 1}
	r.origin = exporter.New(exporter.Options{Options: replica.Options{
		Self: self, Partitions: partitions, Target: cluster.Staleness.Target, Bound: cluster.Staleness.Bound,
		Log: r.log("o1"), Wall: func() time.Duration { return clock.Wall() + time.Duration(r.originAhead.Load()) },
	}, Regions: cluster.RegionNames()})
	r.Cleanup(r.origin.Close)
	r.origin.Learn(cluster.Catalog())
	for _, p := range partition.All(partitions) {
		r.origin.Hold(clock.Now(), partition.BaseModel.Copy(p)).SetLeading(true)
	}
	r.publish(items, nil)
	exchange := link.NewExchange(r.origin.Node, self, partition.Shape{Partitions: partitions, Groups: cluster.Groups}, r.log("o1"))
	exchange.Cluster = idcheck.New(replica.Origin, clusterid.New([16]byte{1}), nil, r.log("o1"))
	exchange.Cluster.SetStanding(clusterid.Confirmed)
	exchange.SetBudgets(cluster.Budgets("training"), 0)
	exchange.SetShare(link.Share{Senders: 1, Kept: 1})
	r.run(listener.Serve)
	r.run(func(ctx context.Context) error { return exchange.Run(ctx, listener.Feeds) })
	r.run(func(ctx context.Context) error {
		for clock.Sleep(ctx, 50*time.Millisecond) {
			r.mu.Lock()
			for _, p := range partition.All(partitions) {
				if r.unmarked[p] {
					continue
				}
				r.origin.Copy(partition.BaseModel.Copy(p)).Confirm(r.version, clock.Now())
			}
			r.mu.Unlock()
		}
		return nil
	})
}

// publish commits values by id, nil to delete, and returns their version.
func (r *region) publish(table row.Table, values map[uint64][]byte) uint64 {
	var writes [partitions][]exporter.Write
	for id, value := range values {
		p := partition.Of(table.Key(id), partitions)
		writes[p] = append(writes[p], exporter.Write{Table: table, Key: table.Key(id), Value: value})
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.version++
	for _, p := range partition.All(partitions) {
		r.origin.Copy(partition.BaseModel.Copy(p)).Commit(clock.Now(), r.version, writes[p])
	}
	return uint64(r.version)
}

// model returns rows with ids from zero, each of which repeats the byte id+salt.
func model(rows int, salt byte) map[uint64][]byte {
	values := make(map[uint64][]byte, rows)
	for id := range uint64(rows) {
		values[id] = bytes.Repeat([]byte{byte(id) + salt}, items.Width())
	}
	return values
}

func (r *region) hostOptions(shard partition.Shard) Options {
	return Options{Region: "europe", Shard: shard, Relay: r.relays[0], Data: r.TempDir(), Listen: r.freeAddress(), Log: r.log("host")}
}

// startHost returns once the host has joined, which is before it is ready.
func (r *region) startHost(options Options) (host *client.Host, stop func()) {
	stop = r.run(func(ctx context.Context) error { return Run(ctx, options) })
	r.await(func() (err error) {
		host, err = client.DialHost(r.Context(), options.Listen)
		return err
	})
	r.Cleanup(func() { host.Close() })
	return host, stop
}

func (r *region) await(condition func() error) {
	r.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(20 * time.Millisecond) {
		if err := condition(); err == nil || time.Now().After(deadline) || r.Failed() {
			r.check(err)
			return
		}
	}
}

// holds says whether a scan of a host finds exactly these values.
func (r *region) holds(host *client.Host, table string, want map[uint64][]byte) func() error {
	return func() error {
		seen := map[uint64]bool{}
		for page, err := range host.Scan(r.Context(), table) {
			if err != nil {
				return err
			}
			for i, id := range page.IDs {
				if seen[id] || want[id] == nil || !bytes.Equal(page.Value(i), want[id]) {
					return fmt.Errorf("row %d is wrong, or came twice", id)
				}
				seen[id] = true
			}
		}
		if len(seen) != len(want) {
			return fmt.Errorf("the host has %d of %d rows", len(seen), len(want))
		}
		return nil
	}
}
