package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// When a partition's import passes to a sibling, two things that only the old importer has would have to cross a
// budgeted link again. Both go to the sibling inside the region, in the session that feeds it:
//
//   - The part of a dense layer that has arrived (feed/resume.go). It goes as it arrives, so it outlives the importer.
//   - The bases of the regions that it fed (feed/handover.go). The new importer asks for a region's
//     once it has compared with that region. If the old one has died, they are lost.
//
// No promise rests on either.

// slowLayersPerTarget says which layers are worth sending to a sibling twice: those that take over this part of a target to cross.
const slowLayersPerTarget = 20

// succession is an Outbound's part in that.
type succession struct {
	// askedForBases says that the siblings have been asked for the bases of this session's region.
	askedForBases bool

	// standsBy says that the receiver is a sibling. The other fields are only for such a session.
	standsBy bool
	layer    feed.PartialLayerCursor
	// handovers is the regions whose bases it has asked for. The first may be part way.
	handovers []regionHandover
	// moreForSibling says that the last turn had something of either kind, and so that the next may.
	moreForSibling bool
}

type regionHandover struct {
	region *RegionFeed
	*feed.Handover
}

// askForBases follows each answer to the comparison that opens a session with another region.
func (out *Outbound) askForBases() {
	if out.Region == nil || out.askedForBases || out.Sender.Comparing() {
		return
	}
	out.askedForBases = true
	for _, in := range out.copy.Inbound {
		if in.Peer.Local() {
			in.Post(&wire.Message{Body: &wire.Message_WantBases{WantBases: &wire.WantBases{Region: out.Region.Site}}})
		}
	}
}

// beginHandover takes a sibling's request for the bases of a region.
func (out *Outbound) beginHandover(site string) {
	region := out.copy.Region(site)
	begun := slices.ContainsFunc(out.handovers, func(h regionHandover) bool { return h.region == region })
	if out.standsBy && region != nil && !begun {
		out.handovers = append(out.handovers, regionHandover{region, region.Feed.HandOver()})
		out.notify()
	}
}

// adoptBases takes part of the answer.
func (c *Copy) adoptBases(now time.Duration, handed *wire.Bases) {
	if region := c.Region(handed.GetRegion()); region != nil {
		for _, base := range handed.GetBases() {
			region.Feed.Adopt(now, base)
		}
	}
}

// appendForSibling appends at most one message of either kind to a turn's.
func (out *Outbound) appendForSibling(turn mux.Turn, messages []*wire.Message) []*wire.Message {
	if !out.standsBy {
		return messages
	}
	message := out.nextForSibling(turn)
	out.moreForSibling = message != nil
	if message == nil {
		return messages
	}
	return append(messages, message)
}

func (out *Outbound) nextForSibling(turn mux.Turn) *wire.Message {
	if bases := out.nextBases(turn.Pace); bases != nil {
		return &wire.Message{Body: &wire.Message_Bases{Bases: bases}}
	}
	c := out.copy
	if in := c.RemoteInbound(); in != nil {
		if piece := out.layer.Next(turn.Now, in.Receiver.Partial(), c.Options.Target/slowLayersPerTarget, turn.Pace); piece != nil {
			return &wire.Message{Body: &wire.Message_PartialLayer{PartialLayer: piece}}
		}
	}
	return nil
}

// nextBases frees each feed that has been handed over, unless its region has come back to it.
func (out *Outbound) nextBases(pace feed.Pace) *wire.Bases {
	c := out.copy
	out.handovers = slices.DeleteFunc(out.handovers, func(h regionHandover) bool { return !slices.Contains(c.Regions, h.region) })
	if len(out.handovers) == 0 {
		return nil
	}
	h := out.handovers[0]
	bases := &wire.Bases{Region: h.region.Site, Bases: h.Next(pace)}
	if h.Done() {
		out.handovers = slices.Delete(out.handovers, 0, 1)
		if h.region.Session == nil {
			c.RemoveRegion(h.region)
		}
	}
	return bases
}

// HasBasesToHandOver reports whether a change of relays is taking away a partition of which another region lacks rows.
// The change then waits, since a relay's sessions end once it no longer holds the partition. It takes the copies' locks.
//
// Only the linked sites count. The feed to a removed region is kept as through a cut, but nobody will ask for its bases.
func (n *Node) HasBasesToHandOver(linked []string) bool {
	self := n.options.Self
	membership, _ := n.Catalog().Membership(self.Site)
	if membership.Stage == placement.Settled {
		return false
	}
	holders := membership.Goal().Holders(n.options.Shape())
	for c := range n.Copies {
		if !holders[c.ID.Partition].Has(self.Name) && c.hasRegionalBacklog(linked) {
			return true
		}
	}
	return false
}

func (c *Copy) hasRegionalBacklog(sites []string) bool {
	c.RLock()
	defer c.RUnlock()
	return slices.ContainsFunc(c.Regions, func(region *RegionFeed) bool {
		rows, _ := region.Feed.Backlog()
		return rows > 0 && slices.Contains(sites, region.Site)
	})
}
