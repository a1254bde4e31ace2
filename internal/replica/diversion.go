package replica

import (
	"time"

	"github.com/larkfeed/freshet/internal/route"
)

// In tenths of the staleness target:
const (
	// A move costs bases and read rates, so a better site must have been in sight for divertAfter.
	divertAfter patience = 2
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
	// loads is by site, as of the last tick; counted is this tick's so far.
	loads, counted map[string]route.Load
	nextDiversion  time.Duration
}

func (t *traffic) beginTick() { t.loads, t.counted = t.counted, map[string]route.Load{} }

// divert counts the copy in its source's load, and takes up the route's advice when it has stood.
func (c *Copy) divert(now time.Duration, relief string) {
	shared, target := &c.node.traffic, c.options.Target
	if c.importing {
		load := shared.counted[c.route.value]
		shared.counted[c.route.value] = route.Load{Partitions: load.Partitions + 1, Oldest: max(load.Oldest, c.roughAge(now))}
	}
	if now >= c.divertedEnd {
		c.divertedTo = ""
	}
	wanted := c.importing && relief != ""
	if c.relief.follow(now, wanted, max(divertAfter.of(target), reconnection)) && wanted && now >= shared.nextDiversion {
		c.log.Info("going round a slow link", "from", c.route.value, "to", relief)
		c.diversion = diversion{divertedTo: relief, divertedEnd: now + divertFor.of(target)}
		shared.nextDiversion = now + divertEvery.of(target)
	}
}
