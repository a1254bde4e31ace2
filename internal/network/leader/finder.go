// Package leader gets calls to the origin node that leads a group.
//
// A timeout cannot tell a paused leader from a busy one. So a Finder watches
// every node, and gives up on a call the moment another node claims a higher term.
// A publish whose leader is out of reach goes through a node that reaches it.
package leader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

const (
	// detourAfter is how long a leader must be known of only through other nodes before publishes go
	// through one. It is above silence, after which those nodes forget a leader that has died.
	detourAfter = silence + 2*time.Second
)

var errNoLeader = errors.New("no origin node leads it: `freshet status` says why")

// Finder follows which node leads each group. It is safe for concurrent use.
type Finder struct {
	// clocks has a *Clock for each group that has been published to.
	clocks sync.Map
	burst  burst

	dial     func(address string) (*grpc.ClientConn, error)
	ctx      context.Context
	stop     context.CancelFunc
	watchers sync.WaitGroup
	dials    dialWindow
	client   uint64 // see freshetv1.WatchLeadersRequest

	mu    sync.Mutex
	nodes map[string]*announcement // by address; nil while a node is out of reach
	terms map[route]*term
	// claims has the highest in nodes, for each group that a way has been chosen to.
	claims map[int]*claims
	// hiddenSince says for each group since when other nodes have reached a later leader than the Finder has.
	hiddenSince map[int]time.Time
	// streams carry the publishes to each node.
	streams map[*grpc.ClientConn]*nodeStream
	// lost is why a watch last ended.
	lost error
	// grids are the last that came from the leader of group 0.
	grids map[string]*freshetv1.Grid
}

// announcement is a node's last word on one connection.
type announcement struct {
	connection *grpc.ClientConn
	terms      map[uint32]uint64
	grids      map[string]*freshetv1.Grid
	// reached and reachedGrids are the same of the leaders that it reaches.
	reached      map[uint32]uint64
	reachedGrids map[string]*freshetv1.Grid
}

// route is the way to a group's leader, for calls that another node can pass on, or for those that it cannot.
type route struct {
	group     int
	mayDetour bool
}

// term is a time during which a group has one leader, or none.
type term struct {
	connection *grpc.ClientConn // nil for none
	ctx        context.Context
	end        context.CancelFunc
}

// NewFinder starts to watch the given origin nodes, and any that they name.
func NewFinder(addresses []string, dial func(address string) (*grpc.ClientConn, error)) *Finder {
	f := &Finder{dial: dial, client: rand.Uint64(), nodes: map[string]*announcement{}, terms: map[route]*term{}, hiddenSince: map[int]time.Time{}}
	f.streams, f.claims = map[*grpc.ClientConn]*nodeStream{}, map[int]*claims{}
	f.ctx, f.stop = context.WithCancel(context.Background())
	f.mu.Lock()
	defer f.mu.Unlock()
	f.watchAll(addresses)
	return f
}

// Close ends all calls and connections.
func (f *Finder) Close() {
	f.stop()
	f.watchers.Wait()
}

// Do makes a call to a group's leader, again and again, until it succeeds,
// fails for good, or ctx ends. The call must be safe to repeat.
func (f *Finder) Do(ctx context.Context, group int, call func(context.Context, *grpc.ClientConn) error) error {
	return f.do(ctx, route{group: group}, call)
}

// DoPublish is Do for a stream of PublishToGroup, whose requests must set PassOn: it may be sent to a node that does not lead.
func (f *Finder) DoPublish(ctx context.Context, group int, call func(context.Context, *grpc.ClientConn) error) error {
	return f.do(ctx, route{group: group, mayDetour: true}, call)
}

func (f *Finder) do(ctx context.Context, to route, call func(context.Context, *grpc.ClientConn) error) error {
	group := to.group
	var retries backoff
	var last *term
	var refusal error // the last that a node gave, since ctx may end in the middle of an attempt, which then says nothing
	for {
		term := f.current(to)
		if term != last {
			last = term
			retries.meetLeader()
		}
		var err error
		var pause <-chan time.Time // with no leader there is none: the end of the term wakes the call
		if term.connection == nil {
			err = f.whyNoLeader()
			if status.Code(err) == codes.PermissionDenied {
				return err
			}
		} else {
			attempt, cancel := context.WithCancel(ctx)
			release := context.AfterFunc(term.ctx, cancel)
			err = call(attempt, term.connection)
			release()
			cancel()
			if !Transient(err) {
				return err
			}
			if code := status.Code(err); code != codes.Canceled && code != codes.DeadlineExceeded {
				refusal = err
			} else if refusal != nil {
				err = fmt.Errorf("%v; before that: %v", err, refusal)
			}
			pause = time.After(retries.pause(Now(), err))
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("group %d: %w (%v)", group, ctx.Err(), err)
		case <-term.ctx.Done():
		case <-pause:
		}
		if f.ctx.Err() != nil {
			return fmt.Errorf("group %d: the connections were closed: %w", group, f.ctx.Err())
		}
	}
}

// Grid returns a table's grid, as the leader of group 0 last gave it. The grids
// come with that node's claim to lead, so they are known once a call has reached it.
func (f *Finder) Grid(table string) (grid *freshetv1.Grid, isListed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	grid, isListed = f.grids[table]
	return grid, isListed
}

// Transient reports whether a call that failed with err may succeed if repeated.
func Transient(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable, codes.ResourceExhausted, codes.Aborted, codes.Canceled, codes.DeadlineExceeded:
		return true
	}
	return false
}

// whyNoLeader tells a group without a leader from a caller that no node will talk to.
func (f *Finder) whyNoLeader() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, node := range f.nodes {
		if node != nil {
			return errNoLeader
		}
	}
	return cmp.Or(f.lost, errNoLeader)
}

// Leader returns the connection to a group's leader, or nil, and a context that ends when that is no longer so.
func (f *Finder) Leader(group int) (*grpc.ClientConn, context.Context) {
	term := f.current(route{group: group})
	return term.connection, term.ctx
}

// Reached returns the term of each group's leader that the Finder has a connection to, and the grids.
func (f *Finder) Reached() (terms map[uint32]uint64, grids map[string]*freshetv1.Grid) {
	f.mu.Lock()
	defer f.mu.Unlock()
	terms = map[uint32]uint64{}
	for _, node := range f.nodes {
		if node != nil {
			for group, term := range node.terms {
				terms[group] = max(terms[group], term)
			}
		}
	}
	return terms, f.grids
}

func (f *Finder) current(to route) *term {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.terms[to] == nil {
		r := &term{connection: f.choose(to)}
		r.ctx, r.end = context.WithCancel(f.ctx)
		f.terms[to] = r
	}
	return f.terms[to]
}

// choose returns the node with the highest claim to lead, unless that has long been lower than a term that another node reaches.
func (f *Finder) choose(to route) *grpc.ClientConn {
	best := f.claimsTo(to.group)
	if !to.mayDetour {
		return best.led.connection
	}
	if best.reached.term <= best.led.term {
		delete(f.hiddenSince, to.group)
		return best.led.connection
	}
	if f.hiddenSince[to.group].IsZero() {
		f.hiddenSince[to.group] = time.Now()
	}
	if time.Since(f.hiddenSince[to.group]) < detourAfter {
		return best.led.connection
	}
	return best.reached.connection
}

// Addresses returns those of the nodes that were given, and of all that they have named.
func (f *Finder) Addresses() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Sorted(maps.Keys(f.nodes))
}

// watchAll begins to follow the nodes that are new. It takes them in random order, so that clients spread over the nodes.
func (f *Finder) watchAll(addresses []string) {
	for _, i := range rand.Perm(len(addresses)) {
		address := addresses[i]
		if _, watched := f.nodes[address]; watched {
			continue
		}
		f.nodes[address] = nil
		turn, endDial := f.dials.join()
		f.watchers.Go(func() {
			select {
			case <-turn:
				f.follow(address, endDial)
			case <-f.ctx.Done():
			}
		})
	}
}

// follow watches a node on one connection after another.
func (f *Finder) follow(address string, endDial func()) {
	defer time.AfterFunc(silence, endDial).Stop() // so that a run of silent nodes holds the others up no longer
	var redials backoff
	for f.ctx.Err() == nil {
		f.watch(address, endDial)
		endDial()
		select {
		case <-f.ctx.Done():
		case <-time.After(redials.redialPause(Now())):
		}
	}
}

// watch follows one node for as long as one connection lasts. The node then
// claims nothing, and callers wait for one that does.
func (f *Finder) watch(address string, onAnswer func()) {
	connection, err := f.dial(address)
	if err != nil {
		return
	}
	defer connection.Close()
	defer f.record(address, nil, nil)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	silent := time.AfterFunc(handshakeTimeout, cancel)
	defer silent.Stop()
	var limit silenceLimit
	heardAt := Now()

	stream, news, err := f.beginWatch(ctx, connection, onAnswer)
	for ; err == nil; news, err = stream.Recv() {
		silent.Reset(limit.after(Now() - heardAt))
		heardAt = Now()
		onAnswer()
		if news.Unchanged {
			f.reviewDetours()
		} else {
			f.record(address, &announcement{connection, news.Terms, news.Grids, news.Reached, news.ReachedGrids}, news.Origins)
		}
	}
	f.noteLost(err)
}

// beginWatch returns a stream and its first answer. A node that is up but not ready is asked again on the same connection, until ctx ends.
// Before `freshet init` all nodes refuse each other, and a handshake for each refusal would take the cores that they need to get ready.
func (f *Finder) beginWatch(ctx context.Context, connection *grpc.ClientConn, onRefusal func()) (
	stream freshetv1.PublishService_WatchLeadersClient, first *freshetv1.WatchLeadersResponse, err error,
) {
	var retries backoff
	for {
		stream, err = freshetv1.NewPublishServiceClient(connection).WatchLeaders(ctx, &freshetv1.WatchLeadersRequest{Client: f.client, OnlyChanges: true})
		if err == nil {
			first, err = stream.Recv()
		}
		if status.Code(err) != codes.Unavailable || connection.GetState() != connectivity.Ready {
			return stream, first, err
		}
		f.noteLost(err)
		onRefusal()
		select {
		case <-ctx.Done():
			return nil, nil, err
		case <-time.After(retries.redialPause(Now())):
		}
	}
}

func (f *Finder) noteLost(why error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lost = why
}

func (f *Finder) record(address string, node *announcement, origins []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.nodes[address] = node
	f.watchAll(origins)
	f.reroute(f.weighClaims(address))
}

// reviewDetours lets time pass. It alone can change a route only while some leader is hidden.
func (f *Finder) reviewDetours() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.hiddenSince) > 0 {
		f.reroute(nil)
	}
}

// reroute takes the grids from the way to group 0, and ends the calls whose way has changed. The lock is held.
// A way can have changed only for the groups of which there is news, and for those whose leader is hidden.
func (f *Finder) reroute(news []int) {
	toFirstGroup := f.choose(route{group: 0, mayDetour: true})
	for _, node := range f.nodes {
		if node == nil || node.connection != toFirstGroup {
			continue
		}
		f.grids = node.grids
		if node.reached[0] > node.terms[0] {
			f.grids = node.reachedGrids
		}
	}
	for _, group := range slices.AppendSeq(news, maps.Keys(f.hiddenSince)) {
		for _, to := range []route{{group, false}, {group, true}} {
			if term := f.terms[to]; term != nil && f.choose(to) != term.connection {
				f.endTerm(to)
			}
		}
	}
	if status.Code(f.lost) == codes.PermissionDenied { // calls that wait for a leader may have to fail now
		for to, term := range f.terms {
			if term.connection == nil {
				f.endTerm(to)
			}
		}
	}
}

func (f *Finder) endTerm(to route) {
	f.terms[to].end()
	delete(f.terms, to)
}
