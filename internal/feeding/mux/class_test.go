package mux

import (
	"math"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// openShared returns a connection of which the model ads may take a quarter.
func openShared() *Conn {
	c, _ := open(0)
	c.options.Share = func(model partition.Model) float64 {
		return map[partition.Model]float64{partition.BaseModel: 0.75, "ads": 0.25}[model]
	}
	return c
}

func attachModel(c *Conn, model partition.Model, lane Lane, bytes int64) *laneSession {
	s := &laneSession{lane: lane, left: bytes}
	s.stream = c.Attach(model.Copy(0), s)
	s.request(0)
	return s
}

func TestAModelGetsOnlyItsShareHoweverLateItIs(t *testing.T) {
	for _, lane := range []Lane{RowLane, LayerLane} {
		for _, told := range []float64{linkRate, math.Inf(1)} {
			c := openShared()
			base, ads := attachModel(c, partition.BaseModel, RowLane, 1<<40), attachModel(c, "ads", lane, 1<<40)
			onTime := int(c.Claim().Weight)
			ads.stream.SetLateness(LateSteps, true)
			runUntilBound(c, told)
			if part := float64(ads.sent) / float64(ads.sent+base.sent); math.Abs(part-0.25) > 0.01 {
				t.Errorf("in lane %d at a rate of %v, ads got %.3f of the bytes", lane, told, part)
			}
			if int(c.Claim().Weight) != onTime {
				t.Errorf("in lane %d the connection's weight went from %d to %d", lane, onTime, int(c.Claim().Weight))
			}
		}
	}
}

func TestWhatOneModelLeavesUnusedGoesToAnother(t *testing.T) {
	c := openShared()
	base, ads := attachModel(c, partition.BaseModel, RowLane, linkRate), attachModel(c, "ads", RowLane, 1<<40)
	runUntilBound(c, linkRate)
	if want := 0.98*linkRate*testBound.Seconds() - linkRate; base.left > 0 || float64(ads.sent) < want {
		t.Errorf("base has %d bytes left, and ads has sent %d of %.0f", base.left, ads.sent, want)
	}
	if rate := ads.stream.class.rate; rate < 0.99*linkRate {
		t.Errorf("ads plans its deadlines for only %.0f bytes a second", rate)
	}
}

func TestAModelThatWasIdleHasSavedNothingUp(t *testing.T) {
	c := openShared()
	base, ads := attachModel(c, partition.BaseModel, RowLane, 1<<40), attachModel(c, "ads", RowLane, 0)
	runUntilBound(c, linkRate)
	base.sent, ads.left = 0, 1<<40
	ads.request(testBound)
	for range 40 {
		c.Next(testBound, nil, linkRate)
	}
	if ads.sent == 0 || ads.sent > base.sent/2 {
		t.Errorf("ads has sent %d bytes, and base %d", ads.sent, base.sent)
	}
}
