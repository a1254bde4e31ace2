// Package packing stores rounded weights in fewer bytes, without loss and without reference to any other row.
//
// Rounded weights are small multiples of a power of two, so as integers they need fewer bits than their format has.
// The weights of a publish are taken in groups of 256, wherever its rows end. Each group is one of:
//
//	| 1 byte: bits | 1 byte: exponent | 32 bytes for each of those bits |
//	| 1 byte: zero | the weights as they were |
//
// Weights after the last whole group follow as they were.
//
// The exponent is that of the group's largest weight as a float32, with its bias. A weight's integer is the weight times
// 2^(30-exponent), which fills an int32 from the top. Only its first bits are stored, since the others are zero in the whole group.
// Weight i belongs to lane i%8. A lane's bits are strung together, the highest first, in words of 32 bits, and the lanes' words alternate.
package packing

import (
	"math"
	"math/bits"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

const (
	groupWeights = 256
	lanes        = 8
	// bytesPerBit is what one bit of every weight in a group takes.
	bytesPerBit = groupWeights / 8

	fractionBits, exponentBias = 23, 127
	// Between these exponents, both the factor that makes an integer and the one that undoes it are normal numbers.
	leastExponent, mostExponent = 31, 254
)

type (
	weights  [groupWeights]float32
	integers [groupWeights]int32
)

// Packs reports whether a format's weights can be packed.
func Packs(format row.Format) bool {
	return format == row.FP32 || format == row.FP16 || format == row.BF16
}

// MostBytes returns the most that so many bytes of values can take when they are packed.
func MostBytes(valueBytes int) int { return valueBytes + valueBytes/groupWeights }

// Append appends the packed form of some values, whose format it Packs.
func Append(dst []byte, format row.Format, values []byte) []byte {
	var floats weights
	var whole integers
	dst = slices.Grow(dst, MostBytes(len(values)))
	for size := format.Bytes(groupWeights); len(values) >= size; values = values[size:] {
		weight.Unpack(floats[:0], format, values[:size])
		exponent := max(largestMagnitude(&floats)>>fractionBits, leastExponent)
		used, exact := toIntegers(&whole, &floats, powerOfTwo(30+exponentBias-int(exponent)))
		width := max(32-bits.TrailingZeros32(used), 1)
		if !exact || exponent > mostExponent || width*bytesPerBit >= size {
			dst = append(append(dst, 0), values[:size]...)
			continue
		}
		dst = append(dst, byte(width), byte(exponent))
		start := len(dst)
		dst = dst[:start+width*bytesPerBit]
		join(dst[start:], &whole, width)
	}
	return append(dst, values...)
}

// Expand fills values from the start of packed, and returns the rest of that. It reports false if packed is malformed.
// It makes some values of nearly any bytes, so the caller must check the result.
func Expand(values []byte, format row.Format, packed []byte) (rest []byte, ok bool) {
	var floats weights
	for size := format.Bytes(groupWeights); len(values) >= size; values = values[size:] {
		if len(packed) < 2 {
			return nil, false
		}
		width, exponent := int(packed[0]), int(packed[1])
		if width == 0 && len(packed) > size {
			packed = packed[1+copy(values[:size], packed[1:]):]
			continue
		}
		end := 2 + width*bytesPerBit
		if width == 0 || width >= 32 || end > len(packed) || exponent < leastExponent || exponent > mostExponent {
			return nil, false
		}
		split(&floats, packed[2:end], width, powerOfTwo(exponent-exponentBias-30))
		weight.Pack(values[:0], format, floats[:])
		packed = packed[end:]
	}
	if len(packed) < len(values) {
		return nil, false
	}
	return packed[copy(values, packed):], true
}

func powerOfTwo(exponent int) float32 {
	return math.Float32frombits(uint32(exponent+exponentBias) << fractionBits)
}
