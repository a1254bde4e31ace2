package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// MaxFrame is the size of the largest frame.
const MaxFrame = 2 << 20

// Peer is one connection to another node. Receive and Next may run at the
// same time, but neither beside itself.
type Peer struct {
	node   *Node
	remote Identity
	wake   func()
	opened time.Duration
	// Nothing is sent before quietUntil.
	quietUntil time.Duration
	// flappingUntil is when the breaks of earlier connections to the remote are forgiven.
	flappingUntil time.Duration
	closed        atomic.Bool
	offer         atomic.Pointer[offer] // the remote's
	senders       atomic.Uint32         // the remote's count of this site
	heard         atomic.Int64          // when its last frame came
	// fed and subscribed say whether this node has ever sent to the remote, or asked to receive from it, on this connection.
	fed, subscribed atomic.Bool

	decoder coding.Decoder // Receive's own
	scratch feed.Scratch   // Next's own
	credit  layerCredit    // Next's own
	// promisedAge is Next's own: the proved age of the frontier in its last Progress. It sizes turns.
	promisedAge time.Duration
	catalogSent *catalog.Catalog // Next's own

	mu sync.Mutex
	// outbox is the small messages that go ahead of rows.
	outbox   []*wire.Message
	sessions []*outbound
	// A lane's queue is in order of round, and round is that of its last turn.
	queues [lanes][]*outbound
	round  [lanes]uint64
	// rate is the connection's share of its link, at the last call of Next.
	rate float64

	// ping is the last one received.
	ping        uint64
	pingArrived time.Duration
	// report is the last one received.
	report        []byte
	reportArrived time.Duration

	nextPing, nextReport time.Duration
	offerSent            *offer
	sendersSent          uint32
}

// Connect adds a peer. wake, which must not block, says that Next may have something to send.
func (n *Node) Connect(now time.Duration, remote Identity, wake func()) *Peer {
	p := &Peer{node: n, remote: remote, wake: wake, opened: now, nextPing: now, nextReport: now}
	p.offer.Store(&offer{})
	n.mu.Lock()
	if n.isUnlisted(remote) {
		p.quietUntil = now + notice
	}
	p.flappingUntil = n.breaks[remote.Name].flappingUntil
	// Newest first: of two connections to one node, the older is probably dead.
	n.setPeers(append([]*Peer{p}, n.peers...))
	n.mu.Unlock()
	wake()
	return p
}

// Close ends the peer's sessions. Call it when the connection breaks.
func (p *Peer) Close() {
	p.closed.Store(true)
	p.node.mu.Lock()
	p.node.setPeers(without(slices.Clone(p.node.peers), p))
	p.noteBreak()
	p.node.mu.Unlock()
	for c := range p.node.held {
		c.disconnect(p)
	}
}

func (p *Peer) local() bool { return p.remote.Site == p.node.options.Self.Site }

func (p *Peer) offered() *offer { return p.offer.Load() }

func (p *Peer) silence(now time.Duration) time.Duration { return now - time.Duration(p.heard.Load()) }

// Receive takes in a frame. After an error, close the connection.
func (p *Peer) Receive(now time.Duration, encoded []byte) error {
	var frame wire.Frame
	if err := p.decodeFrame(encoded, &frame); err != nil {
		return fmt.Errorf("malformed frame from %s: %w", p.remote.Name, err)
	}
	if max(frame.Echo, frame.Backing.GetPing()) > p.pingAt(now) {
		return fmt.Errorf("malformed frame from %s: it echoes a ping that was never sent", p.remote.Name)
	}
	if err := p.receiveHeader(now, &frame); err != nil {
		return err
	}
	if err := p.receiveCatalog(frame.Catalog); err != nil {
		return err
	}
	p.receiveBacking(frame.Backing)
	context := feed.Context{Now: now, PingSent: frontier.Never, Decoder: &p.decoder}
	if frame.Echo != 0 {
		context.PingSent = p.sentAt(frame.Echo)
	}
	for _, message := range frame.Messages {
		if c := p.node.Copy(partition.ID(message.Partition)); c != nil {
			c.handle(p, context, frame.Incarnation, message)
		} else if message.GetSubscribe() != nil {
			refusal := endMessage()
			refusal.Partition, refusal.Session = message.Partition, message.Session
			p.post(refusal)
		}
	}
	return nil
}

// pingAt returns the ping that stands for a time.
func (p *Peer) pingAt(now time.Duration) uint64 {
	return uint64(max(0, now-p.opened)/time.Microsecond) + 1
}

// sentAt is the inverse of pingAt.
func (p *Peer) sentAt(ping uint64) time.Duration {
	return p.opened + time.Duration(ping-1)*time.Microsecond
}

func (p *Peer) receiveHeader(now time.Duration, frame *wire.Frame) error {
	p.heard.Store(int64(now))
	if frame.Offer != nil {
		p.offer.Store(offerFrom(frame.Offer))
	}
	if frame.Senders != 0 && p.remote.Role != Host {
		p.senders.Store(frame.Senders)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.outbox) > p.outboxLimit() {
		return errors.New(p.remote.Name + " asks faster than it reads the answers")
	}
	if frame.Report != nil {
		p.report, p.reportArrived = frame.Report, now
	}
	if frame.Ping != 0 {
		p.ping, p.pingArrived = frame.Ping, now
		for _, out := range p.sessions {
			p.enqueueLocked(out, rowLane) // each owes a Progress
		}
	}
	return nil
}

// outboxLimit is several times what the sessions of a peer that follows the protocol can need.
func (p *Peer) outboxLimit() int { return 1024 + 128*p.node.options.Partitions }

func (p *Peer) post(message *wire.Message) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.outbox = append(p.outbox, message)
	p.wake()
}

// postIfRoom is for messages that can be lost.
func (p *Peer) postIfRoom(message *wire.Message) {
	p.mu.Lock()
	room := len(p.outbox) < 16+2*p.node.options.Partitions
	p.mu.Unlock()
	if room {
		p.post(message)
	}
}

// reportRate returns one partition's part of the bytes that the connection may send each second.
func (p *Peer) reportRate() float64 {
	p.mu.Lock()
	rate := p.rate
	p.mu.Unlock()
	return rate / float64(max(1, p.offered().feeds.count()))
}

// setPeers replaces the list of peers. The node's lock is held.
func (n *Node) setPeers(peers []*Peer) {
	sites := map[string]bool{}
	for _, p := range peers {
		if !p.local() {
			sites[p.remote.Site] = true
		}
	}
	n.peers = peers
	n.countSenders()
	n.reach.Store(int32(len(sites)))
}
