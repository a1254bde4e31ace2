package window

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

const million = 8e6 // bits in a million bytes

var steady = []Budget{{BitsPerSecond: million}}

// sample reads a counter for a minute. Each read and each pause takes up to
// jitter longer than it should, and the counter is read anywhere inside the read.
func sample(random *rand.Rand, jitter time.Duration, counter func(seconds float64) float64) []Sample {
	var samples []Sample
	draw := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most) + 1)) }
	for now := time.Duration(0); now < time.Minute; {
		length := draw(jitter)
		samples = append(samples, Sample{Before: now, After: now + length, Bytes: uint64(counter((now + draw(length)).Seconds()))})
		now += length + 10*time.Millisecond + draw(jitter)
	}
	return samples
}

func at(rate float64) func(float64) float64 {
	return func(seconds float64) float64 { return rate * 1e6 * seconds }
}

func TestTheTruthLiesBetweenTheEndsWhateverTheJitter(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		burstAt, burst := 15+30*random.Float64(), 1e6*random.Float64()
		samples := sample(random, time.Duration(seed)*time.Millisecond, func(seconds float64) float64 {
			if seconds > burstAt {
				return at(0.9)(seconds) + burst
			}
			return at(0.9)(seconds)
		})
		truth := 0.9 + burst/1e7
		if v := Check(samples, steady); v.AtLeast > truth+1e-6 || v.AtMost < truth-1e-6 || v.Err() != nil {
			t.Errorf("seed %d: the busiest window had %.4f: %+v", seed, truth, v)
		}
	}
}

func TestHalfAPercentDecides(t *testing.T) {
	for _, rate := range []float64{0.995, 1.005} {
		v := Check(sample(rand.New(rand.NewPCG(1, 0)), time.Millisecond, at(rate)), steady)
		if (v.Err() != nil) != (rate > 1) || math.Abs(v.Peak-rate) > 0.0005 {
			t.Errorf("at %g of the budget: %+v, %v", rate, v, v.Err())
		}
	}
}

// Each half of the burst fits in a window that starts at a multiple of 10 s.
func TestWindowsSlide(t *testing.T) {
	v := Check(sample(rand.New(rand.NewPCG(1, 0)), 0, func(seconds float64) float64 {
		return 3e6 * min(max(seconds-18, 0), 4)
	}), steady)
	if v.Err() == nil || math.Abs(v.Peak-1.2) > 0.001 {
		t.Errorf("%+v", v)
	}
}

func TestALoweredBudgetBindsTheWindowsThatStartAfterIt(t *testing.T) {
	budgets := []Budget{{BitsPerSecond: math.Inf(1)}, {From: 5 * time.Second, BitsPerSecond: million}, {From: 30 * time.Second, BitsPerSecond: million / 2}}
	for slowsAt, kept := range map[float64]bool{30: true, 31: false} {
		v := Check(sample(rand.New(rand.NewPCG(1, 0)), 0, func(seconds float64) float64 {
			return at(50)(min(seconds, 4.9)) + at(0.99)(seconds) - at(0.5)(max(seconds-slowsAt, 0))
		}), budgets)
		if (v.Err() == nil) != kept {
			t.Errorf("slowing down at %g s: %+v, %v", slowsAt, v, v.Err())
		}
	}
}

func TestTooFewSamplesProveNothing(t *testing.T) {
	samples := sample(rand.New(rand.NewPCG(1, 0)), 0, at(0.95))
	for name, few := range map[string][]Sample{"none": nil, "a gap of 5 s": append(samples[:2000:2000], samples[2500:]...)} {
		if v := Check(few, steady); v.Err() == nil || v.AtLeast > 1 {
			t.Errorf("%s: %+v", name, v)
		}
	}
}
