package link

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// A request of a few bytes can hold a partition's lock for milliseconds, and commits, lookups and pings need that lock.
// So the requests of one site's relays, or of its hosts, are handled one at a time, and for at most half of the time.
// The limit is not on a connection: a host can connect under any number of names, and anyone can connect again.

const (
	// requestBurst is how long requests may run without a rest, after a quiet time.
	requestBurst = time.Second
	// longestCharge is the most that one request counts for. More than that is a pause of this process.
	longestCharge = time.Second
)

// allowance is the time that some receivers may take from one partition.
type allowance struct {
	turn chan struct{} // has an element while a request is resting or being handled
	// paidAt is when the requests so far will have taken only half of the time. The turn guards it.
	paidAt time.Duration
	// droppingUntil is half a burst before paidAt, and can be read without the turn.
	droppingUntil atomic.Int64
}

// spend calls handle, after a rest if the allowance is used up. It does not if ctx ends first.
//
// A request that may be dropped is dropped instead, and well before the others have to rest. Honest hosts send those
// all the time, and their pings must not wait behind them.
func (a *allowance) spend(ctx context.Context, mayDrop bool, handle func()) {
	dropped := func() bool { return ctx.Err() != nil || mayDrop && clock.Now() < time.Duration(a.droppingUntil.Load()) }
	if dropped() {
		return
	}
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-ctx.Done():
		return
	}
	if dropped() {
		return
	}
	if rest := a.paidAt - requestBurst - clock.Now(); rest > 0 && !clock.Sleep(ctx, rest) {
		return
	}
	began := clock.Now()
	handle()
	now := clock.Now()
	took := min(now-began, longestCharge)
	a.paidAt = max(a.paidAt, now-took) + 2*took
	a.droppingUntil.Store(int64(a.paidAt - requestBurst/2))
}

// receivers names those that share allowances.
type receivers struct {
	role replica.Role
	site string
}

// allowancesOf returns, for each partition, the allowance that a peer shares. They outlast its connection.
func (x *Exchange) allowancesOf(remote replica.Identity) []allowance {
	x.mu.Lock()
	defer x.mu.Unlock()
	key := receivers{remote.Role, remote.Site}
	if x.allowances[key] == nil {
		x.allowances[key] = newAllowances(x.hello.Shape.Partitions)
	}
	return x.allowances[key]
}

func newAllowances(partitions int) []allowance {
	all := make([]allowance, partitions)
	for i := range all {
		all[i].turn = make(chan struct{}, 1)
	}
	return all
}

// dispatcher is a connection's [replica.Dispatcher]. Only its reader may use it.
type dispatcher struct {
	*workers
	ctx        context.Context // ends with the connection
	allowances []allowance
	// imports is nil unless the present frame brings rows from another site.
	imports *importCores
}

// Dispatch implements [replica.Dispatcher].
func (d *dispatcher) Dispatch(id partition.CopyID, handle func(*coding.Decoder)) {
	imports := d.imports
	if imports == nil {
		d.workers.Dispatch(id, handle)
		return
	}
	d.workers.Dispatch(id, func(decoder *coding.Decoder) { imports.run(func() { handle(decoder) }) })
}

// DispatchRequest implements [replica.Dispatcher].
func (d *dispatcher) DispatchRequest(id partition.CopyID, mayDrop bool, handle func(*coding.Decoder)) {
	// Other connections must not wait for a core through a rest.
	d.core.Release()
	d.pacer = nil
	d.workers.Dispatch(id, func(decoder *coding.Decoder) {
		d.allowances[id.Partition].spend(d.ctx, mayDrop, func() { handle(decoder) })
	})
}
