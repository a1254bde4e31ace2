package link

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
)

// A path that loses large packets without a word lets a connection open and ping. Its first full packet is then sent
// again and again, until silence ends the connection. A cut ends one too, but then nothing comes the other way, and no new one opens.

const (
	// leastResends of the same bytes make a stall.
	leastResends = 2
	// A peer that gets no acknowledgements soon stops sending anything new. So what comes heardAfter into a stall shows that small packets pass.
	heardAfter = 1500 * time.Millisecond
	// A connection that stalls within justOpened has shown that by opening.
	justOpened = 2 * time.Second
	// stallsInARow is how many connections must end so, each opened after the last had ended.
	stallsInARow = 3
)

// stallWatch follows one connection's counters.
type stallWatch struct {
	openedAt time.Duration
	last     budget.Counters
	// resends counts those since anything was last acknowledged, of which the first was at since.
	resends   uint32
	since     time.Duration
	smallPass bool
}

func (w *stallWatch) observe(now time.Duration, counters budget.Counters) {
	switch {
	case counters.Acked != w.last.Acked:
		w.resends = 0
	case w.resends == 0:
		w.resends, w.since, w.smallPass = counters.Resent-w.last.Resent, now, now-w.openedAt < justOpened
	default:
		w.resends += counters.Resent - w.last.Resent
		w.smallPass = w.smallPass || counters.Received != w.last.Received && now-w.since >= heardAfter
	}
	w.last = counters
}

// losesLargePackets reports whether the connection is stalled although small packets pass.
func (w *stallWatch) losesLargePackets() bool { return w.resends >= leastResends && w.smallPass }

// hole counts the connections to one site that have ended in such a stall, each within troubleLasts of the one before.
type hole struct {
	stalls int
	lastAt time.Duration
}

// judgeStall is called as a connection ends. The throttle's lock is held.
func (l *permit) judgeStall(now time.Duration) {
	if !l.stall.losesLargePackets() {
		return
	}
	switch h := l.throttle.holes[l.site]; {
	case h == nil || now-h.lastAt > troubleLasts:
		l.throttle.holes[l.site] = &hole{stalls: 1, lastAt: now}
	case l.stall.openedAt >= h.lastAt:
		h.stalls, h.lastAt = h.stalls+1, now
	}
}

// lostLargePackets names a link that loses them, or returns nil. The throttle's lock is held.
func (t *throttle) lostLargePackets(now time.Duration) error {
	for _, site := range slices.Sorted(maps.Keys(t.holes)) {
		if h := t.holes[site]; h.stalls >= stallsInARow && now-h.lastAt <= troubleLasts {
			return fmt.Errorf("its link to %s seems to lose large packets, since connections open and then stall: "+
				"lower this machine's MTU to that of the path, or clamp TCP's MSS on the tunnel", site)
		}
	}
	return nil
}
