package mux

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

const (
	linkRate = 1e6
	// The target of these connections is a minute.
	testBound = 90 * time.Second
)

var planner = priority.NewPlanner(time.Minute, testBound)

// laneSession has one lane's work: so many bytes, born at time zero. A hot one always has as many, and they are always new.
type laneSession struct {
	stream *Stream
	lane   Lane
	left   int64
	hot    bool
	sent   int64
}

func attachLane(c *Conn, lane Lane, bytes int64, hot bool) *laneSession {
	s := &laneSession{lane: lane, left: bytes, hot: hot}
	s.stream = c.Attach(partition.BaseModel.Copy(0), s)
	s.request(0)
	return s
}

func (s *laneSession) request(now time.Duration) {
	if !s.hot {
		now = 0
	}
	s.stream.SetDemand(s.lane, planner.Demand(now, s.left))
	s.stream.RequestTurns(s.lane == RowLane && s.left > 0, s.lane == LayerLane && s.left > 0)
}

func (s *laneSession) Take(turn Turn, messages []*wire.Message) []*wire.Message {
	bytes := min(int64(turn.Pace.Bytes), s.left)
	s.sent += bytes
	if !s.hot {
		s.left -= bytes
	}
	s.request(turn.Now)
	return append(messages, &wire.Message{Body: &wire.Message_Rows{Rows: &wire.Rows{Block: make([]byte, bytes)}}})
}

// runUntilBound sends at linkRate, whatever rate the connection is told of.
func runUntilBound(c *Conn, told float64) {
	var frame []byte
	for now := time.Duration(0); now < testBound; now += time.Duration(float64(max(len(frame), 1000)) / linkRate * 1e9) {
		frame = c.Next(now, frame[:0], told)
	}
}

func TestWhatNeedsMostOfAConnectionForTheBoundGetsIt(t *testing.T) {
	const most, little = 0.8 * linkRate * 90, 100_000
	for name, lanes := range map[string][2]Lane{
		"rows beside a hot layer":    {RowLane, LayerLane},
		"a layer beside hot rows":    {LayerLane, RowLane},
		"a layer beside a hot layer": {LayerLane, LayerLane},
	} {
		c, _ := open(0)
		hot, large := attachLane(c, lanes[1], little, true), attachLane(c, lanes[0], most, false)
		runUntilBound(c, linkRate)
		if large.left > 0 || hot.sent < 2*little {
			t.Errorf("%s: at the bound %d bytes are left, and the hot one has sent %d", name, large.left, hot.sent)
		}
	}
}

func TestRowsThatArePastTheBoundPushNoLayerThere(t *testing.T) {
	c, _ := open(0)
	lost := attachBusy(c)
	lost.stream.SetDemand(RowLane, planner.Demand(-time.Hour, 1<<40))
	layer := attachLane(c, LayerLane, 0.25*linkRate*90, false)
	if runUntilBound(c, linkRate); layer.left > 0 {
		t.Errorf("at the bound %d bytes of the layer are left", layer.left)
	}
}

func TestWithoutABudgetLayersAndRowsShareEvenly(t *testing.T) {
	c, _ := open(0)
	layers, rows := attachLane(c, LayerLane, 1<<20, true), attachLane(c, RowLane, 1<<20, true)
	runUntilBound(c, math.Inf(1))
	if ratio := float64(layers.sent) / float64(rows.sent); ratio < 0.9 || ratio > 1.1 {
		t.Errorf("layers sent %d bytes, and rows %d", layers.sent, rows.sent)
	}
}

// The link's other connections have a weight of 7 together, and are always busy.
func TestALayerBorrowsFromTheLinksOtherConnections(t *testing.T) {
	const others = 7
	c, _ := open(0)
	layer := attachLane(c, LayerLane, 0.4*linkRate*90, false)
	var frame []byte
	for now := time.Duration(0); now < testBound && layer.left > 0; {
		weight := c.Claim().Weight
		rate := linkRate * weight / (weight + others)
		frame = c.Next(now, frame[:0], rate)
		now += time.Duration(float64(len(frame)) / rate * 1e9)
	}
	if layer.left > 0 {
		t.Errorf("at the bound %d bytes of the layer are left", layer.left)
	}
}

// A receiver's frontier moves only in rows' turns, and it gives up a session that has had none.
func TestAnOverdueLayerLeavesRowsTheirPartOfAConnectionThatCarriesLessThanItsRate(t *testing.T) {
	for _, told := range []float64{linkRate, 1.1 * linkRate, 3 * linkRate} {
		c, _ := open(0)
		layer, rows := attachLane(c, LayerLane, 1<<40, false), attachLane(c, RowLane, 100_000, true)
		runUntilBound(c, told)
		if part := float64(rows.sent) / float64(rows.sent+layer.sent); part < 0.9*keptForRows || part > 2*keptForRows {
			t.Errorf("told of %.1f times the true rate, the connection gave rows %.3f of its bytes", told/linkRate, part)
		}
	}
}

func TestANewSessionGetsATurnBesideAnOverdueLayerAndLateRows(t *testing.T) {
	const rate = 20e3
	c, _ := open(0)
	attachLane(c, LayerLane, 1<<30, false)
	late := attachLane(c, RowLane, 6<<10, true)
	late.stream.SetLateness(LateSteps, false)
	var frame []byte
	now := 2 * testBound
	runFor := func(length time.Duration) {
		for end := now + length; now < end; now += time.Duration(float64(len(frame)) / rate * 1e9) {
			frame = c.Next(now, frame[:0], rate)
		}
	}
	runFor(time.Minute)
	opened := attachLane(c, RowLane, 100, false)
	runFor(time.Minute / 4)
	if opened.sent == 0 {
		t.Error("it has had no turn by the time at which its receiver gives it up")
	}
}
