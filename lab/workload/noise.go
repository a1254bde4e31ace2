package workload

import "math"

const (
	// noiseEntries keeps the table within a core's second-level cache.
	noiseEntries = 1 << 16
	// noiseRun is the most weights that share one draw of offsets.
	noiseRun = 256
)

// noise makes Gaussian steps from a table, with two random draws for a row in place of one for each weight.
//
// A step is the difference of two runs of the table, at random offsets. So each weight's step is
// Gaussian with a mean of exactly zero, and is independent of its other steps. There are four
// billion such steps, which leaves a coder no repetition to gain from. Two weights of a row are
// correlated as the table is with itself, by about 0.004.
type noise struct {
	// table is a ring with a variance of one half. Its first run is repeated at its end.
	table [noiseEntries + noiseRun]float32
}

func newNoise(d *dice) *noise {
	n := new(noise)
	ring := n.table[:noiseEntries]
	squares := drawWeights(ring, d, 1)
	scale := float32(math.Sqrt(noiseEntries / squares / 2))
	for i := range ring {
		ring[i] *= scale
	}
	copy(n.table[noiseEntries:], ring)
	return n
}

// add moves weights by a step of the given deviation, and returns by how much their squared norm grew.
func (n *noise) add(weights []float32, d *dice, deviation float64) (growth float64) {
	for len(weights) > 0 {
		run := weights[:min(len(weights), noiseRun)]
		first := d.IntN(noiseEntries)
		second := (first + 1 + d.IntN(noiseEntries-1)) % noiseEntries // the same offset would make no step
		growth += addDifference(run, n.table[first:], n.table[second:], float32(deviation))
		weights = weights[len(run):]
	}
	return growth
}

func addDifference(weights, plus, minus []float32, factor float32) float64 {
	done, growth := addFours(weights, plus, minus, factor)
	return float64(growth + addOneByOne(weights[done:], plus[done:], minus[done:], factor))
}

func addOneByOne(weights, plus, minus []float32, factor float32) (growth float32) {
	plus, minus = plus[:len(weights)], minus[:len(weights)]
	for i, old := range weights {
		step := float32(factor * (plus[i] - minus[i])) // the conversion forbids a fused operation, whose bits would differ
		weights[i] = old + step
		growth += step * (weights[i] + old)
	}
	return growth
}

// drawWeights draws each weight by itself, and returns their squared norm.
func drawWeights(weights []float32, d *dice, deviation float64) (squares float64) {
	for i := range weights {
		weights[i] = float32(deviation * d.NormFloat64())
		squares += float64(weights[i]) * float64(weights[i])
	}
	return squares
}
