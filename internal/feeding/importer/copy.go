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
	// awaited is the time that some host needs the frontier to pass, or zero.
	awaited time.Duration

	sources
	refilling
	reads
}

func newRelayCopy(now time.Duration, node *Node, base *replica.Copy) *relayCopy {
	return &relayCopy{
		Copy: serving.NewCopy(now, base, node.options.Relays(base.ID)), node: node,
		sources: sources{choice: failover.NewImporter(now, base.Options.Target)},
		reads:   reads{tally: tally.New(base.Options.Self.Incarnation + uint64(base.ID))},
	}
}

func (c *relayCopy) Tick(now time.Duration, peers []*replica.Peer, next *replica.Offer) {
	c.Verify(now)
	c.LeaveFormerHolders()
	c.Node.WatchRelays(c.Holders().All)
	c.subscribeToSiblings(now, peers)
	c.tickRefill(now)
	c.chooseImport(now, peers)
	c.ExpireRegions(now)
	c.reportLookups(now)
	c.recallLookups(now)
	c.offerOnward(now, next)
	c.hurry(now)
	c.hurryToServe(now)
}

// HandleProgress may restore the copy. A relay has only one way to that: its frontier must pass its start.
func (c *relayCopy) HandleProgress(now time.Duration, _ *replica.Inbound) { c.Observe(now) }

// hurry asks the site that we import from for all that a waiting host needs.
//
// A host asks for that once it has caught up with its relays. But while none of those is restored, as after a
// loss of power, every host that has started will have to ask, and filling them may take minutes. So the relay asks at once.
func (c *relayCopy) hurry(now time.Duration) {
	in := c.RemoteInbound()
	if in == nil {
		return
	}
	fellowRestored := slices.ContainsFunc(c.Inbound, func(in *replica.Inbound) bool { return in.Peer.Local() && in.Receiver.Restored })
	if !c.Restored() && !fellowRestored {
		c.awaited = max(c.awaited, c.Started())
	}
	in.Hurry(now, c.awaited)
}

// hurryToServe is for a relay that serves, and has not been restored. It must wait for its frontier to pass
// its start, which on a full link takes a whole target. So it asks whichever relay imports, itself included, to hurry.
func (c *relayCopy) hurryToServe(now time.Duration) {
	if !c.node.options.Serves || c.Restored() {
		return
	}
	c.awaited = max(c.awaited, c.Started())
	for _, in := range c.Inbound {
		if in.Peer.Local() {
			in.Hurry(now, c.Started())
		}
	}
}

// subscribe asks another relay, or an origin node, for this partition.
func (c *relayCopy) subscribe(now time.Duration, peer *replica.Peer) {
	c.Subscribe(now, peer, func(in *replica.Inbound, request *wire.Subscribe) {
		request.Preferred = c.action.Displace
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

// HandleHurry passes a request from this region on to the site that we import from, on the next tick.
// Another region's request is about our own feed to it.
func (c *relayCopy) HandleHurry(now time.Duration, out *replica.Outbound) {
	if out.Peer.Local() {
		c.awaited = now
	} else {
		out.Sender.Hurry(now)
	}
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
