package importer

import (
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/share"
)

// outLink says until when a relay counts its layers for one site as late, and itself as busy with that site.
// Both outlast their cause, because a part of a link goes unused for a while each time it moves to the sibling or back.
type outLink struct {
	lateUntil, busyUntil time.Duration
	// reentryUntil is for orderReentry.
	reentryUntil time.Duration
}

func (n *Node) outLinkTo(site string) *outLink {
	if n.outLinks[site] == nil {
		n.outLinks[site] = &outLink{}
	}
	return n.outLinks[site]
}

// measureLoad returns what the relay has to send to other sites. It takes each copy's lock.
func (n *Node) measureLoad(now time.Duration) share.Load {
	load := share.Load{Partitions: map[string]uint32{}}
	backlogs := map[*replica.Peer]int64{}
	for base := range n.Copies {
		base.RLock()
		for _, out := range base.Outbound {
			if !out.Peer.Local() {
				_, bytes := out.Feed.Backlog()
				backlogs[out.Peer] += bytes
				load.Partitions[out.Peer.Remote.Site]++
			}
		}
		base.RUnlock()
	}
	for peer, bytes := range backlogs {
		n.observeOutLink(now, peer, bytes)
	}
	for _, site := range slices.Sorted(maps.Keys(n.outLinks)) {
		if now < n.outLinks[site].lateUntil {
			load.LateLayers = append(load.LateLayers, site)
		}
		if now < n.outLinks[site].busyUntil {
			load.Busy = append(load.Busy, site)
		}
	}
	return load
}

func (n *Node) observeOutLink(now time.Duration, peer *replica.Peer, backlogBytes int64) {
	link, rate := n.outLinkTo(peer.Remote.Site), peer.Rate()
	late := share.LayersAreLate(peer.Pressure(now), rate)
	if late {
		link.lateUntil = now + share.BorrowFor
	}
	if late || float64(backlogBytes) > rate*(n.options.Target/4).Seconds() {
		link.busyUntil = now + share.BorrowFor
	}
}
