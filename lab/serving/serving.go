// Package serving measures one host from outside: what a lookup costs beside
// Redis, how long it takes while the host has other work, what a client sees when
// the host fails, and how much memory it needs. docs/results.md has the results.
//
// The host is part of a real cluster on loopback, with the usual staleness
// target. Every row of every answer is checked.
package serving

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/lab/binary"
	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/folder"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/traffic"
)

// Command is the benchmark and its flags.
type Command struct {
	Parts      []string      `default:"cost,latency,failover,overload" enum:"cost,latency,control,failover,overload,feeding,importing" help:"What to measure."`
	Size       scenario.Size `default:"1GB" help:"The host's shard. A run needs about 12 times as much memory, and 32 times for the part importing."`
	Rounds     int           `default:"3" help:"How often each measurement is made."`
	Length     time.Duration `default:"4s" help:"How long each lasts, unless it ends by itself."`
	Batches    []int         `default:"10,100,554,5000" help:"The rows in a lookup, for each of which cost is measured."`
	Lookups    float64       `default:"2000" help:"Lookups a second, of 100 rows each, while latency is measured."`
	Flooders   int           `default:"8" help:"Clients that each keep 256 lookups of 5,000 rows open, to overload the host."`
	Writes     int           `default:"50000" help:"Rows published a second, while rows are applied."`
	ShardHosts int           `default:"21" help:"The hosts of the shard, its relays included, in the part importing."`
	Freshet    string        `type:"existingfile" placeholder:"PATH" help:"A freshet program to test, in place of building one."`
	Rivals     []string      `type:"existingfile" placeholder:"PATH" help:"Other freshet programs, whose hosts join the same cluster and take turns too when cost is measured."`
	// DedicatedRelays has relays that answer no lookups. In one run of a thin mesh, before subleases, it gave a mean
	// staleness of 46 s against 51 s. It is off by default because it takes more machines than the layout that the documents recommend.
	// Turn it on to compare the layouts. See journal/a-relay-is-a-host.md.
	DedicatedRelays bool `help:"Have relays that do not serve."`
	// NoTLS saves about a fifth of a small lookup's CPU. It is off by default because
	// real clusters pay that. Turn it on to measure what TLS costs. See journal/tls-within-the-budget.md.
	NoTLS       bool   `name:"no-tls" help:"Do without TLS, in Freshet and in Redis."`
	RedisServer string `default:"redis-server" placeholder:"PATH" help:"The redis-server or valkey-server program."`
	Cores       int    `default:"8" help:"How many cores to use. The origin and the relays get a quarter, and the client what the host leaves."`
	HostCores   int    `default:"2" help:"How many of them the host has."`
	FirstCore   int    `default:"0" help:"The first of them, or -1 to confine nothing."`
	Out         string `type:"path" default:"out/lab/serving" placeholder:"DIR" help:"Where the servers' logs go."`
}

const (
	lookupRows  = 100
	publishRows = 1000
	// waitTimeout is how long a server gets to start or to catch up.
	waitTimeout = 5 * time.Minute
)

// bench is one run.
type bench struct {
	*Command
	out     io.Writer
	abort   context.CancelCauseFunc
	scratch string
	network network.Network
	cores   cores
	model   *model

	cluster   *cluster.Cluster
	publisher traffic.FreshetPublisher
	// node is the host under test, and host a client of it. Its shard has one more plain host.
	node *cluster.Node
	host traffic.FreshetHost
	// cursor is the row that is written next.
	cursor int
}

// Run prints the figures. It fails on any wrong answer, and on any lookup that fails without an overload.
func (c *Command) Run(ctx context.Context) error {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // the client's collections would pass for the host's delays
	return c.run(ctx, os.Stdout)
}

func (c *Command) run(ctx context.Context, out io.Writer) (err error) {
	scratch, remove, err := folder.Scratch()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, remove()) }()
	b := &bench{Command: c, out: out, scratch: scratch, network: network.Loopback(), model: newModel(int(c.Size) / rowBytes)}
	ctx, b.abort = context.WithCancelCause(ctx)
	defer b.abort(nil)
	if err := b.start(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.cluster.Close()) }()
	if err := b.load(ctx); err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	defer func() { err = errors.Join(err, b.publisher.Close(), b.host.Close()) }()
	parts := map[string]func(context.Context) error{
		"cost": b.measureCost, "latency": b.measureLatency, "failover": b.measureFailover, "overload": b.measureOverload,
		"feeding": b.measureFeeding, "importing": b.measureImporting, "control": b.measureControl,
	}
	for _, name := range c.Parts {
		if err := parts[name](ctx); err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
	}
	b.say("%d rows were checked, and none was wrong", b.model.checked.Load())
	return nil
}

func (b *bench) start(ctx context.Context) error {
	direct, err := scenario.Load("direct")
	err = errors.Join(err, os.MkdirAll(b.Out, 0o755))
	if err != nil {
		return err
	}
	direct.Regions, direct.Shards, direct.Speed = 1, 1, 1
	program := b.Freshet
	if program == "" {
		program, err = binary.Build(ctx, binary.Freshet, b.scratch, false)
		if err != nil {
			return err
		}
	}
	b.fitLayout(&direct.Setting)
	b.cores, err = divideCores(b.FirstCore, b.Cores, b.HostCores)
	if err != nil {
		b.say("note: all processes share all cores, so latencies mean little: %v", err)
	}
	return b.cores.others.Run(func() (err error) {
		b.cluster, err = cluster.Start(cluster.Options{
			Setting: direct.Setting, Tables: []cluster.Table{{Name: table, Format: "fp16", Dimension: dimension}},
			Network: b.network, Program: program, Scratch: b.scratch, Logs: b.Out, NoTLS: b.NoTLS,
			Died: func(node *cluster.Node, err error) { b.abort(fmt.Errorf("%s ended by itself: %w", node.Name, err)) },
		})
		return err
	})
}

// fitLayout gives the shard its relays and its plain hosts: the one under test, the spares and one more.
func (b *bench) fitLayout(setting *scenario.Setting) {
	setting.DedicatedRelays = b.DedicatedRelays
	copies := 2 + max(len(b.Rivals), fedHosts)
	if !setting.DedicatedRelays {
		copies += setting.Relays
	}
	if slices.Contains(b.Parts, "importing") {
		copies = max(copies, b.ShardHosts)
	}
	setting.Copies = map[string]int{setting.RegionNames()[0]: copies}
}

// load publishes the model, and returns once the host has it and is at rest.
func (b *bench) load(ctx context.Context) (err error) {
	b.node = b.cluster.Nodes[slices.IndexFunc(b.cluster.Nodes, func(n *cluster.Node) bool { return n.Role == scenario.Host })]
	b.node.Kill()
	for _, spare := range b.spares() {
		spare.Kill()
	}
	dialling, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	b.publisher, err = traffic.DialPublisher(dialling, b.cluster.Addresses(scenario.Origin, scenario.TrainingSite), "serving", b.cluster.As.Trainer)
	if err != nil {
		return err
	}
	if err := errors.Join(b.write(ctx, b.model.rows()), b.refill()); err != nil {
		return err
	}
	b.host, err = traffic.DialHost(dialling, b.node.Machine.Address, b.cluster.As.Reader)
	if err != nil {
		return err
	}
	if err := errors.Join(b.awaitLevel(ctx), b.rest(ctx)); err != nil {
		return err
	}
	b.say("a host with %s of rows, idle: memory %.3f", b.Size, b.memory(b.node.Usage().Resident))
	return nil
}

// spares returns the hosts between the first and the last, which are down unless a part starts them.
func (b *bench) spares() []*cluster.Node {
	return b.cluster.Nodes[slices.Index(b.cluster.Nodes, b.node)+1 : len(b.cluster.Nodes)-1]
}

// startSpare starts a host on an empty disk, and waits until it is full and at rest.
func (b *bench) startSpare(ctx context.Context, node *cluster.Node, on process.Cores) (*bench, error) {
	spare := *b
	spare.node, spare.cores.server = node, on
	err := spare.refill()
	if err == nil {
		spare.host, err = traffic.DialHost(ctx, node.Machine.Address, b.cluster.As.Reader)
	}
	if err != nil {
		return nil, err
	}
	if err := errors.Join(spare.awaitLevel(ctx), spare.rest(ctx)); err != nil {
		return nil, errors.Join(err, spare.host.Close())
	}
	return &spare, nil
}

// refill starts the host again, on its own cores and an empty disk.
func (b *bench) refill() error {
	b.node.Kill()
	return errors.Join(b.node.Folder.Empty(), b.cores.server.Run(b.node.Start))
}

// write publishes the next rows, as fast as the origin takes them.
func (b *bench) write(ctx context.Context, rows int) error {
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(8)
	for ; rows > 0; rows -= publishRows {
		first, count := b.cursor, min(rows, publishRows)
		b.cursor += count
		writes.Go(func() error { return b.model.write(ctx, b.publisher, first, count) })
	}
	return writes.Wait()
}

// awaitLevel waits until the host has the rows that were written last.
func (b *bench) awaitLevel(ctx context.Context) error {
	ids := make([]uint64, lookupRows)
	for i := range ids {
		ids[i] = uint64((b.cursor - 1 - i) % b.model.rows())
	}
	return b.awaitRows(ctx, ids)
}

// awaitRows waits until the host has the last value of some rows.
func (b *bench) awaitRows(ctx context.Context, ids []uint64) error {
	return await(ctx, func() error {
		answers, err := b.host.Lookup(ctx, table, ids)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(answers, func(a traffic.Answer) bool { return a.Value == nil }) {
			return errors.New("the host has not been filled yet")
		}
		behind, err := b.model.check(ids, answers)
		if err != nil {
			b.abort(err)
		} else if behind > 0 {
			return fmt.Errorf("the host is behind on %d of %d rows", behind, len(ids))
		}
		return err
	})
}

// rest waits until the host has used under a tenth of a core for a second.
func (b *bench) rest(ctx context.Context) error {
	return await(ctx, func() error {
		before := b.node.Usage().CPU
		time.Sleep(time.Second)
		if used := b.node.Usage().CPU - before; used > time.Second/10 {
			return fmt.Errorf("the host still uses %.2f cores", used.Seconds())
		}
		return nil
	})
}

// await repeats a test until it passes.
func await(ctx context.Context, test func() error) error {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if err := test(); err == nil || ctx.Err() != nil || time.Since(began) > waitTimeout {
			return err
		}
	}
}

// memory returns resident bytes over the bytes of the rows.
func (b *bench) memory(resident int64) float64 { return float64(resident) / float64(b.Size) }

func (b *bench) say(format string, arguments ...any) { fmt.Fprintf(b.out, format+"\n", arguments...) }
