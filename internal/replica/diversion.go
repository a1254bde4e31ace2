package replica

import (
	"time"

	"github.com/larkfeed/freshet/internal/route"
)

// In tenths of the staleness target:
const (
	// A move costs bases and read rates, so a better site must have been in sight for divertAfter.
	divertAfter patience = 1
	// divertEvery spaces a relay's moves, so that one shows in the ages before the next.
	divertEvery patience = 1
	// After divertFor the planned link is tried again, since only load shows whether it is still slow.
	divertFor patience = 30
)

// reconnection is how long timeouts and elections can make a sound link look slow, however short the target.
const reconnection = 10 * time.Second

// diversion is a copy's way round a slow link.
type diversion struct {
	relief      steady[bool]
	divertedTo  string
	divertedEnd time.Duration
}

// traffic is what a relay's copies share in choosing their routes. It is Tick's own.
type traffic struct {
	// loads is by sending node, as of the last tick; counted is this tick's so far.
	loads, counted map[string]route.Load
	// slowUntil is by the nodes that were left for being slow. With its load gone, one would look fast.
	slowUntil     map[string]time.Duration
	nextDiversion time.Duration
}

func (t *traffic) beginTick() { t.loads, t.counted = t.counted, map[string]route.Load{} }

func (t *traffic) loadOf(now time.Duration, sender string) route.Load {
	if now < t.slowUntil[sender] {
		return route.Load{Oldest: forever}
	}
	return t.loads[sender]
}

// divert counts the copy in its sender's load, and takes up the route's advice once that has stood.
func (c *Copy) divert(now time.Duration, current *inbound, relief string) {
	if now >= c.divertedEnd {
		c.divertedTo = ""
	}
	shared, target := &c.node.traffic, c.options.Target
	stood := c.relief.follow(now, c.importing && relief != "", max(divertAfter.of(target), reconnection))
	if current == nil {
		return
	}
	sender := current.peer.remote.Name
	load := shared.counted[sender]
	shared.counted[sender] = route.Load{Partitions: load.Partitions + 1, Oldest: max(load.Oldest, c.roughAge(now))}
	if stood && relief != "" && now >= shared.nextDiversion {
		c.log.Info("going round a slow link", "from", c.route.value, "to", relief)
		c.diversion = diversion{divertedTo: relief, divertedEnd: now + divertFor.of(target)}
		shared.slowUntil[sender], shared.nextDiversion = c.divertedEnd, now+divertEvery.of(target)
	}
}
