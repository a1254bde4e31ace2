package budget_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
)

// newSlowedRelay returns a relay that has long had a lease, and to which three origin nodes send more than it may read.
func newSlowedRelay(relays int, back float64) *thinNode {
	n := newThinNode(relays, back, 10*back, &thinPeer{}, &thinPeer{}, &thinPeer{})
	n.limiter.SetShare(0, budget.Share{Senders: relays, Kept: 0.1 / float64(relays), Fraction: 0.9 / float64(relays), Until: 21 * time.Second})
	n.now = 20 * time.Second
	for _, p := range n.peers {
		for wait := time.Duration(0); wait == 0; {
			p.counters.Received += 4 << 10
			wait = p.flow.Read(n.now, 4<<10)
		}
	}
	return n
}

// fillBuffers returns how many bytes the kernel then holds for each flow.
func (n *thinNode) fillBuffers(t *testing.T) (held []int) {
	t.Helper()
	for _, p := range n.peers {
		bytes := 2 * p.flow.ReceiveBuffer()
		if bytes == 0 {
			t.Fatal("a flow that is being slowed has a buffer without a limit")
		}
		p.counters.Received += uint64(bytes)
		p.flow.Observe(n.now, p.counters)
		held = append(held, bytes)
	}
	return held
}

func (n *thinNode) timeToRead(held []int) (wait time.Duration) {
	for i, p := range n.peers {
		wait = max(wait, p.flow.Read(n.now, held[i]))
	}
	return wait
}

// Of the 1.8 s for which a vote counts, one goes in waiting for two pings.
const timeForAVote = 800 * time.Millisecond

func TestARelayThatIsSentMoreThanItMayReadReadsEachVoteInTime(t *testing.T) {
	for _, back := range []float64{800e3, 4e6} {
		for _, relays := range []int{2, 6} {
			n := newSlowedRelay(relays, back)
			if wait := n.timeToRead(n.fillBuffers(t)); wait > timeForAVote {
				t.Errorf("with %.0f bit/s back for %d relays, a vote waits %v", back, relays, wait)
			}
		}
	}
}

func TestBuffersThatFilledUnderALeaseHoldUpNoVoteOnceItHasLapsed(t *testing.T) {
	n := newSlowedRelay(2, 800e3)
	held := n.fillBuffers(t)
	n.now += 2 * time.Second
	if wait := n.timeToRead(held); wait > timeForAVote {
		t.Errorf("a vote waits %v", wait)
	}
	if wait := n.peers[0].flow.Read(n.now, 200e3); wait < time.Second {
		t.Errorf("200 KB that came later took only %v, with 10 KB a second to acknowledge them", wait)
	}
}

func TestARelayReadsNoFasterUntilItEarnsTheShareThatItHasGained(t *testing.T) {
	p := &thinPeer{}
	n := newThinNode(2, 800e3, 8e6, p)
	const bytes = 50e3
	before := p.flow.Read(time.Second, bytes)
	n.limiter.SetShare(2*time.Second, budget.Share{Senders: 2, Fraction: 1, Until: time.Hour})
	for _, at := range []time.Duration{2 * time.Second, 2900 * time.Millisecond} {
		if wait := p.flow.Read(at, bytes); wait < before {
			t.Errorf("at %v it waits %v, and before the gain %v", at, wait, before)
		}
	}
	if wait := p.flow.Read(5*time.Second, bytes); wait > before/10 {
		t.Errorf("3 s after the gain it still waits %v", wait)
	}
}
