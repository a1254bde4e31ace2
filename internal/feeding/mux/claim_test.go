package mux

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// ads has a quarter of the link, and needs half of it for its target. The base model is catching up.
func TestAModelThatCatchesUpYieldsToAnothersTargetOnlyWhileItGains(t *testing.T) {
	const needed = linkRate / 2 * 58
	for name, changes := range map[string]float64{"at rest": 0, "trained at most of its share": 0.7 * linkRate} {
		c := openShared()
		base, ads := attachModel(c, partition.BaseModel, RowLane, 1<<40), attachModel(c, "ads", RowLane, needed)
		base.stream.SetCatchingUp(true)
		var frame []byte
		backlog := func(now time.Duration) int64 { return base.left + int64(changes*now.Seconds()) }
		for now, ping := time.Duration(0), time.Duration(0); now < time.Minute; now += time.Duration(float64(len(frame)) / linkRate * 1e9) {
			if now >= ping {
				base.stream.SetRowBacklog(backlog(now))
				ping += maxPingEvery
			}
			frame = c.Next(now, frame[:0], linkRate)
		}
		if changes == 0 && ads.left > 0 {
			t.Errorf("with the base model %s, ads has %d bytes left at its target", name, ads.left)
		}
		if lost := backlog(time.Minute) - 1<<40; lost > int64(changes*gainsWithin.Seconds()) {
			t.Errorf("with the base model %s, its backlog grew by %d bytes", name, lost)
		}
	}
}

func TestOnlyServingReceiversPressAConnection(t *testing.T) {
	c, _ := open(0)
	layer := attachLane(c, LayerLane, linkRate, false)
	if got := c.Pressure(0); got.Age == 0 || got.CatchingUp || math.Abs(got.Need*58/linkRate-1) > 0.05 {
		t.Errorf("while its receiver serves, the pressure is %+v", got)
	}
	layer.stream.SetCatchingUp(true)
	if got := c.Pressure(0); got.Age != 0 || !got.CatchingUp || got.Need != 0 {
		t.Errorf("while its receiver catches up, the pressure is %+v", got)
	}
}
