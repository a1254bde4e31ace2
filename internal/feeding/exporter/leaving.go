package exporter

import (
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A relay that is about to give up a copy asks whether the origin has that copy's rows; see replica/leaving.go.
// Any member of the group answers, once it has made a mark since the question came. There is no answer that means no.

// departures has the questions that connected relays are waiting to have answered.
type departures struct {
	node   *Node
	mu     sync.Mutex
	byPeer map[*replica.Peer]*departure
}

// departure is the claims of kind LEAVING in a relay's last list. After it is made, only the connection's writer uses it.
type departure struct {
	unconfirmed []*wire.Claim
	heardAt     time.Duration
}

func (n *Node) departureHooks() replica.PeerHooks {
	d := &departures{node: n, byPeer: map[*replica.Peer]*departure{}}
	return replica.PeerHooks{ReadHeader: d.readHeader, WriteHeader: d.writeHeader, Disconnected: d.disconnected}
}

func isLeaving(claim *wire.Claim) bool { return claim.Kind == wire.Claim_KIND_LEAVING }

func (d *departures) readHeader(now time.Duration, peer *replica.Peer, frame *wire.Frame) {
	if frame.Claims == nil {
		return
	}
	heard := &departure{heardAt: now}
	for _, claim := range frame.Claims.Claims {
		if isLeaving(claim) {
			heard.unconfirmed = append(heard.unconfirmed, claim)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !peer.Closed() {
		d.byPeer[peer] = heard
	}
}

func (d *departures) writeHeader(peer *replica.Peer, _ mux.Turn, frame *wire.Frame) {
	if frame.Ping == 0 {
		return
	}
	d.mu.Lock()
	asked := d.byPeer[peer]
	d.mu.Unlock()
	if asked == nil {
		return
	}
	asked.unconfirmed = slices.DeleteFunc(asked.unconfirmed, func(claim *wire.Claim) bool {
		reached, _ := d.node.MarksReach(int(claim.Group), replica.DecodeClaim(claim), asked.heardAt)
		if reached {
			claims := replica.ClaimsOf(frame)
			claims.Claims = append(claims.Claims, claim)
		}
		return reached
	})
}

func (d *departures) disconnected(peer *replica.Peer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.byPeer, peer)
}
