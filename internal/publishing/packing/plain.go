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

// firstWordOf returns where a lane's first word lies in a group's bits.
func firstWordOf(lane int) int { return lane%(lanes/2)*4 + lane/(lanes/2)*2 }

// plainJoin stores the first width bits of each integer. The others must be zero.
func plainJoin(to []byte, from *integers, width int) {
	for lane := range lanes {
		var pending uint32
		filled, at := 0, firstWordOf(lane)
		for i := lane; i < groupWeights; i += lanes {
			pending |= uint32(from[i]) >> filled
			if filled += width; filled >= wordBits {
				binary.LittleEndian.PutUint16(to[at:], uint16(pending>>wordBits))
				pending, filled, at = pending<<wordBits, filled-wordBits, at+bytesPerBit
			}
		}
	}
}

// plainSplit undoes plainJoin, and multiplies by a power of two.
func plainSplit(to *weights, from []byte, width int, factor float32) {
	for lane := range lanes {
		var pending uint32
		filled, at := 0, firstWordOf(lane)
		for i := lane; i < groupWeights; i += lanes {
			if filled < width {
				pending |= uint32(binary.LittleEndian.Uint16(from[at:])) << (wordBits - filled)
				filled, at = filled+wordBits, at+bytesPerBit
			}
			to[i] = float32(int32(pending>>(32-width)<<(32-width))) * factor
			pending, filled = pending<<width, filled-width
		}
	}
}
