package budget_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/precedence"
)

const leastBudget = 100e3

// thinNode is one sender on a link of the least budget. It has lost every lease.
type thinNode struct {
	now     time.Duration
	limiter *budget.Limiter
	peers   []*thinPeer
}

// thinPeer is a connection that always has another frame of some size, and that acknowledges so many segments a second.
// With a pause, it has its next frame only so long after each turn.
type thinPeer struct {
	weight           int
	pause            time.Duration
	frame, acks      int
	flow             *budget.Flow
	counters         budget.Counters
	turns            int
	lastTurn, silent time.Duration
}

func newThinNode(senders int, forth, back float64, peers ...*thinPeer) *thinNode {
	n := &thinNode{limiter: budget.NewLimiter(0), peers: peers}
	n.limiter.SetBudgets(0, map[string]float64{"far": forth}, 0)
	n.limiter.SetReverseBudgets(map[string]float64{"far": back})
	n.limiter.SetShare(0, budget.Share{Senders: senders})
	for _, p := range peers {
		p.flow, _ = n.limiter.Open("far")
		p.counters = budget.Counters{Segment: segment, Header: header}
	}
	return n
}

func (n *thinNode) run(span time.Duration) {
	for end := n.now + span; n.now < end; n.now += budget.Step {
		for _, p := range n.peers {
			if p.acks > 0 && n.now%(time.Second/time.Duration(p.acks)) < budget.Step {
				p.counters.Segments++
			}
			p.flow.Observe(n.now, p.counters)
			if n.now >= p.lastTurn+p.pause {
				p.flow.Ask(precedence.Claim{Weight: float64(p.weight)})
			}
			p.silent = max(p.silent, n.now-p.lastTurn)
		}
		n.limiter.Deal(n.now, func(flow *budget.Flow, turn budget.Turn) {
			for _, p := range n.peers {
				if p.flow == flow {
					p.counters.Sent += uint64(min(p.frame, turn.Bytes))
					p.counters.Segments++
					p.turns++
					p.lastTurn = n.now
					flow.Observe(n.now, p.counters)
				}
			}
			flow.Finish()
		})
	}
}

// The far end hangs up after 4 s of silence.
func (n *thinNode) checkAlive(t *testing.T) {
	t.Helper()
	for i, p := range n.peers {
		if p.silent > 3*time.Second {
			t.Errorf("connection %d was silent for %v", i, p.silent)
		}
	}
}

func TestHandshakesSilenceNoConnectionOnTheLeastBudget(t *testing.T) {
	n := newThinNode(6, leastBudget, leastBudget, &thinPeer{frame: 1400}, &thinPeer{frame: 1400}, &thinPeer{frame: 1400}, &thinPeer{frame: 100})
	n.run(time.Minute)
	n.checkAlive(t)
}

func TestAConnectionThatAcknowledgesRowsStillGetsTurns(t *testing.T) {
	n := newThinNode(4, leastBudget, 12*leastBudget,
		&thinPeer{frame: 1400, acks: 25}, &thinPeer{frame: 1400}, &thinPeer{frame: 1400}, &thinPeer{frame: 1400}, &thinPeer{frame: 1400})
	n.run(time.Minute)
	n.checkAlive(t)
}

// After a cut, two connections are sending late rows. A third has yet to open its sessions, which takes several round trips.
func TestAConnectionWithNoBacklogIsNotHeldUpByHeavyOnes(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	opening := &thinPeer{frame: 1400, pause: roundTrip}
	n := newThinNode(1, 6*leastBudget, 6*leastBudget, &thinPeer{frame: 1400, weight: 16}, &thinPeer{frame: 1400, weight: 16}, opening)
	n.limiter.SetShare(0, budget.Share{Senders: 1, Fraction: 1, Until: time.Hour})
	n.run(time.Minute)
	opening.silent = 0
	n.run(10 * time.Second)
	if opening.silent > 2*roundTrip {
		t.Errorf("an exchange took %v, over a round trip of %v", opening.silent, roundTrip)
	}
}

func TestSmallSegmentsCostTheWayBackLittle(t *testing.T) {
	const senders, span = 3, time.Minute
	n := newThinNode(senders, 12*leastBudget, leastBudget, &thinPeer{frame: 30}, &thinPeer{frame: 30}, &thinPeer{frame: 30}, &thinPeer{frame: 30})
	n.run(span)
	n.checkAlive(t)
	segments := 0
	for _, p := range n.peers {
		segments += senders * p.turns
	}
	if part := 8 * float64(segments*header) / span.Seconds() / leastBudget; part > 0.15 {
		t.Errorf("acknowledging them takes %.2f of the way back", part)
	}
}

func TestABudgetThatCannotKeepItsConnectionsAliveIsRefused(t *testing.T) {
	if err := budget.Tunnel(0).Check(leastBudget, 6, 3, 0); err != nil {
		t.Errorf("six relays: %v", err)
	}
	if err := budget.Tunnel(0).Check(leastBudget, 12, 3, 0); err == nil || !strings.Contains(err.Error(), "at least 200kbps") {
		t.Errorf("twelve relays: %v", err)
	}
}

func TestCallersWithoutAConnectionAreChargedFor(t *testing.T) {
	sent := func(callers int) float64 {
		p := &thinPeer{frame: 1400}
		n := newThinNode(1, leastBudget, leastBudget, p)
		n.limiter.SetCallers(0, map[string]int{"far": callers})
		p.flow.Accept(0)
		n.run(time.Minute)
		return float64(int(p.counters.Sent)+p.turns*header) / time.Minute.Seconds()
	}
	if lost := sent(1) - sent(11); lost < 1300 || lost > 1500 {
		t.Errorf("ten callers that cannot connect cost %.0f bytes a second", lost)
	}
}

// A vote lasts 2 s, and waits behind all that the kernel holds, which is up to twice what it was asked to.
func TestANodeWhoseLeaseHasLapsedReadsTheNextVoteInTime(t *testing.T) {
	for _, back := range []float64{400e3, 1.6e6, 20e6} {
		p := &thinPeer{}
		n := newThinNode(2, back, 10*back, p)
		n.limiter.SetShare(0, budget.Share{Senders: 2, Kept: 0.05, Fraction: 0.9, Until: 2 * time.Second})
		leased := p.flow.ReceiveBuffer()

		p.flow.Read(3*time.Second, 0)
		buffer := p.flow.ReceiveBuffer()
		if wait := p.flow.Read(3*time.Second, 2*buffer); buffer == 0 || wait > 500*time.Millisecond {
			t.Errorf("with %.0f bit/s back, the buffer is %d bytes (0 is unbounded), and takes %v to read", back, buffer, wait)
		}

		n.limiter.SetShare(4*time.Second, budget.Share{Senders: 2, Kept: 0.05, Fraction: 0.9, Until: 6 * time.Second})
		if again := p.flow.ReceiveBuffer(); again != leased {
			t.Errorf("with %.0f bit/s back and a new lease, the buffer is %d bytes, and was %d", back, again, leased)
		}
	}
}

func TestARelayThatLosesItsLeaseKeepsItsPartOfAThinWayBack(t *testing.T) {
	rates := func(fraction, bitsPerSecond float64) (back, onward float64) {
		limiter := budget.NewLimiter(0)
		limiter.SetBudgets(0, map[string]float64{"home": bitsPerSecond, "west": bitsPerSecond}, 0)
		limiter.SetShare(0, budget.Share{Senders: 2, Fraction: fraction, Until: time.Hour, WayBack: "home"})
		usage := limiter.Usage(time.Second)
		return usage[0].Share, usage[1].Share
	}
	if back, onward := rates(0, 100e3); back < 45e3 || onward > 25e3 {
		t.Errorf("with no lease it may send %.0f bits a second to the origin, and %.0f to another region", back, onward)
	}
	for _, bitsPerSecond := range []float64{50e3, 100e3, 200e3, 10e6} {
		lender, _ := rates(0, bitsPerSecond)
		borrower, _ := rates(1, bitsPerSecond)
		if lender+borrower > bitsPerSecond {
			t.Errorf("two relays may send %.0f of %.0f bits a second", lender+borrower, bitsPerSecond)
		}
	}
}
