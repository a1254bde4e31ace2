package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/health"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
)

const (
	// reportEvery is how often a node's status goes upstream.
	reportEvery = time.Second
	// Where that would take over reportsPart of a connection, reports are up to thinReportEvery apart. Status forgets one after 5 s.
	reportsPart     = 0.05
	thinReportEvery = 2 * time.Second
	// MaxHostReport is the size of a host's largest report, which is a few lines of text and an age for each model.
	// A relay's has some figures for each copy as well.
	MaxHostReport        = 5<<10 + reportReleasesBytes
	maxRelayReport       = 32<<10 + reportReleasesBytes
	reportPartitionBytes = 32
)

// Peer is another node, for as long as one connection to it lasts.
type Peer struct {
	*mux.Conn
	Remote Identity

	node      *Node
	direction Direction
	closed    atomic.Bool
	clocks    peerClocks
	catalogs  catalogChanges
	offer     atomic.Pointer[Offer]         // the remote's
	health    atomic.Pointer[health.Report] // the remote's, or nil
	// catalog is the last that the remote has sent down, or nil.
	catalog atomic.Pointer[catalog.Catalog]
	// signed is that catalog as it came.
	signed atomic.Pointer[wire.SignedCatalog]
	// fed and subscribed say whether this node has ever sent to the remote, or asked to receive from it, on this connection.
	fed, subscribed atomic.Bool
	// workedAt is when any session from the remote last brought more than its Start or End; see stall.go.
	workedAt atomic.Int64
	// gainedAt is when a session from the remote last caught up, or brought rows that it was behind by.
	gainedAt atomic.Int64

	// Only Tick uses this. It says that some session from the peer has not caught up yet.
	catchingUp bool
	// Only Tick uses these too. The connection was stalled at the last checkup, or has just ceased to be.
	stalled, unstalled bool
	// Only Tick uses this. It is a little after the peer last fed this node, so that its verdicts outlast the handover that they cause.
	believedUntil time.Duration
	// Only Receive uses this.
	dispatcher Dispatcher
	// Only Next uses these.
	scratch     feed.Scratch
	catalogSent *signedCatalog
	nextReport  time.Duration
	sealsSent   sealsSent
	// returned has the catalogs that were handed up while the remote's was returnedTo.
	returned   []*catalog.Catalog
	returnedTo *catalog.Catalog

	mu sync.Mutex
	// report is the last one received.
	report        []byte
	reportArrived time.Duration
	offerSent     *Offer
	healthSent    *health.Report
}

// Dispatcher decides where a connection's messages are handled. It must call each handle once, with a decoder
// that nothing else is using. It may do so later and in another goroutine, but a copy's calls must keep their
// order and not overlap. Copies are independent of each other, and a frame's header may come early.
type Dispatcher interface {
	Dispatch(id partition.CopyID, handle func(*coding.Decoder))
	// DispatchRequest is Dispatch for a message with which a receiver can cause much work under the copy's lock.
	// It may hold the message back, to bound that work. It may drop one if mayDrop is set, or the connection has failed.
	DispatchRequest(id partition.CopyID, mayDrop bool, handle func(*coding.Decoder))
}

// inPlace handles each message before Receive returns.
type inPlace struct{ decoder coding.Decoder }

func (d *inPlace) Dispatch(_ partition.CopyID, handle func(*coding.Decoder)) { handle(&d.decoder) }

func (d *inPlace) DispatchRequest(id partition.CopyID, _ bool, handle func(*coding.Decoder)) {
	d.Dispatch(id, handle)
}

// SetDispatcher comes before the first Receive. Without it, each message is handled before Receive returns.
func (p *Peer) SetDispatcher(dispatcher Dispatcher) { p.dispatcher = dispatcher }

// Connect adds a peer. wake, which must not block, says that Next may have something to send.
func (n *Node) Connect(now time.Duration, remote Identity, wake func()) *Peer {
	p := &Peer{Remote: remote, node: n, direction: n.hooks.Direction(remote), nextReport: now, dispatcher: new(inPlace)}
	p.offer.Store(&Offer{})
	p.gainedAt.Store(int64(frontier.Never))
	p.clocks.generation = n.freezes.Generation(now)
	options := mux.Options{
		Name: remote.Name, Incarnation: remote.Incarnation,
		Partitions: n.options.Partitions, Target: n.options.Target, Models: n.Models, Share: n.shareOf,
		Ration:    &n.ration,
		MaxReport: maxRelayReport + reportPartitionBytes*n.options.Partitions*partition.MaxModels,
	}
	// Any node of a region may answer lookups. Between sites, small frames would cost too many bytes.
	options.Serving = remote.Role == Host || remote.Role == Relay && p.Local()
	options.Sibling = remote.Role == Relay && p.Local()
	if remote.Role == Host {
		options.MaxReport = MaxHostReport
	}
	p.Conn = mux.New(now, options, endpoint{p}, wake)
	for _, hooks := range n.hooks.Peers {
		if hooks.Connected != nil {
			hooks.Connected(now, p)
		}
	}
	n.mu.Lock()
	// Newest first: of two connections to one node, the older is probably dead.
	n.setPeers(append([]*Peer{p}, n.peers...))
	n.mu.Unlock()
	wake()
	return p
}

// Close ends the peer's sessions. Call it when the connection breaks.
func (p *Peer) Close() {
	n := p.node
	p.closed.Store(true)
	n.mu.Lock()
	n.setPeers(without(slices.Clone(n.peers), p))
	n.mu.Unlock()
	for _, hooks := range n.hooks.Peers {
		if hooks.Disconnected != nil {
			hooks.Disconnected(p)
		}
	}
	for c := range n.Copies {
		c.disconnect(p)
	}
}

// Closed reports whether the connection has broken.
func (p *Peer) Closed() bool { return p.closed.Load() }

// Gaining reports whether a session from the peer that has been behind since some time can be expected to catch up.
// A connection's sessions do so in turn (mux/catchup.go), so that holds until none has gained for four symptom timeouts.
func (p *Peer) Gaining(now, behindSince time.Duration) bool {
	waited := now - max(behindSince, time.Duration(p.gainedAt.Load()))
	return waited < 4*health.SymptomTimeout(p.node.options.Target)
}

// Local reports whether the peer is in this node's site.
func (p *Peer) Local() bool { return p.Remote.Site == p.node.options.Self.Site }

// Offered returns the peer's last offer, which is empty until it has made one, and once it has been removed.
func (p *Peer) Offered() *Offer {
	if p.Removed() {
		return &Offer{}
	}
	return p.offer.Load()
}

// tick wakes the connection if it has a ping or a header to send.
func (p *Peer) tick(now time.Duration) {
	p.Conn.Tick(now)
	p.mu.Lock()
	news := p.lacksRoutes() || p.healthSent != p.node.checkups.findings.Load().report
	p.mu.Unlock()
	for _, hooks := range p.node.hooks.Peers {
		if hooks.HasNews != nil && hooks.HasNews(p) {
			news = true
		}
	}
	if news {
		p.Wake()
	}
}

// lacksRoutes reports whether the node's offer has changed in more than its ages. The peer's lock is held.
func (p *Peer) lacksRoutes() bool {
	return p.offerSent == nil || !p.offerSent.sameRoutes(p.node.offer.Load())
}

// offerToSend returns the node's offer if the peer needs it, or nil. New ages wait for
// a ping: a packet of their own would cost an acknowledgement on a link that may be full.
func (p *Peer) offerToSend(withPing bool) *wire.Offer {
	p.mu.Lock()
	defer p.mu.Unlock()
	lacksAges := p.Remote.Role == Relay && p.offerSent != p.node.offer.Load()
	if p.lacksRoutes() || withPing && lacksAges {
		p.offerSent = p.node.offer.Load()
		return p.offerSent.message(p.node.Models())
	}
	return nil
}

// healthToSend returns the node's health report if the peer has not had it, or nil.
func (p *Peer) healthToSend() *wire.Health {
	p.mu.Lock()
	defer p.mu.Unlock()
	report := p.node.checkups.findings.Load().report
	if report == p.healthSent {
		return nil
	}
	p.healthSent = report
	return report.Message()
}

// reportToSend returns the node's status report if that is due to go to this peer, or nil.
func (p *Peer) reportToSend(now time.Duration, bytesPerSecond float64) []byte {
	if now < p.nextReport {
		return nil
	}
	report := p.node.reportFor(p)
	if report != nil {
		wait := float64(len(report)) / max(reportsPart*bytesPerSecond, 1) * float64(time.Second)
		p.nextReport = now + min(max(time.Duration(wait), reportEvery), thinReportEvery)
	}
	return report
}

// endpoint is a peer as its connection sees it.
type endpoint struct{ *Peer }

func (p endpoint) WriteHeader(turn mux.Turn, frame *wire.Frame) {
	p.scratch.Reclaim()
	if frame.Ping != 0 {
		frame.Report = p.reportToSend(turn.Now, turn.BytesPerSecond)
	}
	frame.Offer = p.offerToSend(frame.Ping != 0)
	frame.Health = p.healthToSend()
	p.writeClocks(frame)
	for _, hooks := range p.node.hooks.Peers {
		if hooks.WriteHeader != nil {
			hooks.WriteHeader(p.Peer, turn, frame)
		}
	}
}

func (p endpoint) WriteTrailer(frame *wire.Frame) {
	p.writeCatalog(frame)
	for _, hooks := range p.node.hooks.Peers {
		if hooks.WriteTrailer != nil {
			hooks.WriteTrailer(p.Peer, frame)
		}
	}
	if claims := frame.Claims; claims != nil && claims.Checksum == 0 {
		claims.Checksum = feed.SumOfClaims(claims)
	}
}

func (p endpoint) ReadFrame(now time.Duration, frame *wire.Frame, pingSent time.Duration) error {
	if err := feed.CheckClaims(frame.Claims); err != nil {
		return err
	}
	if err := p.readClocks(now, frame, pingSent); err != nil {
		return err
	}
	if frame.Offer != nil {
		p.offer.Store(offerFrom(frame.Offer))
	}
	if frame.Health != nil {
		p.health.Store(health.ReportFrom(frame.Health))
	}
	if frame.Report != nil {
		p.mu.Lock()
		p.report, p.reportArrived = frame.Report, now
		p.mu.Unlock()
	}
	if err := p.readCatalog(frame); err != nil {
		return err
	}
	for _, hooks := range p.node.hooks.Peers {
		if hooks.ReadHeader != nil {
			hooks.ReadHeader(now, p.Peer, frame)
		}
	}
	for _, message := range frame.Messages {
		if c := p.node.Copy(message.CopyID()); c != nil {
			p.dispatch(c.ID, message, func(decoder *coding.Decoder) {
				c.handle(p.Peer, feed.Context{Now: now, PingSent: pingSent, Decoder: decoder, Local: p.Local()}, frame.Incarnation, message)
			})
		} else if message.GetSubscribe() != nil {
			refusal := endMessage()
			refusal.SetCopyID(message.CopyID())
			refusal.Session = message.Session
			p.Post(refusal)
		}
	}
	return nil
}

func (p *Peer) dispatch(id partition.CopyID, message *wire.Message, handle func(*coding.Decoder)) {
	switch message.Body.(type) {
	case *wire.Message_Reads:
		p.dispatcher.DispatchRequest(id, true, handle) // it changes only the order of rows
	case *wire.Message_Subscribe, *wire.Message_Differences, *wire.Message_Check:
		p.dispatcher.DispatchRequest(id, false, handle)
	default:
		p.dispatcher.Dispatch(id, handle)
	}
}
