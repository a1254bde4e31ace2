package serving

import (
	"fmt"
	"math"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// State says whether a copy may answer lookups, and if not, why.
//
//	start ──► Restoring ──┐ restored       frontier within the bound
//	                      ├────────► Stale ◄───────────────────────► Ready
//	damage ─► Repairing ──┘                frontier too old
//
// Damage takes a copy to Repairing from any state, and Stopped is the end of them all.
type State uint8

// The states of a copy.
const (
	// Restoring is a copy that may lack rows that it served before its last start.
	// If it answered, a ranker could see a row go back to an older version.
	Restoring State = iota + 1
	// Repairing is a copy that has found a damaged row in memory. It discards the row, which it
	// may have served, and so must be restored again in the same way as after a start.
	Repairing
	// Stale is a restored copy that cannot prove that it is within the staleness bound.
	Stale
	// Ready is a restored copy whose frontier is proved to be within the bound. Only this state answers.
	Ready
	// Stopped is a copy that the node no longer holds.
	Stopped
)

func (s State) String() string {
	if s < Restoring || s > Stopped {
		return "Unknown"
	}
	return [...]string{Restoring: "Restoring", Repairing: "Repairing", Stale: "Stale", Ready: "Ready", Stopped: "Stopped"}[s]
}

// recovery is the part of a State that a copy must remember. The rest follows from the time.
type recovery uint8

// No flipped bit turns another into restored.
const (
	restoring recovery = 0
	repairing recovery = 1
	restored  recovery = 0xf0
)

// readiness is what a copy has proved so far.
type readiness struct {
	recovery recovery
	// started is when the present recovery began: at the node's start, or at the last repair.
	// Whatever the copy served before that had been published by then.
	started time.Duration
	gate    frontier.Gate
}

// State returns the copy's state. Ready and Stale are worked out from the time on every
// call, and never stored, so a node that wakes from a long pause refuses at once.
func (c *Copy) State(now time.Duration) State {
	switch {
	case c.Closed():
		return Stopped
	case c.recovery == repairing || c.Partition.Rows.Damaged():
		return Repairing
	case c.recovery != restored:
		return Restoring
	case !c.gate.Admits(now-c.AsOf(), c.BoundInForce()):
		return Stale
	default:
		return Ready
	}
}

// HandleProgress is part of replica.Policy.
func (c *Copy) HandleProgress(now time.Duration, _ *replica.Inbound) { c.Observe(now) }

// Observe looks at the frontier's proved age, and ends Restoring or Repairing once the frontier has passed the start.
//
// Say that the copy started at 12:00, and the origin has confirmed that at 12:01 it had published nothing above
// the copy's frontier. Whatever was served under the copy's name before 12:00, by any process in any region,
// had been published by then. So the copy now holds that version of the row, or a newer one.
//
// That rests on the origin having lost nothing, so it does not count while that is in doubt; see replica/doubts.go.
// Nor does it count until rows from a disk have been compared by value; see replica/verify.go.
func (c *Copy) Observe(now time.Duration) {
	asOf := c.AsOf()
	c.gate.Observe(now-asOf, c.BoundInForce())
	if c.recovery == restored || asOf < c.started {
		return
	}
	if !c.InDoubt() && !c.Unverified() {
		c.recovery = restored
		c.NotifyAll() // the copy's own receivers may be waiting to hear this
	}
}

// Verify checks the copy's rows against the origin's marks, and then observes it. The policy calls it on each tick.
func (c *Copy) Verify(now time.Duration) {
	c.CheckCeiling(now)
	c.RepairIfDamaged(now)
	c.Observe(now)
}

// HandleDamage is part of replica.Policy. It begins Repairing.
func (c *Copy) HandleDamage(now time.Duration) {
	c.DiscardDamage(now)
	c.recovery = repairing
	c.started = now
}

// Restored is part of replica.Policy.
func (c *Copy) Restored() bool { return c.recovery == restored }

// Repairing reports whether the copy has discarded damaged rows, and has not been restored since.
func (c *Copy) Repairing() bool { return c.recovery == repairing }

// Started returns when the copy began to be Restoring or Repairing.
func (c *Copy) Started() time.Duration { return c.started }

// Describe is part of replica.Policy.
func (c *Copy) Describe(now time.Duration, status *replica.CopyStatus) {
	status.NotReady = c.ready(now + c.Node.Freezes().ForReadiness())
}

// Ready returns nil if the copy may answer now, and otherwise a *NotReady.
func (c *Copy) Ready(now time.Duration) error {
	c.RLock()
	defer c.RUnlock()
	return c.ready(now + c.Node.Freezes().ForReadiness())
}

func (c *Copy) ready(now time.Duration) error {
	state := c.State(now)
	if state == Ready {
		return nil
	}
	return &NotReady{Copy: c.ID, Reason: state, Age: c.Age(now)}
}

// Forever is how long an answer is valid while the bound is off.
const Forever = time.Duration(math.MaxInt64)

// validUntil returns when what a ready copy holds now may pass the bound. It leaves 0.4% of the bound
// for the drift of the clocks that measure the frontier's age, and of the client's.
func (c *Copy) validUntil() time.Duration {
	bound := c.BoundInForce()
	if bound == 0 {
		return Forever
	}
	return c.AsOf() + bound - bound/250
}

// NotReady is a copy's refusal to answer.
type NotReady struct {
	Copy partition.CopyID
	// Reason is any state but Ready.
	Reason State
	// Age is that of the frontier, or replica.UnknownAge.
	Age time.Duration
}

func (e *NotReady) Error() string {
	switch {
	case e.Reason == Stopped:
		return fmt.Sprintf("partition %v is no longer held here", e.Copy)
	case e.Reason == Restoring:
		return fmt.Sprintf("partition %v is catching up after a start", e.Copy)
	case e.Reason == Repairing:
		return fmt.Sprintf("partition %v is fetching rows that were damaged in memory", e.Copy)
	case e.Age == replica.UnknownAge:
		return fmt.Sprintf("partition %v has no proof of freshness yet", e.Copy)
	}
	return fmt.Sprintf("partition %v may be %v stale", e.Copy, e.Age.Round(time.Second))
}
