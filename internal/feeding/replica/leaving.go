package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// A relay that was away may come back to find that some of its partitions are now others', and be the last to hold
// some of their publishes. Nobody need feed it those partitions again, so their copies may never hear of a loss.
// But the partitions of a group share one log, so the marks of any of them show whether that log has a copy's rows.
// So may the seal that the group's leader sends to every relay.
//
// Invariant: a copy is let go only once the origin is known to have its rows, or they have been quarantined.

// leaving is the state of a copy that its node is no longer meant to hold.
type leaving struct {
	// claim has been the copy's heldClaim ever since a time. It is zero while the copy is meant to be held.
	claim history.Claim
	since time.Duration
}

// Spare returns the copies that are not among the wanted ones, and may be closed.
// It asks for those to be quarantined whose rows the origin may lack. It takes each copy's lock.
func (n *Node) Spare(now time.Duration, wanted []partition.CopyID) (spare []partition.CopyID) {
	for c := range n.Copies {
		if slices.Contains(wanted, c.ID) {
			c.Lock()
			c.leaving = leaving{}
			c.Unlock()
		} else if c.mayLeave(now, wanted) {
			spare = append(spare, c.ID)
		}
	}
	return spare
}

func (c *Copy) mayLeave(now time.Duration, wanted []partition.CopyID) bool {
	c.Lock()
	if held := c.heldClaim(); held != c.leaving.claim {
		c.leaving = leaving{held, now}
	}
	l, waits := c.leaving, c.lostRows.quarantineWanted
	safe := l.claim.Version == 0 || c.isQuarantined() || c.followsOrigin(now)
	c.Unlock()
	if safe || waits {
		return !waits
	}

	safe = c.Node.sealing.reaches(now, c.ID.Group(c.Options.Groups), l.claim)
	judged, mayBeJudged := false, false
	for other := range c.Node.Copies {
		if other.ID.Group(c.Options.Groups) != c.ID.Group(c.Options.Groups) {
			continue
		}
		other.RLock()
		heard := len(other.Partition.Timeline.After(l.since)) > 0
		safe = safe || heard && other.marksReach(l.claim)
		other.RUnlock()
		judged, mayBeJudged = judged || heard, mayBeJudged || slices.Contains(wanted, other.ID)
	}
	if !safe && (judged || !mayBeJudged && now-l.since >= currentFor) {
		c.Lock()
		defer c.Unlock()
		c.lostRows.quarantineWanted = c.lostRows.quarantineWanted || c.heldClaim() == l.claim && !c.isQuarantined()
	}
	return safe
}

// followsOrigin reports whether the copy is in touch with the origin, and has no sign of a loss. So it is in an ordinary change of relays.
func (c *Copy) followsOrigin(now time.Duration) bool {
	return c.Policy.Restored() && c.isCurrent(now) && !c.lostRows.found && c.covers(c.known())
}

// marksReach reports whether the log that made the copy's marks issued a claim's version. An override above it does not count.
func (c *Copy) marksReach(claim history.Claim) bool {
	position := c.positionBy(c.soundHistory())
	return claim.Version <= c.Partition.Timeline.Newest() && position.ClaimOf(claim.Version) == claim &&
		(claim.Term != 0 || position.Restamped <= claim.Version)
}
