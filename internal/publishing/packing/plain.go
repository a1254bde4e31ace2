package packing

import (
	"encoding/binary"
	"math"
)

// These define the format. The vector code gives the same bytes.

// plainLargestMagnitude returns the bits of the largest weight, without its sign.
func plainLargestMagnitude(from *weights) (largest uint32) {
	for _, w := range from {
		largest = max(largest, math.Float32bits(w)&math.MaxInt32)
	}
	return largest
}

// plainToIntegers multiplies by a power of two. It returns the bits that any of the integers has, and whether they all
// give back their weights. A fraction does not, and nor does a negative zero or a weight that is not finite.
func plainToIntegers(to *integers, from *weights, factor float32) (used uint32, exact bool) {
	for i, w := range from {
		scaled := w * factor
		if !(scaled > math.MinInt32 && scaled < -math.MinInt32) {
			return 0, false
		}
		to[i] = int32(scaled)
		if math.Float32bits(float32(to[i])*(1/factor)) != math.Float32bits(w) {
			return 0, false
		}
		used |= uint32(to[i])
	}
	return used, true
}

// plainJoin stores the first width bits of each integer. The others must be zero.
func plainJoin(to []byte, from *integers, width int) {
	for lane := range lanes {
		var pending uint64
		filled, at := 0, 4*lane
		for i := lane; i < groupWeights; i += lanes {
			pending |= uint64(uint32(from[i])) << (32 - filled)
			if filled += width; filled >= 32 {
				binary.LittleEndian.PutUint32(to[at:], uint32(pending>>32))
				pending, filled, at = pending<<32, filled-32, at+4*lanes
			}
		}
	}
}

// plainSplit undoes plainJoin, and multiplies by a power of two.
func plainSplit(to *weights, from []byte, width int, factor float32) {
	for lane := range lanes {
		var pending uint64
		filled, at := 0, 4*lane
		for i := lane; i < groupWeights; i += lanes {
			if filled < width {
				pending |= uint64(binary.LittleEndian.Uint32(from[at:])) << (32 - filled)
				filled, at = filled+32, at+4*lanes
			}
			to[i] = float32(int32(pending>>(64-width)<<(32-width))) * factor
			pending, filled = pending<<width, filled-width
		}
	}
}
