package replica

import (
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// A copy that has found a damaged row (see rowset/damage.go) serves, sends and saves nothing.
// A relay or host then discards the row and starts over with the rest, as it would with a
// checkpoint that has no frontier: its new sessions compare every row, and fetch what is missing.
// An origin node has nobody upstream, so its ledger loads the group from disk again.

// Damaged reports whether the copy has found damage in its memory that is not yet repaired.
func (c *Copy) Damaged() bool {
	c.RLock()
	defer c.RUnlock()
	return c.Partition.Rows.Damaged()
}

// RepairIfDamaged must follow all that reads rows for a session, before the lock is released.
func (c *Copy) RepairIfDamaged(now time.Duration) {
	if !c.Partition.Rows.Damaged() {
		return
	}
	c.EndOutbound()
	c.Policy.HandleDamage(now)
}

// DiscardDamage drops the damaged rows and the frontier, and ends the sessions that rested on them.
func (c *Copy) DiscardDamage(now time.Duration) {
	c.unsubscribeFromAll()
	if c.Partition.Rows.Searching() {
		return // the copy stays damaged, and each tick searches further
	}
	rows := c.Partition.DiscardDamaged()
	c.Log.Error("found damage in memory, and is comparing the partition with its senders: check this machine's memory", "rows", rows)
	c.Node.incidents.noteRepair(now)
	c.upkeep.durable, c.lostRows.growing = 0, ""
}

// ceilingDelay is how much later than a sample of the ceiling a mark must be to refute it. It
// leaves an origin that has been overridden the time to move its versions above those that it lost.
const ceilingDelay = 5 * time.Second

// ceilingSample is a ceiling that the copy had reached by some time.
//
// A tick reads the clock first, and may then be held up while newer rows arrive.
// So a sample is dated not by the tick that takes it, but by the next.
type ceilingSample struct {
	version row.Version
	// issued is the copy's frontier or its highest mark at the same time, but no more than version.
	issued row.Version
	dated  bool
	at     time.Duration
}

// CheckCeiling holds the ceiling to the origin's own word. The ceiling follows the rows that
// senders pass, so a bit that flips in a row on its way between two stores raises it too. But what
// the copy held at some time had been published by then, and so cannot be above a later mark.
func (c *Copy) CheckCeiling(now time.Duration) {
	c.reportFallenMarks(now)
	rows, timeline, sample := c.Partition.Rows, c.Partition.Timeline, &c.upkeep.sampledCeiling
	switch {
	case rows.Searching():
	case sample.version == 0:
		*sample = c.sampleCeiling()
	case !sample.dated:
		sample.dated, sample.at = true, now
	case len(timeline.After(sample.at+ceilingDelay)) > 0:
		if sample.issued > timeline.Newest() {
			// No flipped row moves a frontier or a mark. The origin has lost these rows, and has issued nothing since, so no term shows it yet.
			c.noteLostRows(now)
		} else if sample.version > timeline.Newest() {
			// Sound rows that have arrived since the last mark go too, and are fetched again.
			rows.LowerCeiling(timeline.Newest())
		}
		*sample = c.sampleCeiling()
	}
}

func (c *Copy) sampleCeiling() ceilingSample {
	rows := c.Partition.Rows
	return ceilingSample{version: rows.Ceiling(), issued: min(max(rows.Frontier, c.known().Version), rows.Ceiling())}
}
