package fitness

import (
	"fmt"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/health"
)

// isOverloaded reports whether a node's groups would find no more CPU elsewhere: the healthy nodes are
// about as short of it, or it is short and already does the work of a sick one. Whichever node took the
// groups would then fail in its turn. So only evidence that a shortage of CPU cannot explain counts.
func isOverloaded(own Vitals, peers []*Report) bool {
	anotherIsSick, leadsMost := false, true
	for _, peer := range peers {
		if peer.State != Healthy {
			anotherIsSick = true
			continue
		}
		if own.Slowdown.SharedWith(peer.Vitals.Slowdown) {
			return true
		}
		leadsMost = leadsMost && own.Share > peer.Vitals.Share
	}
	return own.Slowdown > 0 && anotherIsSick && leadsMost
}

// standsIn reports whether a node leads more than some healthy one while another is sick. Its publishes may then
// wait just because it has that one's work too, whatever it is short of. If it gave up in its turn, the next would get the work of three.
func standsIn(own Vitals, peers []*Report) bool {
	isSick := func(peer *Report) bool { return peer.State == Sick || len(peer.Shed) > 0 }
	leadsLess := func(peer *Report) bool { return !peer.carriesLess() && peer.Vitals.Share < own.Share }
	return slices.ContainsFunc(peers, isSick) && slices.ContainsFunc(peers, leadsLess)
}

// A busy node does about as much as the others from asMuch of their work on, and more from clearlyMore.
const (
	asMuch      = 0.7
	clearlyMore = 1.1
)

// isOnlyBusy reports whether a node's waits come from its load. It is short of CPU, and either gets through about as much
// as others that are short of it too, or more than they do. However long its queue, no other would do better with its groups.
func isOnlyBusy(own Vitals, peers []*Report) bool {
	var others []Vitals
	for _, peer := range peers {
		if !peer.carriesLess() {
			others = append(others, peer.Vitals)
		}
	}
	if own.Slowdown == 0 || own.Pace.Led == 0 || len(others) == 0 {
		return false
	}
	applied := func(v Vitals) float64 { return v.Pace.Load + v.Pace.Led }
	enough := clearlyMore
	if isOverloaded(own, peers) {
		enough = asMuch
	}
	return applied(own) >= max(enough*median(others, applied), leastLoad)
}

// farLess is a part of what another node delivers that no shared shortage of CPU explains.
const farLess = 0.4

// deliversFarLess reports whether a node gets far fewer bytes to a region than each other leader does.
// Nodes that are equally short of CPU deliver about as many bytes, however many groups each leads.
func deliversFarLess(region string, own Vitals, peers []*Report) bool {
	others := sumPeers(region, peers)
	if others.leaders == 0 || own.Share == 0 {
		return true // the finding rests on probes, which take no CPU
	}
	link := own.Links[region]
	return link.Delivered < farLess*min(others.delivered/float64(others.leaders), link.Due)
}

// steady is the part of the time for which a process runs if its pauses are too few to explain anything.
const steady = 0.85

// examineCPU keeps a sick node from its trial for as long as it alone is starved of CPU.
// That makes no healthy node sick, since one that keeps up all the same does no harm.
func examineCPU(own Vitals, state State, peers []*Report) finding {
	if state == Healthy || len(peers) == 0 {
		return absent
	}
	for _, peer := range peers {
		if !own.Slowdown.FarExceeds(peer.Vitals.Slowdown) {
			return absent
		}
	}
	return finding{health.Present, fmt.Sprintf("unlike the other origin nodes it is short of CPU, and its work takes %.0f times as long", own.Slowdown)}
}
