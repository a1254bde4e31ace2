package freeze

import (
	"maps"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
)

// mostReceivers bounds the records, since a host can connect under any number of names. One that is forgotten is compared as a new one.
const mostReceivers = 4096

// Receivers dates a node's marks by the clock of the process that they are sent to.
//
// A node may have been frozen together with every clock that it trusts, as when a whole origin is. A receiver that ran on
// can show that, but it may lie. So what its clock shows counts only in the marks that it is sent: those that were made before
// it showed a loss are sent that much older. Later marks are not touched, so a false loss costs only marks for a time
// in which the receiver was not connected, and only until its frontier has passed them.
//
// A process is compared by its boot clock. One that is new has none to compare yet, so its wall clock stands in: that is
// expected to go on from the last process of its name, or else to agree with this node's.
//
// It is safe for concurrent use.
type Receivers struct {
	target, tolerance time.Duration

	mu     sync.Mutex
	byName map[string]*receiver
	// own follows the node's own wall clock. After a freeze NTP steps that, and a new receiver then agrees with it.
	own *receiver
}

// Loss says that the marks made up to some time are older than they look. The zero value is none.
type Loss struct{ Until, By time.Duration }

// AsOf returns the time to give for a mark.
func (l Loss) AsOf(made time.Duration) time.Duration {
	if made <= l.Until {
		return made - l.By
	}
	return made
}

// receiver is what a node remembers of the clocks of the last process of some name. A lead is a reading, less the node's boot clock.
type receiver struct {
	incarnation uint64
	heardAt     time.Duration
	// wallLead is the most that its wall clock can have led by.
	wallLead time.Duration
	// Once measured, the lead of its boot clock lay between low and high at measuredAt.
	measured              bool
	low, high, measuredAt time.Duration
	// loss is what its clocks have shown, less what the node has counted itself. It is negative only between two readings.
	loss Loss
}

// NewReceivers returns a record with no receiver, for a node with some staleness target.
func NewReceivers(target time.Duration) *Receivers {
	return &Receivers{target: target, tolerance: toleranceFor(target), byName: map[string]*receiver{}}
}

// Tick takes a reading of the node's own wall clock.
func (r *Receivers) Tick(now, wall time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.readOwn(now, wall)
}

func (r *Receivers) readOwn(now, wall time.Duration) {
	if r.own == nil {
		r.own = &receiver{wallLead: wall - now}
	}
	r.count(r.own, now, wall-now-r.own.wallLead)
	r.own.wallLead = wall - now
}

// Observe takes a reading of a receiver's clocks, and returns the loss for the marks that answer it.
// The boot clock must include the time that the receiver knows itself to have lost. A reading may be given more than once.
func (r *Receivers) Observe(reading Reading) Loss {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := reading.Before
	known := r.recordOf(reading)
	known.heardAt = max(known.heardAt, now)
	if known.incarnation != reading.Incarnation {
		known.incarnation, known.measured = reading.Incarnation, false
	}
	low, drift := reading.Boot-now, 2*frontier.Drift((now-known.measuredAt).Abs())
	if known.measured {
		lost := r.count(known, now, low-known.high-drift)
		known.low, known.high = known.low+lost, known.high+lost
	} else {
		known.wallLead += r.count(known, now, reading.Wall-now-known.wallLead)
	}
	if reading.After == frontier.Never {
		return known.loss
	}

	known.wallLead = reading.Wall - reading.After
	switch high := reading.Boot - reading.After; {
	case known.measured && high >= known.low-drift-r.tolerance:
		known.low, known.high, known.measuredAt = max(low, known.low-drift), min(high, known.high+drift), now
	case !known.measured || r.longAgo(now, known.measuredAt):
		known.measured, known.low, known.high, known.measuredAt = true, low, high, now
	default:
		// It is the receiver that has lost time. It adds that back when it finds out, which must not look like a loss of ours.
	}
	return known.loss
}

func (r *Receivers) recordOf(reading Reading) *receiver {
	if known := r.byName[reading.Name]; known != nil {
		return known
	}
	if len(r.byName) >= mostReceivers {
		maps.DeleteFunc(r.byName, func(_ string, other *receiver) bool {
			return r.longAgo(reading.Before, other.heardAt) || len(r.byName) >= mostReceivers
		})
	}
	known := &receiver{}
	if r.own != nil {
		known.wallLead, known.loss = r.own.wallLead, r.own.loss
	}
	r.byName[reading.Name] = known
	return known
}

// count takes by how much a clock is further ahead than expected, and returns the part of that which is lost time.
func (r *Receivers) count(known *receiver, now, ahead time.Duration) (lost time.Duration) {
	if known.loss.By > 0 && r.longAgo(now, known.loss.Until) {
		known.loss = Loss{}
	}
	if ahead > r.tolerance {
		lost = ahead
		known.loss = Loss{Until: max(known.loss.Until, now), By: min(known.loss.By+lost, maxJump)}
	}
	known.loss.By = max(known.loss.By, 0)
	return lost
}

// Counted says that the node has made its own marks older by some time, so that a receiver's clock need not do so too.
func (r *Receivers) Counted(lost time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, known := range r.byName {
		known.loss.By -= lost
	}
}

func (r *Receivers) longAgo(now, then time.Duration) bool {
	return now-then > rememberedTargets*r.target
}
