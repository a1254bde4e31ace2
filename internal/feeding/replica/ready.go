package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// readiness is the two things that a copy must prove before it answers: that
// it is fresh, and that it will not go backward.
type readiness struct {
	gate frontier.Gate
	// restored: the copy holds all that it may have served or fed before this
	// start. The disk cannot show that, since it may be an old one.
	restored bool
	// repairing says that it is not restored because it has discarded damaged rows.
	repairing bool
	// synced names the restored relays that a host has been level with since it started.
	synced []string
}

// Reason is why a copy refuses.
type Reason uint8

// The reasons to refuse.
const (
	// Restoring: the copy may lack rows that it served before its last start.
	Restoring Reason = iota + 1
	// Stale: the copy cannot prove that it is within the bound.
	Stale
	// Stopped: the node no longer holds the partition.
	Stopped
	// Repairing: the copy has found a damaged row, and may lack it still.
	Repairing
)

// NotReady is a copy's refusal to answer.
type NotReady struct {
	Partition partition.ID
	Reason    Reason
	// Age is that of the frontier, or UnknownAge.
	Age time.Duration
}

// UnknownAge is the age of a frontier that nothing has vouched for. In milliseconds too it is negative.
const UnknownAge = -time.Millisecond

func (e *NotReady) Error() string {
	switch {
	case e.Reason == Stopped:
		return fmt.Sprintf("partition %d is no longer held here", e.Partition)
	case e.Reason == Restoring:
		return fmt.Sprintf("partition %d is catching up after a start", e.Partition)
	case e.Reason == Repairing:
		return fmt.Sprintf("partition %d is fetching rows that were damaged in memory", e.Partition)
	case e.Age == UnknownAge:
		return fmt.Sprintf("partition %d has no proof of freshness yet", e.Partition)
	}
	return fmt.Sprintf("partition %d may be %v stale", e.Partition, e.Age.Round(time.Second))
}

// Ready returns nil if the copy may answer now, and otherwise a *NotReady.
func (c *Copy) Ready(now time.Duration) error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.ready(now)
}

func (c *Copy) ready(now time.Duration) error {
	var reason Reason
	switch {
	case c.closed:
		reason = Stopped
	case c.repairing || c.partition.Rows.Damaged():
		reason = Repairing
	case !c.restored:
		reason = Restoring
	case !c.gate.Admits(now-c.asOf(), c.node.Bound()):
		reason = Stale
	default:
		return nil
	}
	return &NotReady{Partition: c.id, Reason: reason, Age: c.age(now, c.partition.Rows.Frontier)}
}

func (c *Copy) age(now time.Duration, version row.Version) time.Duration {
	return ageSince(now, c.partition.Timeline.AsOf(version))
}

func ageSince(now, since time.Duration) time.Duration {
	if since == frontier.Never {
		return UnknownAge
	}
	return max(0, now-since)
}

func (c *Copy) observe(now time.Duration) {
	asOf := c.asOf()
	c.gate.Observe(now-asOf, c.node.Bound())
	// Holding all that had been published at some moment after the start is always enough.
	if asOf >= c.started {
		c.restore()
	}
}

// syncedWith is a host's faster way to be restored. Whatever it served came
// from one of its relays, so it is enough to be level with each of them.
// A relay has no such way: it may have fed rows that only the origin still has.
func (c *Copy) syncedWith(relay string) {
	if c.options.Self.Role != Host || c.restored || slices.Contains(c.synced, relay) {
		return
	}
	if c.synced = append(c.synced, relay); len(c.synced) == len(c.relays) {
		c.restore()
	}
}

func (c *Copy) restore() {
	if !c.restored {
		c.restored, c.repairing = true, false
		c.notifyAll()
	}
}
