package importer

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/failover"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/health"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// A relay that has restarted has a new log. Hosts come to hold a position in it only through the sibling that feeds them,
// once that has been compared with this relay. If it took its job back sooner, every host would be compared instead.
// So it leaves the job with a sibling that is doing it well until then. Nothing waits for that but the job.
// The same holds after a verdict, since a relay that stands in takes no rows from a sick one.
//
// It also waits while it lags behind that sibling. Each row that the sibling had yet to pass on would end its session with
// the sender, and the region would get no new rows until the last had come.

const (
	// pingsToHosts is how long a position takes from a relay to its sibling, and on to the hosts.
	pingsToHosts = 4
	// The wait for the sibling's comparison ends after so many symptom timeouts, in case it never asks for one.
	// One that has begun is given longer, since it takes longest on busy relays, which can least afford to compare every host too.
	mostTimeoutsToAsk, mostTimeoutsToCompare = 3, 15
	// An offer's age is renewed each second and waits for a ping, and so does a Progress.
	longestOfferDelay = 2 * time.Second
)

// takeover is the state of that wait.
type takeover struct {
	// uncomparedSince is when a sibling began to be the only thing in the way, and notBefore when its hosts will have heard.
	uncomparedSince, notBefore time.Duration
}

// awaitsHostsPositions reports whether the relay should not take the job from a sibling yet. Call it at every tick.
func (c *relayCopy) awaitsHostsPositions(now time.Duration, peers []*replica.Peer, source *replica.Peer) bool {
	t, target := &c.takeover, c.Options.Target
	atWork := slices.IndexFunc(peers, func(peer *replica.Peer) bool {
		return c.IsHolder(peer) && peer.Offered().Imports(c.ID) && c.SessionFrom(peer) == failover.CaughtUp &&
			!peer.Stuck() && c.Node.Suspicion(peer.Remote.Name, source) == 0
	})
	if atWork < 0 || c.Unverified() { // an unverified relay feeds no sibling, and takes no job
		t.uncomparedSince = now
		return false
	}
	if c.Node.Suspicion(c.Options.Self.Name, source) > 0 {
		t.uncomparedSince = now // the sibling will ask only once the verdict has ended
	}
	out, longest := c.OutboundTo(peers[atWork]), mostTimeoutsToAsk*health.SymptomTimeout(target)
	if out != nil {
		longest = mostTimeoutsToCompare * health.SymptomTimeout(target)
	}
	if out != nil && out.Sender.State() == feed.CaughtUp {
		t.uncomparedSince = now
	} else if now-t.uncomparedSince < longest {
		t.notBefore = now + pingsToHosts*mux.PingEvery(target)
	}
	return now < t.notBefore || c.lagsBehind(now, peers[atWork])
}

// lagsBehind reports whether an importing sibling's rows are piling up for the relay, or the relay's frontier is older than that
// sibling's by more than an offer's age can be off. The ages alone miss seconds of rows, and all while the origin's frontier stands still.
func (c *relayCopy) lagsBehind(now time.Duration, sibling *replica.Peer) bool {
	return sibling.Gauges(now).RemoteBacklogged ||
		c.roughAge(now) > c.offerBy(now, sibling).Age+c.Options.Target/agesPerTarget+longestOfferDelay
}
