// Package importer is a relay: it brings partitions into a region, and feeds them to the region's other nodes.
//
// Its copies are those of package serving, so a relay can answer lookups like any host. What it adds:
//
//   - source.go decides which of a partition's relays imports it, and from which node of which site;
//   - membership.go keeps it from importing while it joins or leaves, and handover.go passes the job on without losing the rows in flight;
//   - takeover.go has it take its job back only once the hosts can rejoin its log;
//   - diversion.go goes round a slow link;
//   - load.go measures what it sends on to other regions, so that it and its sibling can divide those links;
//   - refill.go takes lost rows back from a host, if the sender vouches for them;
//   - claims.go tells the origin how far the relay has got, in case the origin has lost some of that;
//   - reads.go passes the region's lookups on to the sender.
package importer

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/feeding/share"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// Options is fixed for the life of a relay.
type Options struct {
	replica.Options
	// Relays names the region's relays of a partition, the preferred one first, until the catalog does.
	Relays func(partition.ID) []string
	// Route picks the site to import a partition from; see route.Plan.Choose.
	Route func(partition.ID, route.View) route.Choice
	// Serves says that the relay answers lookups, and so should become ready soon after a start.
	Serves bool
	// NoRefill has the relay take no rows from hosts, at the price of fetching lost rows from afar.
	NoRefill bool
	// Secret keys the sums by which a host's rows are checked. No host may be able to guess it.
	Secret [32]byte
	// Lenders names, for each relay, the relay whose share of the budgets it may borrow. The catalog replaces it, once that is known.
	Lenders map[string]string
}

// Node is a relay's copies and peers.
type Node struct {
	*serving.Node
	Senders *share.Senders
	Loans   *share.Loans

	options Options
	// traffic is by model, since one that is late by its own fault says nothing of the routes of another.
	traffic  map[partition.Model]*traffic
	flaps    flaps
	claimant claimant
	// outLinks is by site. Only Tick uses it.
	outLinks map[string]*outLink
}

// ticksPerPing makes a tick 50 ms at the default target. Rows do not wait for one, and waking is most of an idle relay's work.
const ticksPerPing = 10

// New returns a relay that holds no partition yet.
func New(options Options) *Node {
	n := &Node{
		Senders:  share.NewSenders(options.Self.Site),
		Loans:    share.NewLoans(options.Self.Name, options.Lenders),
		options:  options,
		outLinks: map[string]*outLink{},
		traffic:  map[partition.Model]*traffic{},
		flaps:    flaps{target: options.Target, byNode: map[string]breaks{}},
	}
	n.Node = serving.NewNode(options.Options, replica.Hooks{
		NewPolicy:      func(now time.Duration, base *replica.Copy) replica.Policy { return newRelayCopy(now, n, base) },
		Direction:      direction,
		Peers:          []replica.PeerHooks{n.Senders.Hooks(), n.Loans.Hooks(), {Disconnected: n.flaps.noteBreak}, n.claimHooks(), {ReadHeader: n.endDrained}},
		TickEvery:      mux.PingEvery(options.Target) / ticksPerPing,
		AfterTick:      n.afterTick,
		CatalogChanged: n.followCatalog,
		KeepsLog:       true,
		ClockMissed:    n.Loans.EndLeases,
	})
	return n
}

func direction(remote replica.Identity) replica.Direction {
	switch remote.Role {
	case replica.Origin:
		return replica.Upstream
	case replica.Relay:
		return replica.Alongside
	default:
		return replica.Downstream
	}
}

func (n *Node) afterTick(now time.Duration) {
	for _, each := range n.traffic {
		each.endTick()
	}
	n.listClaims(now)
	for base := range n.Copies {
		base.Policy.(*relayCopy).countOwnLookups(now)
	}
	n.Loans.SetLoad(n.measureLoad(now))
}
