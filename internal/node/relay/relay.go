// Package relay is the process that brings rows into a region, once, and
// feeds them to the region's hosts.
package relay

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/machine/headroom"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/regional"
	"github.com/larkfeed/freshet/internal/node/status"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// garbageBytes may gather between collections.
const garbageBytes = 16 << 20

// Options are a relay's command line.
type Options struct {
	ConfigPath, Name, Data string
	// Listen is the address to bind, if not the one in the configuration.
	Listen   string
	Security port.Security
	Log      *slog.Logger
}

type relay struct {
	freshetv1.UnimplementedDirectoryServiceServer
	self     config.Node
	region   config.Region
	watcher  *config.Watcher
	node     *regional.Node
	importer *importer.Node
	catalog  catalogCache
	monitor  *status.Relay
	plan     atomic.Pointer[route.Plan]
}

// Run runs a relay until ctx ends, and returns nil after a clean stop.
func Run(ctx context.Context, options Options) error {
	watcher, err := config.Watch(options.ConfigPath, options.Log)
	if err != nil {
		return err
	}
	r := &relay{watcher: watcher}
	if r.self, r.region, err = watcher.Current().Relay(options.Name); err != nil {
		return fmt.Errorf("--name: %w", err)
	}
	self := trust.Identity{Cluster: watcher.Current().Cluster, Role: trust.Relay, Site: r.region.Name, Name: r.self.Name}
	if err := options.Security.Credentials.Allow(self); err != nil {
		return err
	}
	folder, err := disk.OS(options.Data)
	if err != nil {
		return fmt.Errorf("--data: %w", err)
	}
	listener, err := port.Listen(cmp.Or(options.Listen, r.self.Address), options.Security)
	if err != nil {
		return err
	}
	if r.node, err = regional.Open(r.nodeOptions(folder, listener, options.Log)); err != nil {
		return errors.Join(err, listener.Close())
	}
	r.catalog = catalogCache{node: r.node.Replica.Node, folder: folder, label: r.catalogLabel, log: options.Log}
	r.catalog.load()
	watcher.Recorded = r.node.Replica.Catalog
	options.Log.Info("started", "region", r.region.Name, "address", listener.Address())
	return errors.Join(r.serve(ctx, listener), r.node.Close())
}

func (r *relay) serve(ctx context.Context, listener *port.Port) error {
	r.apply(r.watcher.Current())
	listener.Ready, listener.CheckCluster = r.node.Ready, r.node.Cluster.CheckCaller
	r.monitor = status.NewRelay(r.node.Monitor(r.trouble), r.watcher.Current().Partitions)
	listener.Metrics.MustRegister(r.monitor.Gauge())
	freshetv1.RegisterDirectoryServiceServer(listener.GRPC, r)

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return listener.Serve(ctx) })
	tasks.Go(func() error { return r.node.Run(ctx) })
	tasks.Go(func() error { r.watcher.Run(ctx, r.apply); return nil })
	tasks.Go(func() error { r.catalog.keepSaved(ctx); return nil })
	tasks.Go(func() error { r.holdShare(ctx); return nil })
	tasks.Go(func() error { r.monitor.Run(ctx); return nil })
	tasks.Go(func() error { headroom.Limit(ctx, garbageBytes); return nil })
	return tasks.Wait()
}

// trouble returns what an operator should put right, or nil.
func (r *relay) trouble() error {
	return errors.Join(r.watcher.Refusal(), r.watcher.Current().Disagreement(r.node.Replica.Catalog()))
}

// holdShare lets the relay spend its part of the links out of its region. Where
// those carry rows, that part is on loan, and a dead relay's goes to its heir.
func (r *relay) holdShare(ctx context.Context) {
	_, lends := r.watcher.Current().Inherits()[r.self.Name]
	for range clock.Ticks(ctx, loan.Term/40) {
		senders := r.importer.Senders.Count()
		each := 1 / float64(senders)
		share := link.Share{Senders: senders, Kept: each}
		if lends {
			shares, until := r.importer.Loans.Shares(clock.Now())
			share.Kept, share.Fraction, share.Until = each*loan.Kept, each*shares, until
		}
		r.node.Exchange.SetShare(share)
	}
}

// apply puts in force the parts of a configuration that may change.
func (r *relay) apply(cluster *config.Config) {
	r.node.Exchange.SetPeers(r.peers(cluster))
	r.node.Exchange.SetBudgets(cluster.Budgets(r.region.Name), 0)
	r.plan.Store(route.NewPlan(cluster.Topology()))
	r.importer.Senders.Set(cluster.Senders())
	r.node.Replica.SetWeights(cluster.Weights())
}

func (r *relay) nodeOptions(folder disk.FS, listener *port.Port, log *slog.Logger) regional.Options {
	cluster := r.watcher.Current()
	holders := func(p partition.ID) []string {
		pair := cluster.RelaysOf(r.region, p)
		return []string{pair[0].Name, pair[1].Name}
	}
	options := importer.Options{
		Options: cluster.Replica(replica.Relay, r.region.Name, r.self),
		Relays:  holders,
		Route: func(p partition.ID, view route.View) route.Choice {
			return r.plan.Load().Choose(r.region.Name, p, view)
		},
		NoRefill: cluster.Feeds.NoRefill,
		Inherits: cluster.Inherits(),
	}
	options.Log = log
	_, _ = rand.Read(options.Secret[:]) // it never fails
	r.importer = importer.New(options)
	return regional.Options{
		Replica: r.importer.Node,
		Holds: slices.DeleteFunc(partition.All(cluster.Partitions), func(p partition.ID) bool {
			return !slices.Contains(holders(p), r.self.Name)
		}),
		Folder: folder,
		Owner: disk.Identity{
			Cluster: cluster.Cluster, Role: "relay", Node: r.self.Name, Partitions: cluster.Partitions, Groups: cluster.Groups,
		},
		Port: listener,
	}
}

// peers lists whom the relay dials: every origin node, and the relays of its
// own and linked regions. Of two relays the one with the lower name dials.
func (r *relay) peers(cluster *config.Config) []link.Remote {
	var peers []link.Remote
	for _, node := range cluster.Origin.Nodes {
		peers = append(peers, link.Remote{Name: node.Name, Site: cluster.Origin.Site, Address: node.Address})
	}
	budgets := cluster.Budgets(r.region.Name)
	for _, region := range cluster.Regions {
		if _, linked := budgets[region.Name]; !linked && region.Name != r.region.Name {
			continue
		}
		for _, node := range region.Relays {
			if r.self.Name < node.Name {
				peers = append(peers, link.Remote{Name: node.Name, Site: region.Name, Address: node.Address})
			}
		}
	}
	return peers
}

// Describe tells hosts and clients the shape of the cluster.
func (r *relay) Describe(_ context.Context, request *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	description := r.watcher.Current().Describe(r.self.Name)
	if r.node.Cluster.Claim().Standing == clusterid.Foreign {
		return nil, grpcstatus.Errorf(codes.Unavailable, "%s is not ready: %v", r.self.Name, r.node.Cluster.Trouble())
	}
	if !config.Overlay(description, r.node.Replica.Catalog(), request) {
		return nil, errNoCatalog
	}
	r.node.Cluster.Describe(description)
	if !request.WithoutHosts {
		description.Hosts = r.monitor.Hosts()
	}
	return description, nil
}

func (r *relay) catalogLabel() string {
	return r.watcher.Current().Fingerprint() + ", " + r.node.Cluster.ID().Describe()
}
