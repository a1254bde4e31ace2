package replica

import (
	"math"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A plain host has its rows only in memory. Proof that the origin has lost some comes by way of a relay, and one that
// has restarted may give none for minutes. So a host does not wait for proof. It saves a partition as soon as a
// relay may lack some of its rows, unless the origin's marks go on coming from another and show that the origin has them.

// marksStoppedAfter is a few pings, each of which brings a mark.
const marksStoppedAfter = 3 * time.Second

// lastCopy is what a host's copy knows of whether anybody else has its rows.
//
// Invariant: only a mark that is later than suspectedAt, and no lower than suspected, ends the suspicion.
type lastCopy struct {
	// suspected is the copy's ceiling when a relay last seemed to be below it, at suspectedAt. It is zero if there is no suspicion.
	suspected   row.Version
	suspectedAt time.Duration
	// unconfirmed says that there is one, and that no mark is on its way to end it.
	unconfirmed bool
	// signed says that a tick has seen hasSign, and signAt since when.
	signed bool
	signAt time.Duration
	// besideALoss says that this copy's marks have stopped, and that another of the node's has a sign of a loss. This one's relays may all be down.
	besideALoss bool
	// newestMark is the time of the newest mark, and markCame when a tick first saw that.
	newestMark, markCame time.Duration
	// kept says that the driver has saved the copy since it had reason to.
	kept bool
}

// Keeping says how far a host is with saving rows of which it may hold the last copy.
type Keeping uint8

// The states. Of several, the highest counts.
const (
	// NothingToKeep is a host that has no sign of a loss, or any other node.
	NothingToKeep Keeping = iota
	// Kept is a host that has had such a sign, and whose folder has all the rows in question.
	Kept
	// NotYetKept is one whose folder does not.
	NotYetKept
)

// hearAnswer looks at a relay's answer to a subscription. A relay that refuses does not say
// what it has, but as a rule it has started from a disk that is not yet verified, and may be a backup.
func (in *Inbound) hearAnswer(now time.Duration, sender history.Position, message *wire.Message) {
	c := in.copy
	if !c.Node.hooks.RowsOnlyInMemory || in.Receiver.State() != feed.Opening {
		return
	}
	ceiling, start := c.Partition.Rows.Ceiling(), message.GetStart()
	if message.GetEnd() != nil || start != nil && max(sender.Highest, row.Version(start.Frontier)) < ceiling {
		c.lastCopy.suspected, c.lastCopy.suspectedAt = ceiling, now
	}
}

func (c *Copy) tickLastCopy(now time.Duration) {
	l, timeline := &c.lastCopy, c.Partition.Timeline
	if newest := timeline.AsOf(math.MaxUint64); newest > l.newestMark {
		l.newestMark, l.markCame = newest, now
	}
	answered := l.newestMark > l.suspectedAt
	if answered && timeline.Newest() >= min(l.suspected, c.Partition.Rows.Ceiling()) {
		l.suspected = 0
	}
	stopped := now-l.markCame >= marksStoppedAfter
	l.unconfirmed = l.suspected != 0 && (answered || stopped)
	if !l.signed {
		l.signAt = now
	}
	if l.signed = c.hasSign(); l.signed {
		c.Node.suspectsLossUntil.Store(int64(now + marksStoppedAfter))
	}
	l.besideALoss = c.Node.hooks.RowsOnlyInMemory && stopped && int64(now) < c.Node.suspectsLossUntil.Load()
	l.kept = l.kept && c.holdsLostRows()
}

// hasSign reports whether the copy has a sign of a loss from its own relays.
func (c *Copy) hasSign() bool { return c.lostRows.found || c.lastCopy.unconfirmed }

func (c *Copy) holdsLostRows() bool { return c.hasSign() || c.lastCopy.besideALoss }

// KeepIfWanted calls save, with no lock held, if the copy may be the last to hold some publishes. A host's
// driver calls it from time to time. save reports whether the copy's checkpoint is up to date.
func (c *Copy) KeepIfWanted(save func() bool) {
	c.RLock()
	wanted := c.holdsLostRows()
	c.RUnlock()
	if !wanted {
		return
	}
	kept := save()
	c.Lock()
	defer c.Unlock()
	c.lastCopy.kept = kept
}

// Keeping takes each copy's lock.
//
// A copy whose marks have only just stopped is not wanted on disk yet, and looks like one that has lost nothing.
// So a host has not finished until each of its copies is saved, or has had a mark that was made after the newest sign.
func (n *Node) Keeping() (all Keeping) {
	if !n.hooks.RowsOnlyInMemory {
		return NothingToKeep
	}
	newestSign, oldestMark := time.Duration(math.MinInt64), time.Duration(math.MaxInt64)
	for c := range n.Copies {
		c.RLock()
		own, l := c.keeping(), &c.lastCopy
		switch {
		case c.hasSign() && !l.signed:
			own = NotYetKept // until a tick has dated the sign
		case c.hasSign():
			newestSign = max(newestSign, l.signAt)
		case own == NothingToKeep:
			oldestMark = min(oldestMark, l.newestMark)
		}
		c.RUnlock()
		all = max(all, own)
	}
	if oldestMark <= newestSign {
		return NotYetKept
	}
	return all
}

func (c *Copy) keeping() Keeping {
	switch {
	case c.lastCopy.kept && c.Partition.Changed == c.upkeep.saved:
		return Kept
	case c.holdsLostRows() || c.lastCopy.suspected != 0:
		return NotYetKept
	}
	for _, d := range c.doubting.doubts {
		if d.source == fromFolder && d.proved {
			return Kept // it had such rows in an earlier life, and has no more of them than its folder did
		}
	}
	return NothingToKeep
}
