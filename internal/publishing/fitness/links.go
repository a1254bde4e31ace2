package fitness

import (
	"fmt"
	"math"

	"github.com/larkfeed/freshet/internal/feeding/health"
)

const (
	// fullShare is the least part of its due that a node delivers when only the budget holds it up.
	// Headers, the other nodes' floors and a little loss take the rest.
	fullShare = 0.8
	// A node falls short if it delivers less than fairRatio of what the others do. TCP shares a congested
	// link unevenly, so the less the others get of their own due, the lower that ratio is, down to unfairRatio.
	fairRatio   = 0.85
	unfairRatio = 1.0 / 3
	// A leader that delivers less than this part of its due has idle nodes probe the link, to compare itself with.
	stuckShare = 0.02
)

// peersOnLink is what the other nodes together have done on one link.
type peersOnLink struct {
	// These cover the nodes that lead. quality is their mean.
	leaders                 int
	delivered, due, quality float64
	backlogged              bool
	// bestProbe is the most bytes a second that a node which leads nothing has delivered.
	bestProbe float64
}

func sumPeers(region string, peers []*Report) (sum peersOnLink) {
	for _, peer := range peers {
		link, connected := peer.Vitals.Links[region]
		switch {
		case !connected:
		case link.Due == 0:
			sum.bestProbe = max(sum.bestProbe, link.Delivered)
		default:
			sum.leaders++
			sum.delivered += link.Delivered
			sum.due += link.Due
			sum.quality += link.Quality
			sum.backlogged = sum.backlogged || link.Backlogged
		}
	}
	sum.quality /= float64(max(sum.leaders, 1))
	return sum
}

// examineLinks returns a finding for each region that this node or another is connected to.
// loneWeight is how much a finding counts for if it rests on one relay.
func examineLinks(own Vitals, state State, peers []*Report, loneWeight float64) map[string]finding {
	findings := map[string]finding{}
	for _, peer := range peers {
		for region := range peer.Vitals.Links {
			// It may be about to reconnect. If not, package group moves leaders to a node that reaches more regions.
			findings[region] = finding{severity: health.Unclear}
		}
	}
	witnesses := 0
	for region, link := range own.Links {
		switch others := sumPeers(region, peers); {
		case link.Due > 0:
			findings[region] = examineFeeding(region, link, others)
		case state == Sick:
			findings[region] = examineProbes(region, link, others)
		default:
			findings[region] = absent
		}
		if findings[region].severity > 0 {
			witnesses += link.Relays
		}
	}
	if state != Sick && witnesses < 2 {
		for region, found := range findings {
			findings[region] = finding{min(found.severity, found.severity*loneWeight), found.evidence}
		}
	}
	return findings
}

// examineFeeding compares what a leader has delivered with what the others have.
//
// The others need no backlog of their own. If they keep up with a light load, they still
// show that the link carries that much, and a node that delivers less is falling behind.
func examineFeeding(region string, link Link, others peersOnLink) finding {
	if !link.Backlogged || link.Delivered >= fullShare*link.Due {
		return absent
	}
	if others.leaders == 0 {
		if link.Delivered >= unfairRatio*others.bestProbe {
			return absent
		}
		return finding{health.Present, fmt.Sprintf("next to nothing got through from it to %s, while other origin nodes' probes did", region)}
	}
	if others.delivered == 0 {
		return absent
	}
	ownPart, othersPart := link.Delivered/link.Due, others.delivered/others.due
	ratio := ownPart / othersPart
	if congested := others.backlogged && othersPart < fullShare; congested {
		// TCP shares such a link by connection and not by due. So a node that leads more
		// groups than the others, and delivers as many bytes as they do, is no worse than they are.
		ratio = max(ratio, link.Delivered/(others.delivered/float64(others.leaders)))
	}
	enough, soundness := fairRatio, others.quality
	if others.backlogged {
		enough = max(unfairRatio, fairRatio*math.Pow(min(othersPart, 1), 2))
		soundness = min(soundness, othersPart/fullShare)
	}
	// On a link that is bad for everyone, any connection may stall for seconds by chance. So there a shortfall must last longer.
	severity := shortfall(ratio, enough)
	severity = min(severity, severity*soundness*soundness)
	return finding{severity, fmt.Sprintf(
		"it had rows waiting for %s and delivered %.0f%% of its share of that link, while the other origin nodes delivered %.0f%% of theirs",
		region, 100*ownPart, 100*min(othersPart, 1))}
}

// examineProbes looks for what a few packets can show: heavy loss, and the loss of all large packets.
func examineProbes(region string, link Link, others peersOnLink) finding {
	if link.Quality >= fairRatio*others.quality {
		// Lossy connections are often lucky for a second, so good news weighs little.
		return finding{severity: health.Absent / 2}
	}
	return finding{health.Present, fmt.Sprintf("its probes to %s are lost or held up, unlike the other origin nodes' rows", region)}
}

// shortfall turns a ratio to the other nodes into a severity: 1 if nothing is done, and 0 if just enough is.
// So a total stall is acted on soonest, and a node that is a little slow is given longer.
func shortfall(ratio, enough float64) float64 { return max(1-ratio/enough, health.Absent) }

// ShouldProbe reports whether a node should send probes on its links: if it leads nothing,
// and must show either that it has recovered, or that a link on which a leader is stuck is sound.
func ShouldProbe(own *Report, peers map[string]*Report) bool {
	if own.Vitals.Share > 0 {
		return false
	}
	for _, peer := range peers {
		if peer.Vitals.deliversLessThan(stuckShare) {
			return true
		}
	}
	return own.State == Sick
}

// deliversLessThan reports whether the node has a backlog on some link, and delivers less than a part of its due there.
func (v Vitals) deliversLessThan(part float64) bool {
	for _, link := range v.Links {
		if link.Backlogged && link.Delivered < part*link.Due {
			return true
		}
	}
	return false
}
