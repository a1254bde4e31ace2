package mux

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// sweep is a session that has so many rows to send, and takes some of them in each turn that does not yield.
type sweep struct {
	stream       *Stream
	left, inTurn int
	turns        int
}

func (s *sweep) Take(turn Turn, messages []*wire.Message) []*wire.Message {
	if turn.Pace.Yields || s.left <= 0 {
		return messages
	}
	s.left, s.turns = s.left-s.inTurn, s.turns+1
	s.stream.Worked(s.inTurn)
	if s.stream.EndFrame(); s.left <= 0 {
		s.stream.SetStanding(Forwarding)
	}
	s.stream.RequestTurns(s.left > 0, false)
	return messages
}

func attachSweep(c *Conn, rows, inTurn int) *sweep { return attachBehind(c, Sweeping, rows, inTurn) }

func attachBehind(c *Conn, standing Standing, rows, inTurn int) *sweep {
	s := &sweep{left: rows, inTurn: inTurn}
	s.stream = c.Attach(partition.BaseModel.Copy(0), s)
	s.stream.SetStanding(standing)
	s.stream.RequestTurns(true, false)
	return s
}

// relay has one place, and gives each of its connections a frame in every step.
type relay struct {
	now    time.Duration
	ration Ration
	conns  []*Conn
	// behind says that its intake is.
	behind bool
}

const relayStep = 10 * time.Millisecond

// addHost adds one that has so many rows to take, at some rate.
func (r *relay) addHost(rows, perSecond int) *sweep { return r.add(false, Sweeping, rows, perSecond) }

func (r *relay) add(sibling bool, standing Standing, rows, perSecond int) *sweep {
	c, _ := open(r.now)
	c.options.Serving, c.options.Sibling, c.options.Ration = true, sibling, &r.ration
	r.conns = append(r.conns, c)
	return attachBehind(c, standing, rows, perSecond/int(time.Second/relayStep))
}

func (r *relay) run(length time.Duration) {
	for end := r.now + length; r.now < end; r.now += relayStep {
		for _, c := range r.conns {
			if r.behind {
				c.IntakeBehind(r.now)
			}
			c.Tick(r.now)
			c.Next(r.now, nil, math.Inf(1))
		}
	}
}

// Each of a shard's 24 partitions changes by a sixth of the raw rows that the connection carries.
func TestSessionsCatchUpAFewAtATimeThoughAllChangeFasterThanTheirTurns(t *testing.T) {
	c, _ := open(0)
	var sessions []*sweep
	for range 24 {
		sessions = append(sessions, attachSweep(c, 600, 6))
	}
	for frames := 0; sessions[23].left > 0; frames++ {
		if frames == 20_000 {
			t.Fatalf("the last session is still %d rows behind", sessions[23].left)
		}
		for _, s := range sessions {
			if s.turns > 0 && s.left > 0 {
				s.left++
			}
		}
		c.Next(0, nil, math.Inf(1))
	}
}

// Bug 1790. Each changes by a third, so the connection has no room for the tails of four. A round that takes four times as long as it would with no tail is in vain.
func TestSessionsWhoseTailsCrowdEachOtherOutCatchUpOneAtATime(t *testing.T) {
	const rows, inTurn = 600, 6
	c, _ := open(0)
	c.width.count(0, narrowRate)
	var sessions []*sweep
	for range 24 {
		sessions = append(sessions, attachSweep(c, rows, inTurn))
	}
	for frames := 0; len(c.behind) > 0; frames++ {
		if frames == 20_000 {
			t.Fatalf("%d sessions are still behind", len(c.behind))
		}
		for _, s := range sessions {
			switch {
			case s.left <= 0 || s.turns == 0:
			case s.turns == 4*rows/inTurn:
				s.left, s.turns = rows, 0
				s.stream.GoToTheBack(20)
			case s.stream.yielded:
				s.left = min(s.left+inTurn/3, rows) // rows merge while they wait
			default:
				s.left += inTurn / 3
			}
		}
		c.Next(0, nil, math.Inf(1))
	}
	first, second := attachSweep(c, rows, inTurn), attachSweep(c, rows, inTurn)
	for range 10 {
		c.Next(0, nil, math.Inf(1))
	}
	if first.turns == 0 || second.turns == 0 {
		t.Errorf("in the next catch-up two sessions had %d and %d turns", first.turns, second.turns)
	}
}

func TestSessionsGoOnTogetherWhereOneAtATimeWouldNotHelp(t *testing.T) {
	for name, each := range map[string]struct {
		bytes int
		room  float64
	}{"a narrow connection": {0, 20}, "no room for the blocks": {narrowRate, 2}} {
		c, _ := open(0)
		c.width.count(0, each.bytes)
		first, second := attachSweep(c, 600, 6), attachSweep(c, 600, 6)
		first.stream.GoToTheBack(each.room)
		for range 10 {
			c.Next(0, nil, math.Inf(1))
		}
		if first.turns == 0 || second.turns == 0 {
			t.Errorf("with %s they had %d and %d turns", name, first.turns, second.turns)
		}
	}
}

func TestAHostKeepsItsPlaceUntilItHasCaughtUp(t *testing.T) {
	for _, behind := range []bool{false, true} {
		r := &relay{behind: behind}
		first, second := r.addHost(60*placeRate, placeRate), r.addHost(placeRate, placeRate)
		if r.run(59 * time.Second); second.turns > 0 {
			t.Errorf("the second host began while the first had %d rows left", first.left)
		}
		if r.run(2100 * time.Millisecond); first.left > 0 || second.left > 0 {
			t.Errorf("%d and %d rows are left", first.left, second.left)
		}
	}
}

func TestSlowHostsHoldNoPlaceAgainstAFastOne(t *testing.T) {
	for behind, patience := range map[bool]time.Duration{false: 1200 * time.Millisecond, true: longestSlowPlace + 2*time.Second} {
		r := &relay{behind: behind}
		for range 8 {
			r.addHost(math.MaxInt, 1000)
		}
		r.run(9 * longestSlowPlace)
		fast := r.addHost(placeRate, placeRate)
		if r.run(patience); fast.left > 0 {
			t.Errorf("the intake is behind: %v; %d rows are left", behind, fast.left)
		}
	}
}

func TestOnlyOneSlowHostAtATimeCatchesUpWhileTheIntakeIsBehind(t *testing.T) {
	r := &relay{behind: true}
	first, second := r.addHost(math.MaxInt, 1000), r.addHost(math.MaxInt, 1000)
	if r.run(longestSlowPlace); first.turns == 0 || second.turns > 0 {
		t.Errorf("they had %d and %d turns", first.turns, second.turns)
	}
}

func TestAHostWhoseRoundWasInVainLetsTheOthersGoFirst(t *testing.T) {
	r := &relay{}
	endless, second := r.addHost(math.MaxInt, placeRate), r.addHost(placeRate, placeRate)
	r.run(time.Second)
	endless.stream.GoToTheBack(0)
	turns := endless.turns
	if r.run(time.Second); second.left > 0 || endless.turns > turns+1 {
		t.Errorf("the second host has %d rows left", second.left)
	}
	if r.run(time.Second); endless.turns < turns+90 {
		t.Error("the first has not got its place back")
	}
}

// An empty host asks for its next partition only at a tick after it has been sent the last.
func TestAHostKeepsItsTurnBetweenTwoFills(t *testing.T) {
	r := &relay{}
	first, _, third := r.addHost(placeRate, placeRate), r.addHost(placeRate, placeRate), r.addHost(placeRate, placeRate)
	r.run(1200 * time.Millisecond)
	next := attachSweep(first.stream.conn, placeRate, first.inTurn)
	if r.run(1750 * time.Millisecond); next.turns < 90 || third.turns > 0 {
		t.Errorf("its second fill had %d turns, and a host that asked later %d", next.turns, third.turns)
	}
}

// At the real size one fill takes minutes, and nineteen take longer than the bound.
func TestFillsHoldUpNeitherASiblingNorAHostThatIsServing(t *testing.T) {
	for _, behind := range []bool{false, true} {
		for _, urgent := range []struct {
			sibling  bool
			standing Standing
		}{{true, Filling}, {false, Sweeping}, {false, Trailing}} {
			r := &relay{behind: behind}
			first, second := r.add(false, Filling, 5*placeRate, placeRate), r.add(false, Filling, 5*placeRate, placeRate)
			r.run(time.Second)
			late := r.add(urgent.sibling, urgent.standing, placeRate, placeRate)
			if r.run(1100 * time.Millisecond); late.left > 0 || second.turns > 0 {
				t.Errorf("%+v has %d rows left, and the second fill had %d turns", urgent, late.left, second.turns)
			}
			if r.run(4 * time.Second); first.left > 0 {
				t.Errorf("after %+v the first fill has %d rows left", urgent, first.left)
			}
		}
	}
}

func TestAHostThatGoesAwayGivesUpItsPlace(t *testing.T) {
	r := &relay{behind: true}
	gone, second := r.addHost(math.MaxInt, placeRate), r.addHost(placeRate, placeRate)
	r.run(time.Second)
	gone.stream.Detach()
	if r.run(time.Second); second.left > 0 || len(r.ration.line) > 1 {
		t.Errorf("%d rows are left, and %d connections wait", second.left, len(r.ration.line))
	}
}
