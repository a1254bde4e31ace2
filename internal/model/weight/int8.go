package weight

import (
	"encoding/binary"
	"math"
)

// rangeEpsilon is FBGEMM's guard against dividing by the range of a constant row.
const rangeEpsilon = 1e-8

// Grid is the scale and bias of an int8 row.
type Grid struct{ Scale, Bias float32 }

// SplitInt8 returns the codes and the grid of a packed int8 row.
func SplitInt8(packed []byte) ([]byte, Grid) {
	count := len(packed) - 8
	return packed[:count], Grid{Scale: fp32At(packed, count), Bias: fp32At(packed, count+4)}
}

// At returns the weight that a code stands for. The conversion keeps the
// compiler from fusing the two operations, which only some processors can do.
func (g Grid) At(code byte) float32 { return float32(float32(code)*g.Scale) + g.Bias }

func packInt8(packed []byte, weights []float32) {
	var low, high float32
	if len(weights) > 0 {
		low, high = weights[0], weights[0]
	}
	for _, w := range weights {
		low, high = min(low, w), max(high, w) // a NaN spreads to the grid, where Check finds it
	}
	inverse := 255 / (high - low + rangeEpsilon)
	for i, w := range weights {
		packed[i] = byte(math.RoundToEven(float64((w - low) * inverse)))
	}
	binary.LittleEndian.PutUint32(packed[len(weights):], math.Float32bits((high-low)/255))
	binary.LittleEndian.PutUint32(packed[len(weights)+4:], math.Float32bits(low))
}

func unpackInt8(weights []float32, packed []byte) {
	if len(weights) == 0 {
		return
	}
	codes, grid := SplitInt8(packed)
	for i, code := range codes {
		weights[i] = grid.At(code)
	}
}
