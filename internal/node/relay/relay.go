// Package relay is the process that brings rows into a region, once, and
// feeds them to the region's hosts. A relay that has a shard also answers
// lookups for it, as a host does, so a region needs no other machines.
package relay

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/machine/headroom"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/sites"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/lookup"
	"github.com/larkfeed/freshet/internal/node/namefile"
	"github.com/larkfeed/freshet/internal/node/regional"
	"github.com/larkfeed/freshet/internal/node/status"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// garbageBytes may gather between collections.
const garbageBytes = 16 << 20

var (
	errStarting    = errors.New("starting")
	errNoCatalog   = errors.New("this relay has not heard of the cluster's tables yet: check its link to the origin")
	errServesOther = errors.New("its file has changed what it serves: restart it")
)

// Options are a relay's command line.
type Options struct {
	ConfigPath, Name, Data string
	// Listen is the address to bind, if not the one in the configuration.
	Listen string
	// Adopt takes a data folder that was last used with none of the addresses in the configuration.
	Adopt    bool
	Security port.Security
	Log      *slog.Logger
}

type relay struct {
	freshetv1.UnimplementedDirectoryServiceServer
	self     placement.Relay
	region   string
	watcher  *config.Watcher
	node     *regional.Node
	importer *importer.Node
	monitor  *status.Relay
	disk     *diskWatch
	plan     atomic.Pointer[route.Plan]
	others   *otherHosts
	sites    *sites.Map
	// lookups and pacer are nil unless the relay serves.
	lookups *lookup.Service
	pacer   *background.Pacer
}

// Run runs a relay until ctx ends, and returns nil after a clean stop.
func Run(ctx context.Context, options Options) error {
	watcher, err := config.Watch(options.ConfigPath, options.Log)
	if err != nil {
		return err
	}
	r := &relay{watcher: watcher}
	entry, region, err := watcher.Current().Relay(options.Name)
	if err != nil {
		return fmt.Errorf("--name: %w", err)
	}
	r.self, r.region = entry, region.Name
	self := trust.Identity{Cluster: watcher.Current().Cluster, Role: trust.Relay, Site: r.region, Name: r.self.Name}
	if err := options.Security.Credentials.Allow(self); err != nil {
		return err
	}
	folder, err := disk.OS(options.Data)
	if err != nil {
		return fmt.Errorf("--data: %w", err)
	}
	namefile.Recall(folder)
	listener, err := r.listen(options)
	if err != nil {
		return err
	}
	nodeOptions := r.nodeOptions(folder, listener, options.Log)
	nodeOptions.Addresses, nodeOptions.Adopt = r.addresses, options.Adopt
	r.node, err = regional.Open(nodeOptions)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	r.disk = newDiskWatch(folder, watcher.Current().Staleness.Target)
	watcher.Region = r.region
	watcher.Recorded = r.node.Replica.Catalog
	r.node.Exchange.LacksCatalog = func() bool { return r.node.Replica.Catalog() == nil }
	r.node.Exchange.NoteRefused = r.importer.Senders.NoteRefused
	r.others = newOtherHosts(options.Security.Credentials)
	defer r.others.close()
	options.Log.Info("started", "region", r.region, "address", listener.Address(), "serves", r.self.Serves)
	return errors.Join(r.serve(ctx, listener, folder, options), r.node.Close())
}

// addresses returns those of the origin nodes and the relays in the relay's file.
func (r *relay) addresses() []string {
	cluster := r.watcher.Current()
	addresses := config.Addresses(cluster.Origin.Nodes)
	for _, region := range cluster.Regions {
		for _, listed := range region.Relays {
			addresses = append(addresses, listed.Address)
		}
	}
	return addresses
}

// listen opens the relay's port, with a lookup service on it if the relay serves.
func (r *relay) listen(options Options) (*port.Port, error) {
	address := cmp.Or(options.Listen, r.self.Address)
	if !r.self.Serves {
		return port.Listen(address, options.Security)
	}
	if err := options.Security.Credentials.AllowServing(); err != nil {
		return nil, err
	}
	r.lookups = lookup.New(r.self.Shard, func() error { return errStarting })
	r.pacer = background.NewPacer(r.watcher.Current().Staleness.Target)
	return port.Listen(address, options.Security, r.lookups.ServerOptions()...)
}

// serve runs the relay until stop ends. One that serves then keeps its feeds and lookups going until it has drained.
func (r *relay) serve(stop context.Context, listener *port.Port, folder disk.FS, options Options) error {
	cluster := r.watcher.Current()
	r.sites = sites.NewMap(r.region)
	r.apply(cluster)
	listener.Sites, listener.Charge = r.sites, r.node.Exchange.Charge
	listener.Ready, listener.CheckCluster = r.node.Ready, r.node.Cluster.CheckCaller
	var serving *status.Serving
	if r.lookups != nil {
		r.lookups.Register(listener, r.self.Name)
		r.lookups.Open(lookup.Source{Node: r.node, Pacer: r.pacer})
		serving = &status.Serving{Shard: r.self.Shard, Ready: r.lookups.Ready}
	}
	// A misplaced relay can be fresh through its sibling. It must not pass for ready, or a rolling restart would stop that sibling next.
	fresh := listener.Ready
	listener.Ready = func() error { return cmp.Or(r.misplaced(), fresh()) }
	r.monitor = status.NewRelay(r.node.Monitor(r.trouble), cluster.Partitions, serving)
	listener.Metrics.MustRegister(r.monitor.Gauge(r.regionsHosts))
	freshetv1.RegisterDirectoryServiceServer(listener.GRPC, r)

	ctx, finish := context.WithCancel(context.WithoutCancel(stop))
	defer finish()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return listener.Serve(ctx) })
	tasks.Go(func() error { return r.node.Run(ctx) })
	tasks.Go(func() error { r.watcher.Run(ctx, r.apply); return nil })
	tasks.Go(func() error { r.holdShare(ctx); return nil })
	tasks.Go(func() error { watchProcess(ctx, r.node.Replica.Node); return nil })
	go r.disk.run(ctx)
	tasks.Go(func() error { r.monitor.Run(ctx); return nil })
	tasks.Go(func() error { r.monitor.RememberHosts(ctx, disk.WhileSigned(folder)); return nil })
	tasks.Go(func() error { r.followHosts(ctx, disk.WhileSigned(folder), options.Adopt); return nil })
	tasks.Go(func() error { namefile.Keep(ctx, folder); return nil })
	tasks.Go(func() error { headroom.Limit(ctx, garbageBytes); return nil })
	select {
	case <-stop.Done():
		if r.lookups != nil {
			r.lookups.Drain(options.Log)
		}
		finish()
	case <-ctx.Done():
	}
	return tasks.Wait()
}

// trouble returns what an operator should put right, or nil.
func (r *relay) trouble() error {
	cluster := r.watcher.Current()
	return errors.Join(r.disk.trouble(clock.Now()), r.watcher.Refusal(), cluster.Disagreement(r.node.Replica.Catalog()), cmp.Or(r.outdated(cluster), r.misplaced()))
}

// holdShare lets the relay spend its part of the links out of its region. That part follows its work, even
// on the link to the origin: it pays for the acknowledgements, and so limits how much the relay can take in.
func (r *relay) holdShare(ctx context.Context) {
	for range clock.Ticks(ctx, loan.Term/40) {
		share := r.importer.Loans.Share(clock.Now(), r.importer.Senders.Count())
		share.WayBack = r.watcher.Current().Origin.Site
		r.node.Exchange.SetShare(share)
	}
}

// apply puts in force the parts of a configuration that may change, and the relays that the origin has recorded.
func (r *relay) apply(cluster *config.Config) {
	recorded := r.node.Replica.Catalog()
	partitions := r.partitionsToHold(cluster, cluster.Membership(recorded, r.region))
	r.node.SetHolds(partitions)
	r.node.Exchange.SetPeers(r.peers(cluster, recorded, partitions))
	r.node.Exchange.SetCallers(r.callers(cluster, recorded, partitions))
	r.node.Exchange.SetReverseBudgets(cluster.BudgetsTo(r.region))
	r.sites.Set(cluster.Sites())
	r.node.Exchange.SetTunnel(cluster.TunnelHeaders)
	lowered := r.node.Exchange.SetBudgets(cluster.Budgets(r.region), 0)
	if lowered {
		r.node.Replica.NoteLoweredBudget()
	}
	r.plan.Store(route.NewPlan(cluster.WithImporters(recorded).Topology()))
	r.importer.Senders.Set(cluster.Senders(recorded))
	r.node.Replica.SetWeights(cluster.Weights())
}

func (r *relay) nodeOptions(folder disk.FS, listener *port.Port, log *slog.Logger) regional.Options {
	cluster := r.watcher.Current()
	inFile := cluster.Membership(nil, r.region).Relays
	holders := inFile.Holders(cluster.Shape())
	options := importer.Options{
		Options: cluster.Replica(replica.Relay, r.region, config.Node{Name: r.self.Name, Address: r.self.Address}),
		Relays:  func(p partition.ID) []string { return holders[p].Names() },
		Route: func(p partition.ID, view route.View) route.Choice {
			return r.plan.Load().Choose(r.region, p, view)
		},
		Serves:   r.self.Serves,
		NoRefill: cluster.Feeds.NoRefill,
		Lenders:  cluster.Lenders(),
	}
	options.Log = log
	_, _ = rand.Read(options.Secret[:]) // it never fails
	r.importer = importer.New(options)
	return regional.Options{
		Replica: r.importer.Node,
		Holds:   inFile.Held(cluster.Shape(), r.self.Name),
		Folder:  folder,
		Owner: disk.Identity{
			Cluster: cluster.Cluster, Role: "relay", Node: r.self.Name, Region: options.Self.Site, Partitions: cluster.Partitions, Groups: cluster.Groups,
		},
		Port:  listener,
		Pacer: r.pacer,
	}
}
