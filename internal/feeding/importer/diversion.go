package importer

import (
	"math"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// breaks is the past of the connections to one node.
type breaks struct{ last, flappingUntil time.Duration }

// flaps remembers which nodes of other sites keep losing their connections.
type flaps struct {
	target time.Duration
	mu     sync.Mutex
	byNode map[string]breaks
}

// noteBreak takes a node whose connection breaks twice within a target to be flapping.
func (f *flaps) noteBreak(peer *replica.Peer) {
	if peer.Local() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	at := peer.LastAlive()
	past, brokeBefore := f.byNode[peer.Remote.Name]
	if brokeBefore && at-past.last < f.target {
		past.flappingUntil = at + route.DiversionTime(f.target)
	}
	past.last = at
	f.byNode[peer.Remote.Name] = past
}

func (f *flaps) isFlapping(now time.Duration, peer *replica.Peer) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return now < f.byNode[peer.Remote.Name].flappingUntil
}

// loads is what a relay imports, by the name of each sending node and site.
type loads struct {
	nodes, sites map[string]route.Load
	partitions   int
}

func (l *loads) add(sender replica.Identity, age time.Duration) {
	with := func(load route.Load) route.Load {
		return route.Load{Partitions: load.Partitions + 1, Oldest: max(load.Oldest, age)}
	}
	l.partitions++
	if l.partitions == 1 {
		l.nodes, l.sites = map[string]route.Load{}, map[string]route.Load{}
	}
	l.nodes[sender.Name], l.sites[sender.Site] = with(l.nodes[sender.Name]), with(l.sites[sender.Site])
}

// traffic is what a relay's copies of one model share in choosing their routes. It is Tick's own.
type traffic struct {
	// last is as of the last tick, and counted is this tick's so far.
	last, counted loads
	// slowUntil is by the nodes that were left for being slow. With its load gone, one would look fast.
	slowUntil     map[string]time.Duration
	nextDiversion time.Duration
}

func (n *Node) trafficOf(model partition.Model) *traffic {
	if n.traffic[model] == nil {
		n.traffic[model] = &traffic{slowUntil: map[string]time.Duration{}}
	}
	return n.traffic[model]
}

func (t *traffic) endTick() { t.last, t.counted = t.counted, loads{} }

func (t *traffic) loadOf(now time.Duration, sender replica.Identity) route.Load {
	if now < t.slowUntil[sender.Name] {
		return route.Load{Oldest: math.MaxInt64}
	}
	if load, used := t.last.nodes[sender.Name]; used {
		return load
	}
	return route.Load{Oldest: t.last.sites[sender.Site].Oldest} // our sibling may be filling that node's share
}

// congestedFrom reports whether some connection on the partition's way through a sender is congested just now.
func (c *relayCopy) congestedFrom(now time.Duration, sender *replica.Peer) bool {
	// The sender's word waits behind the rows. If it is long in coming, so is the echo of our ping.
	gauges := sender.Gauges(now)
	return gauges.RemoteCongested || gauges.Stalled || sender.Offered().Congested.Has(c.ID)
}

// divert counts the copy in its sender's load, and moves it to the route's alternative once that advice has stood.
func (c *relayCopy) divert(now time.Duration, current *replica.Inbound, choice route.Choice) {
	alternative := choice.Alternative
	shared, target := c.node.trafficOf(c.ID.Model), c.Options.Target
	seen := route.Import{Age: c.roughAge(now), Advised: c.importing() && alternative != ""}
	if current != nil {
		sender := current.Peer
		seen.Sender = sender.Remote.Name
		seen.Comparing = current.Receiver.State() != feed.Opening && current.Receiver.State() < feed.Streaming
		seen.Congested = c.congestedFrom(now, sender)
		shared.counted.add(sender.Remote, seen.Age)
	}
	due := c.diversion.Step(now, target, seen)
	if !due || current == nil || now < shared.nextDiversion && !choice.Urgent {
		return
	}
	c.Log.Info("going round a slow link", "from", c.route.Current(), "to", alternative)
	c.diversion.Begin(now, target, alternative)
	shared.slowUntil[seen.Sender] = now + route.DiversionTime(target)
	// Moves are spaced so that each shows in the ages before the next. Moving all of a relay's partitions takes one target.
	shared.nextDiversion = now + target/time.Duration(max(shared.last.partitions, 10))
}
