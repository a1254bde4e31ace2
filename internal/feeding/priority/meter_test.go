package priority

import (
	"math"
	"testing"
)

func TestMeterFollowsARate(t *testing.T) {
	var m meter
	now, ref := tick(1<<40), Ref{Table: 1, Slot: 700}
	for _, phase := range []struct {
		count        float32
		every, lasts tick
	}{
		{1, ticksInTarget, 30 * ticksInTarget},
		{50, ticksInTarget / 40, ticksInTarget / 5}, // a trend
		{1, ticksInTarget / 512, ticksInTarget},
		{1, ticksInTarget / 16, 10 * ticksInTarget},
	} {
		for end := now + phase.lasts; now < end; now += phase.every {
			m.add(now, ref, phase.count)
		}
		want := phase.count / phase.every.targets()
		if got := m.rate(now, m.get(ref)); math.Abs(float64(got/want-1)) > 0.3 {
			t.Errorf("rate %v, want about %v", got, want)
		}
	}
	if got := m.rate(now, m.get(Ref{Table: 1, Slot: 1 << 30})); got != 0 {
		t.Errorf("an unseen row has rate %v", got)
	}
	m.restart(now, ref)
	if got := m.rate(now, m.get(ref)); got != 0 {
		t.Errorf("a new row has rate %v", got)
	}
}
