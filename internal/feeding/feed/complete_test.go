package feed

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/model/row"
)

// leasedSession is a session of the origin's with a relay, on a link so full that a test must ask for each row.
type leasedSession struct {
	deltaPair
	sender   *Sender
	receiver *Receiver
}

func (p deltaPair) openLeased(to *Partition, renewal bool) leasedSession {
	receiver, request := to.Subscribe()
	sender := p.feed.Open(0, request)
	p.feed.ProveCompleteness()
	sender.AwaitLease(renewal)
	return leasedSession{p, sender, receiver}
}

// turn carries the next messages, which hold at most one row of the backlog. It reports whether there were any.
func (s leasedSession) turn() bool {
	messages := s.sender.Next(0, Pace{Bytes: 1, BytesPerSecond: math.Inf(1)}, new(Scratch), nil)
	for _, message := range messages {
		reply, err := s.receiver.Handle(Context{Decoder: new(coding.Decoder)}, message)
		if err == nil && reply != nil {
			err = s.sender.HandleDifferences(0, reply)
		}
		if err != nil {
			s.Fatal(err)
		}
	}
	return len(messages) > 0
}

// compareAndGrant runs all that precedes the session's first row.
func (s leasedSession) compareAndGrant() {
	for s.turn() {
	}
	s.sender.GrantLease(1)
	for (s.sender.Comparing() || len(s.sender.outbox) > 0) && s.turn() {
	}
}

// saysComplete makes a new mark, and returns what the next Progress says.
func (s leasedSession) saysComplete() bool {
	now := max(s.sender.marksSent, 0) + time.Minute
	s.from.Timeline.Add(frontier.Mark{Version: s.from.Rows.Frontier, AsOf: now})
	return s.sender.Progress(now, false).Complete
}

// newPairWithForgottenDelete returns a receiver with row 1, which the sender has deleted at version 2 and
// then forgotten. A Gone gives the receiver a tombstone at the sender's frontier, which it will answer with.
func newPairWithForgottenDelete(t *testing.T) deltaPair {
	p := newDeltaPair(t)
	p.publish(1, 1)
	p.session(1)
	table := p.from.Rows.Table(deltaTable)
	p.from.Merge(table, row.Row{Key: deltaTable.Key(1), Version: 2}, Arrival{})
	p.from.Rows.Advance(2)
	p.feed.sender.Close()
	p.from.DropTombstones(table, row.Range{}, 2)
	p.publish(2, 1)
	p.publish(3, 1)
	return p
}

func (p deltaPair) answeredVersion(id uint64) row.Version {
	return p.to.Rows.Get(p.to.Rows.Table(deltaTable), deltaTable.Key(id)).Version
}

func TestNobodyIsCompleteBelowTheVersionOfAGone(t *testing.T) {
	p := newPairWithForgottenDelete(t)
	first := p.openLeased(p.to, false)
	first.compareAndGrant()
	first.sender.Close()

	// The relay loses its disk, and would answer for row 1 with its new frontier.
	second := p.openLeased(newDeltaPair(t).to, false)
	second.compareAndGrant()
	for more := true; more; more = second.turn() {
		if second.saysComplete() && second.sender.promised < p.answeredVersion(1) {
			t.Fatalf("complete at %d, after an answer of not found at %d", second.sender.promised, p.answeredVersion(1))
		}
	}
	if !second.saysComplete() {
		t.Error("not complete with every row")
	}
}

func TestARenewalKeepsTheFenceAboveAnEarlierLeadersGone(t *testing.T) {
	p := newPairWithForgottenDelete(t)
	first := p.openLeased(p.to, false)
	first.compareAndGrant()
	first.sender.Close()
	p.feed.StandBy()

	renewed := p.openLeased(p.to, true)
	renewed.compareAndGrant()
	if renewed.saysComplete(); p.feed.fence < p.answeredVersion(1) {
		t.Errorf("the fence is at %d, after an answer of not found at %d", p.feed.fence, p.answeredVersion(1))
	}
}

func TestAGoneWaitsForTheLease(t *testing.T) {
	p := newPairWithForgottenDelete(t)
	for session := p.openLeased(p.to, false); session.turn(); {
	}
	if got := p.answeredVersion(1); got != 1 {
		t.Errorf("the relay was sent version %d without the log saying so", got)
	}
}

// The leaseholder has a newer version of a row than its frontier shows. The feed has no room to remember that.
func TestARenewalKeepsTheFenceIfTheComparisonSpilledARow(t *testing.T) {
	p := newDeltaPair(t)
	p.publish(0, 3)
	p.session(1)
	p.feed.sender.Close()
	p.publish(0, 3)
	for id := range uint64(3) {
		p.to.Merge(p.to.Rows.Table(deltaTable), p.from.Rows.Get(p.from.Rows.Table(deltaTable), deltaTable.Key(id)), Arrival{})
	}
	p.publish(0, 3)
	p.from.account.memory.Fixed = 1
	p.from.Settle(p.from.Rows.Frontier)

	renewed := p.openLeased(p.to, true)
	renewed.compareAndGrant()
	if p.feed.Spilled() == 0 {
		t.Fatal("no row was spilled")
	}
	p.from.account.memory.Fixed = 1 << 30
	renewed.turn() // which takes them all back, and sends one
	if renewed.saysComplete() {
		t.Error("complete, though the feed does not know that the region has version 2")
	}
}

// An earlier leader may have sent version 2 to another relay, and died before its note was committed.
func TestANewLeaderSaysCompleteOnlyAtItsOwnFrontier(t *testing.T) {
	p := newDeltaPair(t)
	p.publish(0, 3)
	p.session(1)
	p.feed.sender.Close()
	p.to.Rows.Advance(1)
	p.feed.StandBy()
	p.publish(0, 3)

	session := p.openLeased(p.to, false)
	session.compareAndGrant()
	if session.saysComplete() {
		t.Error("complete without version 2")
	}
	for session.turn() {
	}
	if !session.saysComplete() {
		t.Error("not complete with every row")
	}
}
