package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/lab/workload"
)

const (
	unlimited   = config.Rate(100e9)
	waitTimeout = 10 * time.Minute
	// lookupsPerSecond is for each region, in real time.
	lookupsPerSecond = 1000
)

// plan is a run of real processes on one table.
type plan struct {
	workload *workload.Workload
	bytes    int64
	speed    float64
	regions  []string
	budget   config.Rate
	settings string
	// hosts is how many each region has, if more than one.
	hosts int
	// grid is what values are rounded to before they are published.
	grid grid.Grid
	tls  bool
	// unread leaves the lookups out.
	unread bool
}

// cluster is three origin nodes, and in each region two relays and some hosts.
type cluster struct {
	*local.Cluster
	plan
	b         *testing.B
	table     string
	format    row.Format
	model     *workload.Model
	publisher *client.Publisher
	audiences []*workload.Audience // by host
	published fingerprints
	// trained is the model's time, and rows how many it has published since the load.
	trained time.Duration
	rows    int
	refused atomic.Int64
}

// load starts a cluster, and returns once its hosts hold the model and its budgets bind.
func load(b *testing.B, p plan) *cluster {
	table := p.workload.Tables[0]
	c := &cluster{plan: p, b: b, table: table.Name, published: make(fingerprints, 1<<26)}
	var err error
	c.format, err = row.ParseFormat(string(table.Format))
	must(b, err)
	c.Cluster, err = local.Start(local.Plan{
		Binary: freshet(b), Folder: b.TempDir(), Origins: 3, Regions: p.regions, Shards: 1, Copies: max(p.hosts, 1),
		Dedicated: true, Budget: unlimited, TLS: p.tls, NoInit: true,
		Settings: fmt.Sprintf("cluster: bench\nstaleness: {target: %v, bound: %v}\ntables: [{name: %s, format: %s, dimension: %d}]\n%s",
			c.real(10*time.Minute), c.real(15*time.Minute), table.Name, table.Format, table.Dimension, p.settings),
	})
	must(b, err)
	b.Cleanup(c.Stop)
	c.begin()
	c.model, err = workload.NewModel(p.workload, p.bytes, 1, workload.Slice{})
	must(b, err)
	for _, host := range c.Hosts {
		c.audiences = append(c.audiences, c.model.NewAudience(host.Region))
	}
	c.publisher, err = client.NewPublisher(b.Context(), local.Addresses(c.Origins), "bench", c.As(trust.Trainer))
	must(b, err)
	b.Cleanup(func() { c.publisher.Close() })
	must(b, c.AwaitReady(b.Context()))
	c.publishAll()
	c.converge()
	c.setBudgets(p.budget)
	return c
}

// begin does as `freshet init`.
func (c *cluster) begin() {
	ctx, cancel := context.WithTimeout(c.b.Context(), waitTimeout)
	defer cancel()
	must(c.b, c.Await(ctx, func() error {
		attempt, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		_, err := client.Init(attempt, local.Addresses(c.Origins), client.InitOptions{}, c.As(trust.Operator))
		return err
	}))
}

func (c *cluster) real(model time.Duration) time.Duration {
	return time.Duration(float64(model) / c.speed)
}

func (c *cluster) setBudgets(budget config.Rate) {
	for _, region := range c.regions {
		must(c.b, c.SetBudget(c.b.Context(), region, budget))
	}
}

// value returns a row's value as it is published.
func (c *cluster) value(number int) []byte {
	if c.grid.Exact() {
		return c.model.Value(number)
	}
	_, id := c.model.Name(number)
	return c.grid.Repack(nil, c.format, id, c.model.Value(number))
}

func (c *cluster) batch(rows []int) client.Batch {
	batch := client.Batch{Table: c.table}
	for _, row := range rows {
		_, id := c.model.Name(row)
		value := c.value(row)
		batch.IDs, batch.Values = append(batch.IDs, id), append(batch.Values, value...)
		c.published.add(id, value)
	}
	return batch
}

// publishAll lets the first host keep up, so that no node needs memory for a backlog of the whole model.
func (c *cluster) publishAll() {
	const writers, batchRows = 16, 1 << 16
	host, err := client.DialHost(c.b.Context(), c.Hosts[0].Address, c.As(trust.Reader))
	must(c.b, err)
	defer host.Close()
	ctx, cancel := context.WithTimeout(c.b.Context(), waitTimeout)
	defer cancel()
	var tasks errgroup.Group
	tasks.SetLimit(writers)
	for first := 0; first < c.model.Rows(); first += batchRows {
		tasks.Go(func() error {
			var rows []int
			for row := first; row < min(first+batchRows, c.model.Rows()); row++ {
				rows = append(rows, row)
			}
			batch := c.batch(rows)
			if _, err := c.publisher.Publish(ctx, batch); err != nil {
				return err
			}
			return c.Await(ctx, func() error {
				rows, err := host.Lookup(ctx, c.table, batch.IDs[:min(len(batch.IDs), 500)])
				if err == nil && slices.Contains(rows.Found, false) {
					err = errors.New("the load has not arrived")
				}
				return err
			})
		})
	}
	must(c.b, tasks.Wait())
}

// run trains for a span of model time, while every host is read.
func (c *cluster) run(span time.Duration, eachMinute func()) {
	ctx, stop := context.WithCancel(c.b.Context())
	defer stop()
	var readers, writers errgroup.Group
	for i, host := range c.Hosts {
		if c.unread {
			break
		}
		now := c.trained
		readers.Go(func() error { return c.read(ctx, host, c.audiences[i], now) })
	}
	for began, from := time.Now(), c.trained; c.trained < from+span; c.trained += time.Second {
		batch := c.batch(c.model.Train())
		time.Sleep(time.Until(began.Add(c.real(c.trained - from))))
		receipt, err := c.publisher.Submit(ctx, batch)
		must(c.b, err)
		writers.Go(func() error { _, err := receipt.Wait(); return err })
		if c.rows += len(batch.IDs); c.trained%time.Minute == 0 {
			eachMinute()
		}
	}
	must(c.b, writers.Wait())
	stop()
	must(c.b, cmp.Or(readers.Wait(), c.Err()))
}

// read looks rows up until ctx ends, and fails on a value that was never published.
func (c *cluster) read(ctx context.Context, process *local.Process, audience *workload.Audience, now time.Duration) error {
	const together = 10 // lookups in one call
	host, err := client.DialHost(ctx, process.Address, c.As(trust.Reader))
	if err != nil {
		return err
	}
	defer host.Close()
	for range time.Tick(together * time.Second / lookupsPerSecond) {
		var ids []uint64
		for range together {
			for _, row := range audience.Lookup(now) {
				_, id := c.model.Name(row)
				ids = append(ids, id)
			}
		}
		rows, err := host.Lookup(ctx, c.table, ids)
		if _, refused := errors.AsType[*client.NotReadyError](err); refused {
			c.refused.Add(1)
			continue
		}
		if ctx.Err() != nil {
			break
		}
		if err != nil {
			return err
		}
		for i, id := range ids {
			if !c.published.has(id, rows.Value(i)) {
				return fmt.Errorf("%s answered for id %d with a value that was never published", process.Name, id)
			}
		}
	}
	return nil
}

// converge lifts the budgets, and waits until every host holds exactly the model.
func (c *cluster) converge() {
	c.setBudgets(unlimited)
	ctx, cancel := context.WithTimeout(c.b.Context(), waitTimeout)
	defer cancel()
	var tasks errgroup.Group
	for _, host := range c.Hosts {
		tasks.Go(func() error { return c.Await(ctx, func() error { return c.compare(ctx, host) }) })
	}
	must(c.b, tasks.Wait())
}

func (c *cluster) compare(ctx context.Context, process *local.Process) error {
	host, err := client.DialHost(ctx, process.Address, c.As(trust.Reader))
	if err != nil {
		return err
	}
	defer host.Close()
	held := 0
	for page, err := range host.Scan(ctx, c.table) {
		if err != nil {
			return err
		}
		for i, id := range page.IDs {
			if row, owner := c.model.Find(c.table, id); owner != workload.Own || !bytes.Equal(page.Value(i), c.value(row)) {
				return fmt.Errorf("%s does not hold the last value of id %d", process.Name, id)
			}
		}
		held += len(page.IDs)
	}
	if held != c.model.Rows() {
		return fmt.Errorf("%s holds %d of %d rows", process.Name, held, c.model.Rows())
	}
	return nil
}

func (c *cluster) allRelays() (relays []*local.Process) {
	for _, region := range c.regions {
		relays = slices.Concat(relays, c.Relays[region])
	}
	return relays
}

// fingerprints has a bit for each value published. Under a tenth are ever set,
// so it catches at least nine in ten wrong answers, and accuses no right one.
type fingerprints []atomic.Uint32

func (f fingerprints) place(id uint64, value []byte) (*atomic.Uint32, uint32) {
	hash := xxh3.HashSeed(value, id)
	return &f[hash/32%uint64(len(f))], 1 << (hash % 32)
}

func (f fingerprints) add(id uint64, value []byte) {
	word, bit := f.place(id, value)
	word.Or(bit)
}

func (f fingerprints) has(id uint64, value []byte) bool {
	word, bit := f.place(id, value)
	return word.Load()&bit != 0
}
