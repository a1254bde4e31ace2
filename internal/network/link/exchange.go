// Package link connects a node to its peers over TCP, within the budgets.
//
// A connection opens with a hello each way, and then carries the replica's frames:
//
//	hello:  port.FeedByte, length (2 bytes, big-endian), JSON
//	frame:  length (uvarint), bytes
//
// Under TLS the caller first sends, in the clear, a StartTLS hello that has only its
// site. Then comes the handshake, and all the rest is inside TLS.
//
// Between sites every byte, handshakes and hellos included, waits for a turn from package
// budget. A frame is asked for only during a turn, so that rows are chosen at
// the last moment. Inside a site there is no budget.
package link

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/precedence"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/admission"
	"github.com/larkfeed/freshet/internal/network/idcheck"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// Share is this node's part of every budget out of its site.
type Share = budget.Share

// Usage is what this node has sent on one link, and under which budget.
type Usage = budget.Usage

// Remote is a node to keep a connection to.
type Remote struct{ Name, Site, Address string }

// peer is the replica's end of one connection. See [replica.Peer].
type peer interface {
	SetDispatcher(replica.Dispatcher)
	Receive(now time.Duration, frame []byte) error
	ReceivedBulk() bool
	ReceivedReplay() bool
	IntakeBehind(now time.Duration)
	Next(now time.Duration, dst []byte, bytesPerSecond float64) []byte
	RestUntil() time.Duration
	Claim() precedence.Claim
	SetHeld(held time.Duration, resentBytes int64)
	SetUnused(time.Duration)
	WriteWaited(forNetwork, forReceiver time.Duration)
	RemoteHeld(now time.Duration) bool
	Close()
}

// Exchange holds all of a node's feed connections. It is safe for concurrent use.
type Exchange struct {
	// Pacer, if set before Run, keeps the work of connections out of the way of lookups.
	Pacer *background.Pacer

	// Credentials, if set before Run, puts every connection under TLS.
	Credentials *trust.Credentials

	// Cluster, if set before Run, admits only nodes with its cluster id.
	// Without it the exchange claims no id, and checks none.
	Cluster *idcheck.Checker

	// LacksCatalog, if set before Run, says whether this relay has no catalog. RefusesCatalog says whether to turn away one that has none.
	LacksCatalog   func() bool
	RefusesCatalog func(relay replica.Identity) bool

	// SaveSeals, if set before Run, asks for the node's seals to be saved. It returns a channel that is
	// closed once they are. Rows from the origin wait for that; see sealed.go.
	SaveSeals func() <-chan struct{}

	// NoteRefused, if set before Run, is told of a caller that fails its greeting, or gives way to one of its name at another address.
	NoteRefused func(now time.Duration, relay replica.Identity)

	// Dial opens a TCP connection. It may be replaced before Run.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	hello     hello
	log       *slog.Logger
	connect   func(remote replica.Identity, wake func()) peer
	tick      func(now time.Duration)
	tickEvery func() time.Duration
	tickSteps func() uint64
	// ticks counts those that have ended.
	ticks    atomic.Uint64
	throttle *throttle
	imports  importCores
	unproven *admission.Pool[*socket]
	changed  chan struct{} // remotes has changed
	probing  atomic.Bool
	probed   atomic.Pointer[[]string]
	// nextUnawaitedSave is a time on clock.Now; see sealed.go.
	nextUnawaitedSave atomic.Int64
	// atRecordedAddress is replica.Node.AtRecordedAddress.
	atRecordedAddress func(replica.Identity) bool

	mu         sync.Mutex
	remotes    []Remote
	sessions   map[peerKey]*session
	allowances map[receivers][]allowance
	refusedAt  time.Time // when a refusal was last logged
}

// NewExchange returns an exchange for the node. Nothing leaves the site until
// both SetBudgets and SetShare have been called.
func NewExchange(node *replica.Node, self replica.Identity, shape partition.Shape, log *slog.Logger) *Exchange {
	return &Exchange{
		Dial:      dialFeed,
		hello:     hello{Protocol: Protocol, Shape: shape, Node: self},
		log:       log,
		connect:   func(remote replica.Identity, wake func()) peer { return node.Connect(clock.Now(), remote, wake) },
		tick:      node.Tick,
		tickEvery: node.TickEvery,
		tickSteps: node.TickSteps,
		throttle:  newThrottle(),
		unproven:  newUnproven(),
		changed:   make(chan struct{}, 1),
		sessions:  map[peerKey]*session{},

		allowances:        map[receivers][]allowance{},
		atRecordedAddress: node.AtRecordedAddress,
	}
}

// SetPeers says whom to keep dialled. Connections to those left out are closed.
func (x *Exchange) SetPeers(remotes []Remote) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.remotes = slices.Clone(remotes)
	signal(x.changed)
}

// SetBudgets sets the bits a second of each whole link out of this site, by the
// site at its far end, and of all of them together. An egress of zero is no limit.
// It reports whether that lowers a link's budget.
func (x *Exchange) SetBudgets(links map[string]float64, egress float64) (lowered bool) {
	x.throttle.with(func(now time.Duration, limiter *budget.Limiter) {
		lowered = slices.ContainsFunc(limiter.Usage(now), func(link Usage) bool { return links[link.Site] < link.Budget })
		limiter.SetBudgets(now, links, egress)
	})
	return lowered
}

// SetReverseBudgets sets the bits a second of the link back from each site, which carries the acknowledgements.
func (x *Exchange) SetReverseBudgets(bySite map[string]float64) {
	x.throttle.with(func(_ time.Duration, limiter *budget.Limiter) { limiter.SetReverseBudgets(bySite) })
}

// SetTunnel says how many bytes the network adds to each packet between sites.
func (x *Exchange) SetTunnel(tunnel budget.Tunnel) {
	x.throttle.with(func(now time.Duration, limiter *budget.Limiter) { limiter.SetTunnel(now, tunnel) })
}

// SetCallers says how many nodes of each other site keep this one dialled.
func (x *Exchange) SetCallers(bySite map[string]int) {
	x.throttle.with(func(now time.Duration, limiter *budget.Limiter) { limiter.SetCallers(now, bySite) })
}

// Charge counts against the egress, and the link to a site if there is one, a connection that was refused with so many bytes.
func (x *Exchange) Charge(site string, bytes int) {
	x.throttle.with(func(now time.Duration, limiter *budget.Limiter) { limiter.ChargeRefusal(now, site, bytes) })
}

// SetShare sets or renews this node's part of the budgets.
func (x *Exchange) SetShare(share Share) {
	x.throttle.with(func(now time.Duration, limiter *budget.Limiter) { limiter.SetShare(now, share) })
}

// Usage lists the links out of this site.
func (x *Exchange) Usage() (usage []Usage) {
	x.throttle.with(func(now time.Duration, limiter *budget.Limiter) { usage = limiter.Usage(now) })
	return usage
}

// Egress returns the egress budget that binds the windows that start from now on, or zero if there is none.
func (x *Exchange) Egress() (bitsPerSecond float64) {
	x.throttle.with(func(now time.Duration, limiter *budget.Limiter) { bitsPerSecond = limiter.Egress(now) })
	return bitsPerSecond
}

// TakeProgress returns what each open connection out of this site has achieved
// since the last call, by the site at its far end.
func (x *Exchange) TakeProgress() map[string][]budget.Progress {
	bySite := map[string][]budget.Progress{}
	x.throttle.with(func(now time.Duration, _ *budget.Limiter) {
		for _, permit := range x.throttle.permits {
			if site := permit.remote.Site; site != "" {
				progress := permit.flow.TakeProgress()
				progress.Peer = permit.remote.Name
				progress.RemoteHeld = permit.remoteHeld != nil && permit.remoteHeld(now)
				bySite[site] = append(bySite[site], progress)
			}
		}
	})
	return bySite
}

// Run dials, accepts and ticks the node until ctx ends or the listener closes.
// It returns once nothing will call the node again.
func (x *Exchange) Run(ctx context.Context, listener net.Listener) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(ctx, func() { _ = listener.Close() })

	tasks.Go(func() { x.keepTicking(ctx, hungAfter, crashAsHung) })
	tasks.Go(func() { x.pingThroughSlowTicks(ctx) })
	tasks.Go(func() { x.throttle.run(ctx) })
	tasks.Go(func() { x.dialAll(ctx) })
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			tasks.Go(func() { x.answer(ctx, conn.(*net.TCPConn)) })
		case errors.Is(err, net.ErrClosed):
			return nil
		default:
			return fmt.Errorf("accepting feeds: %w", err)
		}
	}
}

// signal marks a channel of capacity one, and never blocks.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
