package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A copy that has followed a lost log may be the last to hold some publishes, and an override replaces its rows.
// So it takes nothing from a sender that has passed such an override until its driver has quarantined the rows on disk.
// That rests on no word from the operator or the origin, and so holds for a region that was cut off at the time.

// retryAfterQuarantine is how often a copy that is waiting for its disk asks a sender again.
const retryAfterQuarantine = 500 * time.Millisecond

// lostRows is what a copy knows of its own rows that the origin lacks.
type lostRows struct {
	// found says that the origin seems to lack some.
	found bool
	// marksFell says that the marks have fallen below the frontier, and are there still.
	marksFell bool
	// highestMark is the highest since they last fell.
	highestMark row.Version
	// latest is the highest version that has come since then, in a row or a mark, and beforeLull the last that came before a lull.
	// A node that was paused reads what had waited in its sockets, and those times say little of when it was issued.
	latest, beforeLull arrivedVersion
	// quarantineWanted says that they should be quarantined. quarantined names the state that was last quarantined.
	quarantineWanted bool
	quarantined      string
	// growing names a state since which the copy has only gone on along one history, and so has lost nothing.
	// If that is the quarantined one, a later state takes its place: an override that is refused may ask for many.
	growing string
}

// arrivedVersion is a version, and a time by which it had been issued.
type arrivedVersion struct {
	version row.Version
	at      time.Duration
}

// refutes reports whether a mark says that less had been published, at a later time.
func (a arrivedVersion) refutes(mark frontier.Mark) bool {
	return mark.Version < a.version && mark.AsOf > a.at
}

// noteArrival follows each message from a sender.
func (c *Copy) noteArrival(now time.Duration) {
	const lull = time.Second
	l := &c.lostRows
	if version := max(c.Partition.Rows.Ceiling(), c.Partition.Timeline.Newest()); version > l.latest.version {
		if now-l.latest.at >= lull {
			l.beforeLull = l.latest
		}
		l.latest = arrivedVersion{version, now}
	}
}

// heldClaim is the highest version that may be among the copy's rows.
func (c *Copy) heldClaim() history.Claim {
	return c.soundHistory().ClaimOf(c.Partition.Rows.Ceiling())
}

// stateName tells the copy's present rows from those that it has held at other times, in this life or another.
// Package checkpoint reads the highest version out of it, which must stay the last field but one.
func (c *Copy) stateName() string {
	held := c.heldClaim()
	return fmt.Sprintf("%016x-%d-%d", held.Term, held.Version, c.Partition.Rows.Frontier)
}

func (c *Copy) isQuarantined() bool {
	return c.lostRows.quarantined != "" && c.lostRows.quarantined == c.stateName()
}

// noteLostRows follows proof that the copy holds what the origin has lost.
func (c *Copy) noteLostRows(now time.Duration) {
	c.lostRows.found = true
	c.Node.incidents.noteLostLog(now)
}

// noteFallenMarks follows a Progress. Only a restored origin makes a mark that is later than another, and lower.
//
// But a delay makes a mark look older, so one that came by a prompter way may only seem later. That is reason enough
// to keep the rows. It is proof only if the lower mark is from after a higher version had arrived.
func (c *Copy) noteFallenMarks(before row.Version) {
	l, timeline := &c.lostRows, c.Partition.Timeline
	newest := timeline.Newest()
	belowRows := newest < c.Partition.Rows.Ceiling()
	l.found = l.found || newest < before && belowRows
	mark := frontier.Mark{Version: newest, AsOf: timeline.AsOf(newest)}
	if newest < l.highestMark && belowRows && (l.latest.refutes(mark) || l.beforeLull.refutes(mark)) {
		l.found, l.marksFell = true, true
		l.highestMark, l.latest, l.beforeLull = 0, arrivedVersion{}, arrivedVersion{}
	}
	l.highestMark = max(l.highestMark, newest)
}

// reportFallenMarks stands in for CheckCeiling once marks have stopped coming, as they do when the loss halts the origin.
func (c *Copy) reportFallenMarks(now time.Duration) {
	l := &c.lostRows
	l.marksFell = l.marksFell && c.Partition.Timeline.Newest() < c.Partition.Rows.Frontier
	if l.marksFell && !c.isCurrent(now) {
		c.noteLostRows(now)
	}
}

// awaitsQuarantine reports whether a sender would replace rows that its log has lost, and that are not yet safe.
func (c *Copy) awaitsQuarantine(sender, own history.Position) bool {
	if own.Highest >= sender.Restamped || !c.Node.canQuarantine.Load() || c.Partition.Rows.Ceiling() == 0 {
		return false
	}
	descends := own.Term() != history.Term{} && sender.TermOf(own.Highest) == own.Term()
	if descends || c.isQuarantined() {
		c.lostRows.growing = ""
		return false
	}
	c.lostRows.quarantineWanted = true
	return true
}

// dropsOutrun reports whether a message would take rows away by a drop of an era that neither its sender nor this copy has reached.
// A relay passes a drop on before it has that era's marks. Until it has, it cannot say whether an override has lost this copy's rows.
func (c *Copy) dropsOutrun(sender, own history.Position, message *wire.Message) bool {
	for _, drop := range message.GetStart().GetDrops() {
		if row.Version(drop.Version).Era() > max(sender.Highest, sender.Restamped, own.Highest).Era() {
			return c.Partition.Rows.Ceiling() != 0
		}
	}
	return false
}

// AskToQuarantine is the origin's word that it lacks versions of a term. It takes the lock.
func (c *Copy) AskToQuarantine(term uint64) {
	c.Lock()
	defer c.Unlock()
	if held := c.heldClaim(); held.Version != 0 && held.Term == term && !c.isQuarantined() {
		c.lostRows.quarantineWanted = true
	}
}

// Overrides returns the version of the last override that each copy has followed, if any, with no repeats. It takes their locks.
func (n *Node) Overrides() (overrides []row.Version) {
	for c := range n.Copies {
		c.RLock()
		last := c.Position().Restamped
		c.RUnlock()
		if last != 0 && !slices.Contains(overrides, last) {
			overrides = append(overrides, last)
		}
	}
	return overrides
}

// KeepLostRows promises that the node's driver will call QuarantineIfWanted on each copy from time to time.
func (n *Node) KeepLostRows() { n.canQuarantine.Store(true) }

// QuarantineIfWanted calls save, with no lock held, if the copy's rows should be quarantined.
// save must write them durably where nothing else replaces them, unless it has a state of that name there already.
// It may write over the state that is named as outgrown, if any is.
func (c *Copy) QuarantineIfWanted(save func(state, outgrown string) error) error {
	c.RLock()
	wanted := c.lostRows.quarantineWanted && !c.closed
	c.RUnlock()
	if !wanted {
		return nil
	}
	state, outgrown := c.beginQuarantine()
	if err := save(state, outgrown); err != nil {
		return err
	}
	c.Lock()
	defer c.Unlock()
	c.lostRows.quarantineWanted, c.lostRows.quarantined = false, state
	return nil
}

func (c *Copy) beginQuarantine() (state, outgrown string) {
	c.Lock()
	defer c.Unlock()
	l := &c.lostRows
	if state = c.stateName(); l.growing == l.quarantined {
		outgrown = l.quarantined
	}
	// A copy that knows no term takes rows of any history, and one that is passing an override is still losing rows.
	if l.growing = ""; c.heldClaim().Term != 0 && c.Partition.Rows.Frontier >= c.Position().Restamped {
		l.growing = state
	}
	return state, outgrown
}
