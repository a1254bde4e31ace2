package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/internal/network/reach"
)

const (
	// DefaultHedge is the least that a Reader waits for a host before it also asks another.
	DefaultHedge = 20 * time.Millisecond

	refreshEvery = 5 * time.Second
	// refreshGap limits how often failing lookups send a Reader back to the relays.
	refreshGap = 250 * time.Millisecond
)

// Reader looks up rows in one region. It learns the hosts from the relays,
// splits each batch over their shards, and moves to another copy when a host
// is down, slow, overloaded or not ready. It is safe for concurrent use.
//
// Two copies may differ within the staleness bound, so successive lookups of a
// row can see its version fall. On any one host it never does.
//
// A Reader stays with one release of the model; see [Reader.Live].
type Reader struct {
	*connections
	release string
	// presumed says that no node could confirm the release when the reader began. Relays that are cut off, on disks from before
	// the first release, look like a cluster that has never had one. If that proves wrong, the reader refuses.
	presumed bool
	// borrowed says that the connections are another Reader's.
	borrowed bool
}

// connections is what the Readers of one region's releases share.
type connections struct {
	routes       atomic.Pointer[routes]
	hedgeDelay   hedgeDelay
	usualTimeout usualTimeout

	doubt   chan struct{} // asks for an early refresh
	stop    context.CancelFunc
	stopped chan struct{}
}

// NewReader connects to a region through any of its relays. The context bounds
// only this call. If the region cannot tell which of several releases is live, it waits up to 20 seconds, and then fails.
func NewReader(ctx context.Context, relays []string, options ...grpc.DialOption) (*Reader, error) {
	if len(relays) == 0 {
		return nil, errors.New("no relays: give the address of at least one relay of the region")
	}
	relays, err := reach.List(relays...)
	if err != nil {
		return nil, fmt.Errorf("relays: %w", err)
	}
	d := &discovery{options: options, given: relays, relays: map[string]*grpc.ClientConn{}, servers: map[string]*server{}}
	view, err := firstRoutes(ctx, d, relays)
	if err == nil {
		view, err = d.awaitLiveRelease(ctx, view)
	}
	if err != nil {
		d.close()
		return nil, err
	}
	r := &Reader{release: view.releases.live(), presumed: !view.releases.confirmed}
	r.connections = &connections{doubt: make(chan struct{}, 1), stopped: make(chan struct{})}
	r.routes.Store(view)
	r.SetHedge(DefaultHedge)
	ctx, r.stop = context.WithCancel(context.WithoutCancel(ctx))
	go r.follow(ctx, d)
	return r, nil
}

func firstRoutes(ctx context.Context, d *discovery, relays []string) (*routes, error) {
	for _, address := range relays {
		if err := d.addRelay(address); err != nil {
			return nil, err
		}
	}
	given := len(d.relays)
	view, err := d.refresh(ctx)
	if err != nil && reach.AwaitSlowNames(ctx, relays) {
		view, err = d.refresh(ctx)
	}
	if err == nil && len(d.relays) > given {
		return d.refresh(ctx)
	}
	return view, err
}

// follow keeps the routes current. While no relay answers, the last ones stand, and hosts tell of switches.
func (r *Reader) follow(ctx context.Context, d *discovery) {
	defer close(r.stopped)
	defer d.close()
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.doubt:
		case <-time.After(r.routes.Load().releases.refreshEvery()):
		}
		attempt, cancel := context.WithTimeout(ctx, connectTimeout)
		if view, err := d.refresh(attempt); err == nil {
			r.routes.Store(view)
		} else {
			r.routes.Store(d.withHostsReleases(ctx, *r.routes.Load()))
		}
		cancel()
		select {
		case <-ctx.Done():
		case <-time.After(refreshGap):
		}
	}
}

func (r *Reader) doubtRoutes() {
	select {
	case r.doubt <- struct{}{}:
	default:
	}
}

// Close ends the Reader's connections.
func (r *Reader) Close() error {
	if r.borrowed {
		return nil
	}
	r.stop()
	<-r.stopped
	return nil
}

// SetHedge sets how long to wait for a host before also asking another.
// A little above the usual 99th percentile is a good choice. While all hosts
// are slow the Reader waits longer, so as not to add to their load. It waits
// less for a host whose last call was cancelled, or ran out of time.
func (r *Reader) SetHedge(after time.Duration) {
	r.hedgeDelay.least.Store(int64(max(after, leastHedge)))
}

// Tables lists the cluster's tables.
func (r *Reader) Tables() []Table { return slices.Clone(r.routes.Load().tables) }

// Table describes the table that a lookup of this name would read.
func (r *Reader) Table(name string) (Table, error) {
	table, err := r.findTable(r.routes.Load(), name)
	if err != nil {
		r.doubtRoutes()
	}
	return table, err
}

// Lookup returns the rows with the given ids, which may repeat.
//
// If some rows could not be had from any host, it returns the rest together
// with an error, which wraps a [*NotReadyError] if a host refused. Rows.Hosts
// tells them apart. For an unknown table the rows are nil.
func (r *Reader) Lookup(ctx context.Context, table string, ids []uint64) (*Rows, error) {
	return only(r.LookupMany(ctx, []Query{{table, ids}}))
}

// LookupMany is Lookup for several tables. It returns rows for each query, in the same order.
//
// It makes one call to each host concerned, or more if that host's share is
// over 65,536 rows or 64 MiB. Each dense table has a call of its own, and the layers that one host holds of it must fit in that.
func (r *Reader) LookupMany(ctx context.Context, queries []Query) ([]*Rows, error) {
	view, all, err := r.prepare(queries)
	if err != nil {
		return nil, err
	}
	l := newLookup(ctx, view, &r.hedgeDelay, all)
	defer l.release()
	return all, r.run(ctx, l)
}

// LookupLayerAfter is Lookup for one dense layer, which is fetched only if its version is above the given one.
// Otherwise the answer has the layer's version, and an empty value.
func (r *Reader) LookupLayerAfter(ctx context.Context, table string, id, version uint64) (*Rows, error) {
	layer, _, err := r.lookupLayer(ctx, table, id, version, nil)
	return layer, err
}

// lookupLayer asks none of the hosts in except, and also returns the one that has answered.
func (r *Reader) lookupLayer(ctx context.Context, table string, id, version uint64, except []*server) (*Rows, *server, error) {
	view, all, err := r.prepare([]Query{{table, []uint64{id}}})
	if err != nil {
		return nil, nil, err
	}
	if all[0].Table.Dimension != 0 {
		return nil, nil, fmt.Errorf("table %q is not dense: use Lookup", table)
	}
	all[0].knownVersion = version
	l := newLookup(ctx, view, &r.hedgeDelay, all)
	defer l.release()
	l.except = except
	if err := r.run(ctx, l); err != nil {
		return all[0], nil, err
	}
	return all[0], l.sources[0].host(), nil
}

// prepare finds the tables of a lookup, in the routes that it will use.
func (r *Reader) prepare(queries []Query) (*routes, results, error) {
	view := r.routes.Load()
	all, err := newResults(queries, func(name string) (Table, error) { return r.findTable(view, name) })
	if err != nil {
		r.doubtRoutes()
		return nil, nil, err
	}
	all.noteWhereBaseIsMeant(queries, !r.presumed || view.releases.confirmed)
	return view, all, nil
}

func (r *Reader) run(ctx context.Context, l *lookup) error {
	l.isHasty = r.usualTimeout.isHasty(ctx)
	err := l.run(ctx)
	// An overloaded host is no news of the routes, and its relays need no more callers.
	if slices.ContainsFunc(l.failures, func(err error) bool { return !isOverload(err) }) {
		r.doubtRoutes()
	}
	return err
}
