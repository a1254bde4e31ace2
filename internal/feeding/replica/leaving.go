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
// So may the seal that the group's leader sends to every relay. A seal of a later term does not say where the copy's term
// ended, so the relay also asks the origin's nodes; see exporter/leaving.go.
//
// Invariant: a copy is let go only once the origin is known to have its rows, or they have been quarantined.

// leaving is the state of a copy that its node is no longer meant to hold.
type leaving struct {
	// claim has been the copy's heldClaim ever since a time. It is zero while the copy is meant to be held.
	claim history.Claim
	since time.Duration
	// confirmed says that an origin node has answered that its log has the claim.
	confirmed bool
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
		c.leaving = leaving{claim: held, since: now}
	}
	l, waits := c.leaving, c.lostRows.quarantineWanted
	safe := l.claim.Version == 0 || l.confirmed || c.isQuarantined() || c.followsOrigin(now)
	c.Unlock()
	if safe || waits {
		return !waits
	}

	group := c.ID.Group(c.Options.Shape().Groups)
	reached, judged := c.Node.MarksReach(group, l.claim, l.since)
	safe = reached || c.Node.sealing.reaches(now, group, l.claim)
	mayBeJudged := slices.ContainsFunc(wanted, func(id partition.CopyID) bool { return id.Group(c.Options.Shape().Groups) == group })
	if !safe && (judged || !mayBeJudged && now-l.since >= currentFor) {
		c.Lock()
		defer c.Unlock()
		c.lostRows.quarantineWanted = c.lostRows.quarantineWanted || c.heldClaim() == l.claim && !c.isQuarantined()
	}
	return safe
}

// MarksReach reports whether the node's copies of a group have had marks since some time, and whether those show that its log has a claim.
// It takes their locks.
func (n *Node) MarksReach(group int, claim history.Claim, since time.Duration) (reached, marked bool) {
	for c := range n.Copies {
		if c.ID.Group(c.Options.Shape().Groups) != group {
			continue
		}
		c.RLock()
		if len(c.Partition.Timeline.After(since)) > 0 {
			reached, marked = reached || c.marksReach(claim), true
		}
		c.RUnlock()
	}
	return reached, marked
}

// ConfirmLeaving takes an origin node's word that a group's log has a claim, and so all earlier versions of that term.
func (n *Node) ConfirmLeaving(group int, logged history.Claim) {
	for c := range n.Copies {
		if c.ID.Group(c.Options.Shape().Groups) != group {
			continue
		}
		c.Lock()
		if asked := c.leaving.claim; asked.Version != 0 && asked.Term == logged.Term && asked.Version <= logged.Version {
			c.leaving.confirmed = true
		}
		c.Unlock()
	}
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
