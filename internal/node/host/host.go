// Package host is the process that holds one shard and answers lookups.
//
// A host has no configuration. It asks a relay for the shape of the cluster,
// and takes each partition's rows from whichever of its relays imports them.
//
// A start goes: directory.join asks the relays, regional.Node.Run loads the disk and connects, and then each
// partition's copy must prove that it may answer. That proof is explained at the top of package feeding/serving.
package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/machine/headroom"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/reach"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/lookup"
	"github.com/larkfeed/freshet/internal/node/namefile"
	"github.com/larkfeed/freshet/internal/node/regional"
	"github.com/larkfeed/freshet/internal/node/status"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// garbageBytes may gather between collections.
const garbageBytes = 8 << 20

// Options are a host's command line.
type Options struct {
	Region string
	Shard  partition.Shard
	// Relay is the address of any relay of the region, or several with commas between.
	Relay        string
	Data, Listen string
	// Advertise is where clients reach the host, if not at Listen.
	Advertise string
	// Name must be unique in the cluster. It defaults to that in the certificate, or else the advertised address.
	Name     string
	Security port.Security
	Log      *slog.Logger

	// wallError is added to the wall clock, so that a test can step it.
	wallError func() time.Duration
}

type host struct {
	freshetv1.UnimplementedDirectoryServiceServer
	options       Options
	name, address string
	folder        disk.FS
	port          *port.Port
	lookups       *lookup.Service
	directory     *directory
	// node is nil until a relay has described the cluster.
	node atomic.Pointer[regional.Node]
	// ownRelays is those of its shard, as followRelays last found them.
	ownRelays atomic.Pointer[[]link.Remote]
}

// Run runs a host until ctx ends, and returns nil after a clean stop.
func Run(ctx context.Context, options Options) error {
	relays, err := reach.List(options.Relay)
	if err != nil {
		return fmt.Errorf("--relay: %w: give the HOST:PORT of any relay of the region", err)
	}
	options.Relay = strings.Join(relays, ",")
	folder, err := disk.OS(options.Data)
	if err != nil {
		return fmt.Errorf("--data: %w", err)
	}
	namefile.Recall(folder)
	h := &host{options: options, folder: folder, directory: newDirectory(options, folder)}
	h.lookups = lookup.New(options.Shard, h.directory.waiting)
	listener, err := port.Listen(options.Listen, options.Security, h.lookups.ServerOptions()...)
	if err != nil {
		return err
	}
	h.port = listener
	h.address, err = advertised(options.Advertise, listener.Address())
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	h.name = cmp.Or(options.Name, h.address)
	if own := options.Security.Credentials; own != nil {
		h.name = cmp.Or(options.Name, own.Name, h.address)
		// The cluster is whichever the certificate is for: no relay of another will answer.
		if err := own.Covers(trust.Host, options.Region, h.name); err != nil {
			return errors.Join(fmt.Errorf("--tls: %w", err), listener.Close())
		}
	}
	options.Log.Info("started", "region", options.Region, "shard", options.Shard.String(), "address", h.address)
	return h.serve(ctx)
}

// advertised returns the address to give to clients.
func advertised(chosen, bound string) (string, error) {
	machine, number, err := net.SplitHostPort(cmp.Or(chosen, bound))
	if err == nil && (machine == "" || net.ParseIP(machine).IsUnspecified()) {
		machine, err = os.Hostname()
	}
	if err == nil && chosen != "" {
		err = reach.Check(reach.WithHost(chosen))
	}
	if err != nil {
		return "", fmt.Errorf("--advertise: %w: give the HOST:PORT at which clients reach this host", err)
	}
	return net.JoinHostPort(machine, number), nil
}

// serve keeps feeds and lookups going until the host has drained.
func (h *host) serve(stop context.Context) error {
	h.port.CheckCluster, h.port.Sites = h.checkCluster, h.directory.sites
	freshetv1.RegisterDirectoryServiceServer(h.port.GRPC, h)
	report.RegisterAnnouncementServiceServer(h.port.GRPC, &h.directory.announced)
	h.lookups.Register(h.port, h.name)

	running, finish := context.WithCancel(context.WithoutCancel(stop))
	defer finish()
	tasks, running := errgroup.WithContext(running)
	tasks.Go(func() error { return h.port.Serve(running) })
	tasks.Go(func() error { return h.joinAndRun(running) })
	tasks.Go(func() error { headroom.Limit(running, garbageBytes); return nil })
	select {
	case <-stop.Done():
		h.lookups.Drain(h.options.Log)
		finish()
	case <-running.Done():
	}
	err := tasks.Wait()
	if node := h.node.Load(); node != nil {
		err = errors.Join(err, node.Close())
	}
	return err
}

// joinAndRun joins the cluster and keeps the shard fresh until ctx ends.
func (h *host) joinAndRun(ctx context.Context) error {
	cluster, err := h.directory.join(ctx)
	if cluster == nil {
		return err
	}
	node, err := h.open(cluster)
	if err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return node.Run(ctx) })
	tasks.Go(func() error { namefile.Keep(ctx, h.folder); return nil })
	tasks.Go(func() error { h.followRelays(ctx, node); return nil })
	tasks.Go(func() error {
		h.directory.follow(ctx, node.Cluster.ID, func(described *freshetv1.DescribeResponse) bool {
			return node.Ready() == nil && describesAllRelays(described, node.Replica.Catalog())
		})
		return nil
	})
	tasks.Go(func() error {
		status.ReportHost(ctx, node.Monitor(h.directory.Trouble), h.options.Shard, h.lookups.Ready, h.isOwnRelay)
		return nil
	})
	return tasks.Wait()
}

func (h *host) open(cluster *freshetv1.DescribeResponse) (*regional.Node, error) {
	partitions, groups := int(cluster.Partitions), int(cluster.Groups)
	if h.options.Shard.Count > partitions {
		return nil, fmt.Errorf("--shard: the cluster's %d partitions cannot make %d shards: use at most %[1]d", partitions, h.options.Shard.Count)
	}
	holds, pacer := h.options.Shard.Partitions(partitions), background.NewPacer(cluster.Target.AsDuration())
	holders := config.DescribedMembership(cluster).Relays.Holders(partition.Shape{Partitions: partitions, Groups: groups})
	node, err := regional.Open(regional.Options{
		Replica: serving.NewHost(serving.HostOptions{
			Options: replica.Options{
				Self: replica.Identity{
					Cluster: cluster.Fingerprint, Name: h.name, Site: h.options.Region, Address: h.address,
					Role: replica.Host, Incarnation: rand.Uint64(),
				},
				Partitions: partitions,
				Groups:     groups,
				Target:     cluster.Target.AsDuration(),
				Bound:      cluster.Bound.AsDuration(),
				Wall:       h.readWall,
				Log:        h.options.Log,
			},
			Relays: func(p partition.ID) []string { return holders[p].Names() },
		}),
		Holds:  holds,
		Folder: h.folder,
		// The name is left out: it often follows an address that a restart changes.
		Owner: disk.Identity{
			Cluster: cluster.Cluster, Role: "host", Node: fmt.Sprintf("%s, shard %s", h.options.Region, h.options.Shard),
			Partitions: partitions, Groups: groups,
		},
		Saving:        regional.SaveAtStop,
		Port:          h.port,
		Pacer:         pacer,
		ForgetCatalog: h.directory.redirected,
	})
	if err != nil {
		return nil, err
	}
	h.node.Store(node)
	h.lookups.Open(lookup.Source{Node: node, Pacer: pacer})
	return node, nil
}

// checkCluster lets all pass while the host has no id, since it then refuses every lookup in the usual way.
func (h *host) checkCluster(id clusterid.ID) error {
	if node := h.node.Load(); node != nil && node.Cluster.ID() != clusterid.None {
		return node.Cluster.CheckCaller(id)
	}
	return nil
}

// Describe repeats what a relay said, with this host as the only one.
func (h *host) Describe(_ context.Context, request *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	node := h.node.Load()
	if node == nil {
		return nil, h.lookups.Refuse(h.directory.waiting())
	}
	description := h.directory.describe()
	description.ReleasesUnconfirmed = !node.CatalogConfirmed()
	config.Overlay(description, node.Replica.Catalog(), request) // if it has no catalog yet, the relay had one
	node.Cluster.Describe(description)
	h.lookups.DescribeAsHost(description, h.address)
	return description, nil
}

func (h *host) readWall() time.Duration {
	if h.options.wallError == nil {
		return clock.Wall()
	}
	return clock.Wall() + h.options.wallError()
}
