package replica

import (
	"time"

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

// reconnection is how long timeouts and elections can make a sound link look slow, however short the target.
const reconnection = 6 * time.Second

// diversion is a copy's way round a slow link.
type diversion struct {
	// relief is whether the route advises a move.
	relief steady[bool]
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

// noteBreak takes a node whose connection breaks twice within a target to be flapping. The caller holds the node's lock.
func (p *Peer) noteBreak() {
	if p.local() {
		return
	}
	at, target := max(p.opened, time.Duration(p.heard.Load())), p.node.options.Target
	past, brokeBefore := p.node.breaks[p.remote.Name]
	if brokeBefore && at-past.last < target {
		past.flappingUntil = at + divertFor.of(target)
	}
	past.last = at
	p.node.breaks[p.remote.Name] = past
}

// loads is what a relay imports, by the name of each sending node and site.
type loads struct {
	nodes, sites map[string]route.Load
	partitions   int
}

func (l *loads) add(sender Identity, age time.Duration) {
	with := func(load route.Load) route.Load {
		return route.Load{Partitions: load.Partitions + 1, Oldest: max(load.Oldest, age)}
	}
	if l.partitions++; l.partitions == 1 {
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

func (t *traffic) beginTick() { t.last, t.counted = t.counted, loads{} }

func (t *traffic) loadOf(now time.Duration, sender Identity) route.Load {
	if now < t.slowUntil[sender.Name] {
		return route.Load{Oldest: forever}
	}
	if load, used := t.last.nodes[sender.Name]; used {
		return load
	}
	return route.Load{Oldest: t.last.sites[sender.Site].Oldest} // our sibling may be filling that node's share
}

// divert counts the copy in its sender's load, and takes up the route's advice once that has stood.
func (c *Copy) divert(now time.Duration, current *inbound, relief string) {
	shared, target, age := &c.node.traffic, c.options.Target, c.roughAge(now)
	standing := max(divertAfter.of(target), reconnection)
	if now-c.ageAt >= standing {
		c.stalling = age-c.lastAge > (now-c.ageAt)/2 && now-c.senderSince > settling.of(target)
		c.lastAge, c.ageAt = age, now
	}
	// A move would begin the comparison again, so one that took longer than a diversion would never end.
	comparing := current != nil && current.receiver.Started() && !current.receiver.Compared
	if comparing {
		c.divertedEnd = now + divertFor.of(target)
	}
	if now >= c.divertedEnd {
		c.divertedTo = ""
	}
	stood := c.relief.follow(now, c.importing && relief != "" && !comparing, standing)
	if current == nil {
		return
	}
	if sender := current.peer.remote.Name; sender != c.sender {
		c.sender, c.senderSince = sender, now
	}
	shared.counted.add(current.peer.remote, age)
	if stood && relief != "" && now >= shared.nextDiversion {
		c.log.Info("going round a slow link", "from", c.route.value, "to", relief)
		c.relief, c.divertedTo, c.divertedEnd = steady[bool]{}, relief, now+divertFor.of(target)
		shared.slowUntil[current.peer.remote.Name] = c.divertedEnd
		shared.nextDiversion = now + divertAll.of(target)/time.Duration(max(shared.last.partitions, 10))
	}
}
