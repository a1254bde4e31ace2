package importer

import (
	"math"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/debounce"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
)

const (
	// A move costs bases and read rates, so a better site must have been in sight for divertAfter.
	divertAfter tenths = 1
	// Moves are spaced so that each shows in the ages, and all of a relay's partitions would take divertAll.
	divertAll tenths = 10
	// A new sender dates the whole backlog at the frontier, which then stands still though the link is sound.
	settling tenths = 6
	// After divertFor the planned link is tried again, since only load shows whether it is still slow.
	divertFor tenths = 30
)

// tenths is a time, counted in tenths of the staleness target.
type tenths int

func (t tenths) of(target time.Duration) time.Duration { return target / 10 * time.Duration(t) }

// diversion is a copy's way round a slow link.
type diversion struct {
	// relief is whether the route advises a move.
	relief debounce.Value[bool]
	// divertedTo is the site that was moved to, until divertedEnd, or "".
	divertedTo  string
	divertedEnd time.Duration
	// stalling is route.View's. It compares the frontier's age with lastAge, taken at ageAt.
	stalling       bool
	lastAge, ageAt time.Duration
	// sender has fed the copy since senderSince.
	sender      string
	senderSince time.Duration
}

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
		past.flappingUntil = at + divertFor.of(f.target)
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

// traffic is what a relay's copies share in choosing their routes. It is Tick's own.
type traffic struct {
	// last is as of the last tick, and counted is this tick's so far.
	last, counted loads
	// slowUntil is by the nodes that were left for being slow. With its load gone, one would look fast.
	slowUntil     map[string]time.Duration
	nextDiversion time.Duration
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

// divert counts the copy in its sender's load, and takes up the route's advice once that has stood.
func (c *relayCopy) divert(now time.Duration, current *replica.Inbound, relief string) {
	shared, target, age := &c.node.traffic, c.Options.Target, c.roughAge(now)
	standing := max(divertAfter.of(target), replica.Reconnection)
	if now-c.ageAt >= standing {
		c.stalling = age-c.lastAge > (now-c.ageAt)/2 && now-c.senderSince > settling.of(target)
		c.lastAge, c.ageAt = age, now
	}
	// A move would begin the comparison again, so one that took longer than a diversion would never end.
	comparing := current != nil && current.Receiver.State() > feed.Opening && current.Receiver.State() < feed.Streaming
	if comparing {
		c.divertedEnd = now + divertFor.of(target)
	}
	if now >= c.divertedEnd {
		c.divertedTo = ""
	}
	stood := c.relief.Follow(now, c.importing && relief != "" && !comparing, standing)
	if current == nil {
		return
	}
	if sender := current.Peer.Remote.Name; sender != c.sender {
		c.sender, c.senderSince = sender, now
	}
	shared.counted.add(current.Peer.Remote, age)
	if stood && relief != "" && now >= shared.nextDiversion {
		c.Log.Info("going round a slow link", "from", c.route.Current(), "to", relief)
		c.relief, c.divertedTo, c.divertedEnd = debounce.Value[bool]{}, relief, now+divertFor.of(target)
		shared.slowUntil[current.Peer.Remote.Name] = c.divertedEnd
		shared.nextDiversion = now + divertAll.of(target)/time.Duration(max(shared.last.partitions, 10))
	}
}
