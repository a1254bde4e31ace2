package importer

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/failover"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
)

// relayCopy is a relay's replica.Policy.
type relayCopy struct {
	*serving.Copy
	node *Node

	hurrying
	sources
	refilling
	reads
}

func newRelayCopy(now time.Duration, node *Node, base *replica.Copy) *relayCopy {
	return &relayCopy{
		Copy: serving.NewCopy(now, base, node.options.Relays(base.ID.Partition)), node: node,
		sources: sources{choice: failover.NewImporter(now, base.Options.Target)},
		reads:   reads{tally: tally.New(base.Options.Self.Incarnation + uint64(base.ID.Partition))},
	}
}

func (c *relayCopy) Tick(now time.Duration, peers []*replica.Peer, next *replica.Offer) {
	c.Verify(now)
	c.LeaveFormerHolders()
	c.Node.WatchRelays(c.Holders().All)
	c.subscribeToSiblings(now, peers)
	c.tickRefill(now)
	c.chooseImport(now, peers)
	c.RemoveIdleRegions(now, c.importing())
	c.reportLookups(now)
	c.recallLookups(now)
	c.offerOnward(now, next)
	c.hurry(now)
}

// subscribe asks another relay, or an origin node, for this partition.
func (c *relayCopy) subscribe(now time.Duration, peer *replica.Peer) {
	c.Subscribe(now, peer, func(in *replica.Inbound, request *wire.Subscribe) {
		request.Preferred = c.action.Displace
		request.StandsBy = peer.Local()
		if !peer.Local() && c.wantsRefill() {
			in.Refill = &refill{copy: c, in: in}
			request.CheckSecret = c.node.options.Secret[:]
		}
	})
}

// Admit feeds the relays and hosts of this region, and the relays of other regions. Hosts never talk across regions.
func (c *relayCopy) Admit(_ time.Duration, peer *replica.Peer, _ *wire.Subscribe, _ history.Position) bool {
	if !peer.Local() {
		return peer.Remote.Role == replica.Relay && c.mayExportTo(peer.Remote.Site)
	}
	return peer.Remote.Role == replica.Relay || peer.Remote.Role == replica.Host
}

func (c *relayCopy) HandleOther(peer *replica.Peer, context feed.Context, message *wire.Message) {
	switch {
	case peer.Remote.Role == replica.Origin && message.GetQuestion() != nil:
		c.answer(context.Now, c.SessionOf(peer, message), message.GetQuestion())
	case peer.Remote.Role == replica.Host:
		c.handleFetched(peer, context, message)
	}
}

// answer tells an origin node about one row, for an operator.
func (c *relayCopy) answer(now time.Duration, asked replica.Session, question *wire.Question) {
	// A relay keeps a feed for a while after another site has taken over, and nothing waits in that.
	fed := slices.DeleteFunc(slices.Clone(c.Regions), func(region *replica.RegionFeed) bool { return region.Session == nil })
	asked.PostIfRoom(&wire.Message{Body: &wire.Message_Answer{Answer: c.DescribeRow(now, question, fed)}})
}

// HandleDisconnect has nothing to do: the next tick sees that the peer has gone.
func (c *relayCopy) HandleDisconnect(*replica.Peer) {}

func (c *relayCopy) Describe(now time.Duration, status *replica.CopyStatus) {
	c.Copy.Describe(now, status)
	status.MayImport = true
	if c.accepted {
		status.ImportsFrom = c.route.Current()
	}
}
