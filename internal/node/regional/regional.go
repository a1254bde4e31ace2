// Package regional is what relays and hosts have in common: a replica that is
// loaded from checkpoints, kept fresh by feeds, and saved again.
package regional

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/machine/headroom"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/idcheck"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/status"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// pollEvery is how often a node looks for a checkpoint to write, or a change of readiness to log.
const pollEvery = 500 * time.Millisecond

var errLoading = errors.New("loading its checkpoints")

// Options describes a relay or host.
type Options struct {
	// Replica holds no partition yet.
	Replica *serving.Node
	// Holds lists the partitions to keep a copy of, until SetHolds.
	Holds  []partition.ID
	Folder disk.FS
	Owner  disk.Identity
	Saving Saving
	Port   *port.Port
	// Pacer paces feeds and checkpoints. It is nil on a relay that does not serve, which has no lookups to spare.
	Pacer *background.Pacer
	// Addresses, on a relay, returns those of the origin nodes and relays in its file. Adopt takes a folder whatever it was last used with.
	Addresses func() []string
	Adopt     bool
	// ForgetCatalog, on a host, says that the relays which the folder names must not be called.
	ForgetCatalog bool
}

// Node is a relay or host, apart from its services and its choice of peers.
type Node struct {
	Replica  *serving.Node
	Exchange *link.Exchange
	Cache    *checkpoint.Cache
	Cluster  *idcheck.Checker

	catalog *catalogCache
	seals   *sealSaver
	memory  *memoryWatch
	options Options
	log     *slog.Logger
	loaded  atomic.Bool
	holds   atomic.Pointer[[]partition.ID]
	// started and catalogConfirmed are for CatalogConfirmed.
	started          time.Duration
	catalogConfirmed atomic.Bool
	// recalled is what the copies knew once they were loaded.
	recalled map[partition.CopyID]history.Claim
	// unreadMarks is why the load has not begun, while it waits for a file that the system will not read.
	unreadMarks atomic.Pointer[error]
	// lostRowsTrouble is from the last saveLostRows.
	lostRowsTrouble atomic.Pointer[error]
	// adjusting is held while it is decided which copies the node holds.
	adjusting sync.Mutex
}

// Open acquires the data folder. The node holds no rows until Run.
func Open(options Options) (*Node, error) {
	log := options.Replica.Options().Log
	catalog := &catalogCache{node: options.Replica.Node, folder: options.Folder, log: log}
	cache, err := checkpoint.OpenCache(catalogFirst{options.Folder, catalog}, options.Owner, options.Replica.Options().Target, log)
	if err != nil {
		return nil, err
	}
	if err := checkAddresses(cache, options); err != nil {
		return nil, errors.Join(err, cache.Close())
	}
	n := &Node{Replica: options.Replica, Cache: cache, catalog: catalog, options: options, log: log, started: clock.Now()}
	if err := n.saveAddresses(); err != nil {
		log.Warn("cannot note that the data folder was adopted", "error", err)
	}
	n.memory = newMemoryWatch()
	n.Replica.SetRoom(n.memory.room)
	n.SetHolds(options.Holds)
	for _, p := range options.Holds {
		n.Replica.Hold(clock.Now(), partition.BaseModel.Copy(p))
	}
	shape := partition.Shape{Partitions: options.Owner.Partitions, Groups: options.Owner.Groups}
	n.Exchange = link.NewExchange(n.Replica.Node, options.Replica.Options().Self, shape, log)
	n.Exchange.Pacer, n.Exchange.Credentials = options.Pacer, options.Port.Credentials()
	n.seals = newSealSaver(func() error {
		seals, _ := n.Replica.Seals()
		return cache.SaveSeals(seals)
	}, n.Replica.SetSealsStuck, log)
	if options.Saving == SaveAlways {
		n.Exchange.SaveSeals = n.seals.ask
	}
	n.Cluster = idcheck.New(options.Replica.Options().Self.Role, cache.ClusterID(), func(id clusterid.ID) error {
		cache.SetClusterID(id)
		return nil // the cache writes no rows until it has written the id
	}, log)
	n.Exchange.Cluster = n.Cluster
	if credentials := options.Port.Credentials(); credentials != nil {
		n.Replica.SetNotary(trust.Notary{Credentials: credentials, Cluster: n.Cluster.ID})
	}
	catalog.label = func() string { return checkpoint.CatalogLabel(options.Replica.Options().Self.Cluster, n.Cluster.ID()) }
	if options.ForgetCatalog {
		catalog.forget()
	} else {
		catalog.load()
	}
	options.Port.Metrics.MustRegister(n.Exchange, status.Collector{Replica: n.Replica.Node})
	options.Port.Metrics.MustRegister(status.WrongFolderGauge(func() bool { return n.Cluster.Affiliation().Standing == clusterid.Foreign }))
	options.Port.Metrics.MustRegister(n.memory.gauges()...)
	registerMetrics(options.Port.Metrics, cache)
	return n, nil
}

// Close frees the rows and the data folder.
func (n *Node) Close() error {
	n.Replica.Close()
	return n.Cache.Close()
}

// Monitor exports the node's health, and returns the node as its monitor sees it.
// Trouble is the role's own, beside the disk's. Call it once, after the port's Ready is set.
func (n *Node) Monitor(trouble func() error) status.Node {
	node := status.Node{
		Self: n.options.Replica.Options().Self, Replica: n.Replica.Node, Exchange: n.Exchange,
		Trouble: func() error {
			return errors.Join(n.memory.trouble(), n.troubleWithLostRows(), n.Cache.Trouble(), trouble(), n.options.Port.Trouble())
		},
	}
	n.options.Port.Metrics.MustRegister(node.Gauges(n.options.Port.Ready)...)
	return node
}

// Ready returns why the node cannot vouch for all of its rows, or nil.
func (n *Node) Ready() error {
	if err := n.unreadMarks.Load(); err != nil {
		return *err
	}
	if !n.loaded.Load() && (n.memory.room.Short() || n.memory.room.Starved(starvedAfter) > 0) {
		return errNoRoomToLoad
	}
	if !n.loaded.Load() {
		return errLoading
	}
	if err := n.Cluster.Trouble(); err != nil {
		return err
	}
	return n.Replica.Ready(clock.Now())
}

// Run loads the checkpoints, and only then connects, so that peers send no
// more than the disk lacks. When ctx ends it disconnects and saves what has changed.
func (n *Node) Run(ctx context.Context) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	untilReturn, stop := context.WithCancel(ctx)
	defer stop()
	watching.Go(func() { n.watchMemory(untilReturn) })
	n.load(ctx)
	if ctx.Err() != nil {
		return nil
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return n.Exchange.Run(ctx, n.options.Port.Feeds) })
	tasks.Go(func() error { n.catalog.keepSaved(ctx); return nil })
	tasks.Go(func() error { n.catalog.keepSigned(ctx); return nil })
	tasks.Go(func() error { return n.catalog.awaitDamage(ctx) })
	tasks.Go(func() error { n.logReadiness(ctx); return nil })
	tasks.Go(func() error { headroom.WatchSpare(ctx, n.Replica.SetSpareMemory); return nil })
	tasks.Go(func() error { headroom.Trim(ctx); return nil })
	saverEnded := make(chan struct{})
	go func() {
		n.keepSaved(ctx)
		close(saverEnded)
	}()
	err := tasks.Wait()
	n.saveAtStop(saverEnded)
	return err
}

func (n *Node) logReadiness(ctx context.Context) {
	for wasReady := false; clock.Sleep(ctx, pollEvery); {
		err := n.Ready()
		if err == nil && !wasReady {
			n.log.Info("ready")
			n.Cluster.NoteReady()
		} else if err != nil && wasReady {
			n.log.Warn("no longer ready", "reason", err)
		}
		wasReady = err == nil
	}
}
