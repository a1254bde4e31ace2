package workload

import (
	"math"
	"runtime"
	"slices"
	"testing"
)

// steps draws so many steps of a deviation of one.
func steps(count, dimension int) [][]float32 {
	d := newDice(1).at(forNoise, 0)
	n, all := newNoise(d), make([][]float32, count)
	for i := range all {
		all[i] = make([]float32, dimension)
		n.add(all[i], d, 1)
	}
	return all
}

func TestStepsAreGaussian(t *testing.T) {
	all := slices.Concat(steps(8000, 128)...)
	share := func(test func(x float64) bool) (part float64) {
		for _, x := range all {
			if test(float64(x)) {
				part += 1 / float64(len(all))
			}
		}
		return part
	}
	near(t, "variance", dot(all, all)/float64(len(all)), 1, 0.005)
	near(t, "the share above zero", share(func(x float64) bool { return x > 0 }), 0.5, 0.005)
	for limit, tolerance := range map[float64]float64{0.1: 0.005, 1: 0.01, 2: 0.02, 3: 0.08} {
		near(t, "the share in the tails", share(func(x float64) bool { return math.Abs(x) > limit }), math.Erfc(limit/math.Sqrt2), tolerance)
	}
}

func dot(a, b []float32) (sum float64) {
	for i := range min(len(a), len(b)) {
		sum += float64(a[i]) * float64(b[i])
	}
	return sum
}

// The lags reach a row's other weights, the next run of a wide row, and the same weight of the next step.
func TestStepsAreUncorrelatedAndDoNotRepeat(t *testing.T) {
	const dimension = 2*noiseRun + 7
	each := steps(2000, dimension)
	all := slices.Concat(each...)
	for _, lag := range []int{1, 2, 3, 16, 127, noiseRun, dimension} {
		if correlation := dot(all, all[lag:]) / float64(len(all)); math.Abs(correlation) > 0.015 {
			t.Errorf("weights %d apart are correlated by %.3f", lag, correlation)
		}
	}
	distinct := map[[4]float32]bool{}
	for _, step := range each {
		distinct[[4]float32(step)] = true
	}
	if len(distinct) != len(each) {
		t.Errorf("only %d of %d steps differ", len(distinct), len(each))
	}
}

// A mean of even 0.004, as the table's own may be, would make the distance of a hot row seven times too large.
func TestManyStepsAddUpToARandomWalk(t *testing.T) {
	const count = 400_000
	d := newDice(1).at(forNoise, 0)
	n, row, growth := newNoise(d), make([]float32, 64), 0.0
	for range count {
		growth += n.add(row, d, 1)
	}
	near(t, "squared distance", dot(row, row), 64*count, 0.5)
	near(t, "reported growth", growth, dot(row, row), 0.001)
}

// Each second has several tasks here, as it has in a large model.
func TestTrainingIsTheSameOnAnyNumberOfCores(t *testing.T) {
	const rows, seconds = 40_000, 3
	run := func(cores int) []float32 {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		w := load(t, "no-skew")
		w.Tables[0].Dimension = 4
		w.Populations[0].Writes.Changed, w.Populations[0].Writes.Within = 0.5, 1e9
		w.Populations[0].Steps = Steps{Size: 1}
		m := draw(t, w, 8*rows, Slice{})
		near(t, "churn", churn(m, 1, seconds), 0.5, 0.02)
		near(t, "RMS", m.RMS(0), 0.1*math.Sqrt(1+seconds*math.Ln2), 0.01)
		return m.populations[0].weights
	}
	if !slices.Equal(run(1), run(4)) {
		t.Error("the weights depend on the cores")
	}
}

func TestStepsOfAnyLengthAreThoseOfThePlainLoop(t *testing.T) {
	d := newDice(3)
	table := newNoise(d).table[:]
	for length := range 70 {
		fast := make([]float32, length+1) // the last weight is not the row's
		drawWeights(fast, d, 0.1)
		plain := slices.Clone(fast)
		got := addDifference(fast[:length], table[length:], table[1000:], 0.03)
		want := addOneByOne(plain[:length], table[length:], table[1000:], 0.03)
		if !slices.Equal(fast, plain) || math.Abs(got-float64(want)) > 1e-6 {
			t.Errorf("%d weights became %v and grew by %g, want %v and %g", length, fast, got, plain, want)
		}
	}
}
