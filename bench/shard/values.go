package main

import (
	"bytes"
	"math"
	"math/rand/v2"

	"github.com/larkfeed/freshet/lab/workload"
)

const (
	dimension = 128
	rowBytes  = 2 * dimension
	// There are too many walks for a processor to learn their branches, or to keep them in its caches.
	walks     = 1 << 14
	walkSteps = 8
	// sampleBytes is the size of the model whose writes are sampled.
	sampleBytes = 32e6
)

// values gives every write of every row its bytes, without storing any row.
//
// A walk begins with a write of the reference workload, and goes on by steps of the same size, as that row would. So small and large
// steps are mixed as they are on a link. A row follows one walk, out and back, with its weights turned round by an amount of its own.
//
// One of a walk's nine values is on a finer grid. So a ninth of the writes have a base that is not on their own grid, and take the decoder's
// long way, as a row of the reference workload does when it is first written after its load or a move of `auto`. See journal/the-shard-benchmark.md.
type values [walks][walkSteps + 1][rowBytes]byte

func drawValues(seed uint64) (*values, error) {
	reference, err := workload.Load("reference")
	if err != nil {
		return nil, err
	}
	model, err := workload.NewModel(reference, sampleBytes, seed, workload.Slice{})
	if err != nil {
		return nil, err
	}
	weights := make([][]float32, model.Rows())
	for row := range weights {
		weights[row] = model.AppendWeights(nil, row)
	}
	v, random := new(values), rand.New(rand.NewPCG(seed, 1))
	for drawn := 0; drawn < walks; {
		for _, row := range model.Train() {
			after := model.AppendWeights(nil, row)
			if drawn < walks && v.drawWalk(drawn, weights[row], deviation(weights[row], after), random) {
				drawn++
			}
			weights[row] = after
		}
	}
	return v, nil
}

// drawWalk moves the weights along. It fails if a step rounds to no change, since the origin commits no such write.
func (v *values) drawWalk(walk int, weights []float32, deviation float64, random *rand.Rand) bool {
	for step := range v[walk] {
		copy(v[walk][step][:], round(uint64(walk), weights, step == walk%len(v[walk])))
		if step > 0 && bytes.Equal(v[walk][step][:], v[walk][step-1][:]) {
			return false
		}
		for i := range weights {
			weights[i] += float32(deviation * random.NormFloat64())
		}
	}
	return true
}

func deviation(before, after []float32) float64 {
	var squares float64
	for i := range before {
		squares += float64((after[i] - before[i]) * (after[i] - before[i]))
	}
	return math.Sqrt(squares / float64(len(before)))
}

// fill sets value to that of a row after so many writes.
func (v *values) fill(value []byte, number, writes uint32) {
	step := writes % (2 * walkSteps)
	from, turn := &v[number%walks][min(step, 2*walkSteps-step)], 2*(number/walks%dimension)
	copy(value[copy(value, from[turn:]):], from[:turn])
}
