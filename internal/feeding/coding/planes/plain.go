package planes

import (
	"encoding/binary"
	"math"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// These define the code. The assembly must give the same bytes. All take whole groups.

// plainLowestBit returns the least worth of a set bit in any of the weights, as the bits of a float32, less one. Zeros have no set bit.
func plainLowestBit(weights []float32) uint32 {
	lowest := uint32(math.MaxUint32)
	for _, w := range weights {
		size, higher := math.Float32bits(w)&^(1<<31), uint32(0)
		if size&(1<<fractionBits-1) != 0 {
			higher = size & (size - 1)
		}
		lowest = min(lowest, math.Float32bits(math.Float32frombits(size)-math.Float32frombits(higher))-1)
	}
	return lowest
}

// lowestBit returns that worth itself, or more than any float32's bits if all weights are zero.
func lowestBit(weights []float32) uint32 { return min(lowestBitLessOne(weights), math.MaxUint32-1) + 1 }

// plainFindSteps returns the OR of the steps' magnitudes, of which a negative step's is its complement.
// exact says that every value is finite, and comes back unchanged from its sum with the offset.
func plainFindSteps(steps []int8, bases, values []float32, offset float32) (magnitudes uint32, exact bool) {
	var wrong uint32
	for i, value := range values {
		sum := value + offset
		back := sum - offset
		wrong |= math.Float32bits(back) ^ math.Float32bits(value) | math.Float32bits(back-value)
		step := int32(math.Float32bits(sum) - math.Float32bits(bases[i]+offset))
		magnitudes |= uint32(step ^ step>>31)
		steps[i] = int8(step)
	}
	return magnitudes, wrong == 0
}

// plainSlice cuts steps into planes.
func plainSlice(planes []byte, steps []int8, count int) {
	for ; len(steps) > 0; steps = steps[groupWeights:] {
		for bit := count - 1; bit >= 0; bit-- {
			var plane uint32
			for i, step := range steps[:groupWeights] {
				plane |= uint32(step>>bit&1) << i
			}
			binary.LittleEndian.PutUint32(planes, plane)
			planes = planes[planeBytes:]
		}
	}
}

// plainDecode turns a packed base into a packed value.
func (c *Coder) plainDecode(value []byte, format row.Format, base []byte, form Form, planes []byte) {
	c.bases = weight.Unpack(c.bases[:0], format, base)
	plainAddSteps(c.bases, planes, int(form.Planes), form.offset())
	weight.Pack(value[:0], format, c.bases)
}

// plainAddSteps turns bases into values. It builds eight steps at a time, each in a byte of one integer.
func plainAddSteps(weights []float32, planes []byte, count int, offset float32) {
	for first := 0; first < len(weights); first += 8 {
		column := planes[first/groupWeights*count*planeBytes+first%groupWeights/8:]
		var steps uint64
		for plane := range count {
			steps |= spread(column[plane*planeBytes]) << (Most - 1 - plane)
		}
		for i, base := range weights[first : first+8] {
			step := int8(steps>>(8*i)) >> (Most - count)
			weights[first+i] = math.Float32frombits(math.Float32bits(base+offset)+uint32(step)) - offset
		}
	}
}

// spread moves each bit to the low end of a byte of its own.
func spread(bits byte) uint64 {
	const lowBits = 0x0101010101010101
	return (uint64(bits)*lowBits&0x8040201008040201 + 0x7f*lowBits) >> 7 & lowBits
}
