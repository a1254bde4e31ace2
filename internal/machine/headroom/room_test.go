package headroom

import (
	"testing"
	"time"
)

func TestANodeThatHasStoppedCanLoadWhatItHeld(t *testing.T) {
	memory := pool{total: 1e9}
	r := Room{read: func(time.Duration) []pool { return []pool{memory} }}
	margin := marginShare*memory.total + marginBytes
	memory.free = margin - leastStep
	if r.Measure(); !r.Short() || r.Exhausted() {
		t.Errorf("a step past its margin, short is %t and exhausted is %t", r.Short(), r.Exhausted())
	}
	memory.free = margin / 3
	if r.Measure(); !r.Exhausted() {
		t.Error("a load may take nearly all of the margin")
	}
}

func TestGrowthAloneFindsAShortageInTimeAndWithFewReadings(t *testing.T) {
	for _, total := range []float64{100e6, 200e6, 145e9} {
		free, readings := total*0.9, 0
		room := &Room{read: func(time.Duration) []pool {
			readings++
			return []pool{{free: 1e12, total: 1e12}, {free: free, total: total}}
		}}
		const message = 64 << 10
		for !room.Short() && free > 0 {
			free -= 2 * message // indexes and huge pages take more than they are charged for
			room.Take(message)
		}
		if free < 0.03*total || free > total/4 || readings > 50 {
			t.Errorf("of %.0f bytes, %.0f were left, after %d readings", total, free, readings)
		}
		if free += 2 << 20; room.Measure() > 0 || !room.Short() {
			t.Errorf("of %.0f bytes, a little garbage ended the shortage", total)
		}
		if free += total / 10; room.Measure() == 0 || room.Short() {
			t.Errorf("of %.0f bytes, a tenth did not end the shortage", total)
		}
	}
}
