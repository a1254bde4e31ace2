package budget

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/precedence"
)

const (
	// minTurn is the payload of the smallest turn, unless the budget is thin: a full segment on Ethernet.
	minTurn = 1460

	// maxQueue is how much of its link's time a flow may have waiting in the
	// kernel. Rows are better left unchosen than queued behind a stalled socket.
	maxQueue = 30 * time.Millisecond

	// connectionCost is charged for each attempt to connect, and each connection
	// accepted: three SYNs or their answers, an acknowledgement and a reset.
	connectionCost = 5 * 94
)

// Flow is one connection's use of a link.
type Flow struct {
	limiter *Limiter
	site    string
	link    *limit
	meter   meter
	// accepted says that the far end dialled.
	accepted bool

	claim   precedence.Claim // at the last Ask
	waiting bool
	askedAt time.Duration
	served  recent
	watch   progressWatch

	// bytesRead is all that Read has been told of. The flow counts as one that is being slowed until slowedUntil.
	bytesRead   uint64
	slowedUntil time.Duration

	// The turn in progress is for turnBytes of payload, and began when the kernel had been given writtenBefore.
	turnBytes     int
	writtenBefore uint64
	restUntil     time.Duration // before which it gets no turn

	turn      float64 // wire bytes of the turn in progress
	committed float64 // charged to the pace but not yet on the wire
	atRisk    float64 // this flow's part of its accounts' atRisk
	inFlight  float64 // and of their inFlight
}

// Turn is leave to write.
type Turn struct {
	// Bytes is the most that may be written, a multiple of Unit.
	Bytes int
	// Unit is the payload of a full segment, unless that is larger than a turn should be.
	Unit int
	// Rate is the payload bytes a second that the flow can expect while it has a backlog.
	Rate float64
}

// Ask puts the flow in line for a turn.
func (f *Flow) Ask(claim precedence.Claim) {
	if !f.waiting {
		f.askedAt = f.limiter.now
	}
	f.claim, f.waiting = claim, true
}

// Waiting reports whether the flow is in line for a turn.
func (f *Flow) Waiting() bool { return f.waiting }

// Observe charges what the kernel has sent since the last reading. Call it every [Step], unless the flow is all but idle.
func (f *Flow) Observe(now time.Duration, counters Counters) {
	f.limiter.advance(now)
	f.noteProgress(counters)
	f.book(f.meter.read(f.limiter.now, counters))
}

// Finish ends a turn, whose writes must have been observed. What it did not use goes back.
func (f *Flow) Finish() {
	f.restIfSmall()
	f.turn = 0
	f.book(0)
}

// Connect charges the packets that open and close a connection, and an opening of
// so many bytes that will be written without a turn. It ends the turn that a dialling flow took for them.
func (f *Flow) Connect(now time.Duration, opening int) {
	f.limiter.advance(now)
	f.turn = 0
	f.book(f.limiter.tunnel.bare(connectionCost) + f.meter.onWire(opening))
}

// Close ends the flow. Its socket must have been reset, so that nothing more is sent.
func (f *Flow) Close() {
	f.turn, f.meter = 0, meter{}
	f.book(0)
	f.link.flows--
	f.limiter.flows = slices.DeleteFunc(f.limiter.flows, func(other *Flow) bool { return other == f })
	if f.accepted {
		f.accepted = false
		f.link.accepted--
		f.limiter.countUnanswered()
	}
}

func (f *Flow) limits() []*limit {
	if f.limiter.egress == nil {
		return []*limit{f.link}
	}
	return []*limit{f.link, f.limiter.egress}
}

// book brings the flow's accounts up to date, given the bytes newly on the wire.
func (f *Flow) book(sent float64) {
	committed := f.turn + f.meter.queued()
	atRisk := committed + f.meter.unasked()
	inFlight := committed + f.meter.onWire(f.meter.last.Unacked)
	charge := sent + committed - f.committed
	for _, l := range f.limits() {
		l.spend(sent)
		l.bytes += int64(sent)
		l.pace -= charge
		l.atRisk += atRisk - f.atRisk
		l.inFlight += inFlight - f.inFlight
	}
	f.committed, f.atRisk, f.inFlight = committed, atRisk, inFlight
	f.served.decay(f.limiter.now)
	f.served.amount += sent
}

// rank is lowest for the flow that should go first. One that has waited for a round goes before all that have not:
// a flow that takes in rows is charged for acknowledging them, and would otherwise never be the one that has sent least.
//
// A flow with no backlog has only pings and the opening of sessions to send, and ranks as if it had its link's greatest weight.
// With a weight of 1, its handshake of 4 KB would put it behind 64 KB of each flow that weighs 16, and so would each later exchange.
func (f *Flow) rank() float64 {
	if f.isStarved() {
		return -f.waited().Seconds()
	}
	return (f.served.amount + f.committed) / cmp.Or(f.weight(), f.link.greatestWeight, 1)
}

// rate is the tighter of the flow's accounts.
func (f *Flow) rate() float64 {
	if f.limiter.egress == nil {
		return f.link.earning()
	}
	return min(f.link.earning(), f.limiter.egress.earning())
}

// nextTurn sizes a turn at about a Step of the link's time, and gives its cost on the wire.
func (f *Flow) nextTurn() (Turn, float64) {
	return f.turnOf(max(int(f.rate()*Step.Seconds()), min(minTurn, f.roundTurn())))
}

// turnOf returns a turn of at most so many bytes, and its cost on the wire.
func (f *Flow) turnOf(bytes int) (Turn, float64) {
	unit := min(f.meter.segment(), bytes)
	bytes -= bytes % unit
	return Turn{Bytes: bytes, Unit: unit}, f.meter.onWire(bytes)
}

func (f *Flow) stalled(cost float64) bool {
	return f.meter.queued() > max(f.rate()*maxQueue.Seconds(), cost)
}

// FairRate is the flow's part, by weight, of the tighter of its budgets. It leaves out what the
// other flows need to stay alive, which on a thin budget is most of it, whatever their weights.
func (f *Flow) FairRate() float64 {
	own := cmp.Or(f.weight(), 1)
	onLink, all := own, own
	for _, other := range f.limiter.flows {
		if other == f {
			continue
		}
		all += other.weight()
		if other.link == f.link {
			onLink += other.weight()
		}
	}
	rate := spareRate(f.link.earning(), f.link.flows) * own / onLink
	if egress := f.limiter.egress; egress != nil {
		rate = min(rate, spareRate(egress.earning(), len(f.limiter.flows))*own/all)
	}
	return rate
}

// recent is a sum whose terms fade over about the settling time.
type recent struct {
	amount float64
	at     time.Duration
}

func (r *recent) decay(now time.Duration) {
	r.amount *= math.Exp(-float64(now-r.at) / float64(settle))
	r.at = now
}
