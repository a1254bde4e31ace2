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
// That is at most 16 bits. Weight i belongs to lane i%16. A lane's bits are strung together, the highest first, in little-endian
// words of 16 bits. The lanes' words alternate, in the order 0, 8, 1, 9 and so on.
package packing

import (
	"math"
	"math/bits"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

const (
	groupWeights = 256
	lanes        = 16
	wordBits     = 16
	// bytesPerBit is what one bit of every weight in a group takes.
	bytesPerBit = groupWeights / 8

	// mostGain is the most by which values are made shorter. Limits on the bytes in a log, or on their way to it, also bound the work of applying them.
	mostGain = 4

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

// Pack writes the packed form of some values, whose format it Packs, at the start of room, and returns its length. It reports false if that does not fit.
func Pack(room []byte, format row.Format, values []byte) (length int, fits bool) {
	var floats weights
	var whole integers
	for size := format.Bytes(groupWeights); len(values) >= size; values = values[size:] {
		weight.Unpack(floats[:0], format, values[:size])
		exponent := max(largestMagnitude(&floats)>>fractionBits, leastExponent)
		used, exact := toIntegers(&whole, &floats, powerOfTwo(30+exponentBias-int(exponent)))
		width := max(32-bits.TrailingZeros32(used), size/bytesPerBit/mostGain)
		if !exact || exponent > mostExponent || width > wordBits || width*bytesPerBit >= size {
			if length+1+size > len(room) {
				return 0, false
			}
			room[length] = 0
			length += 1 + copy(room[length+1:], values[:size])
			continue
		}
		end := length + 2 + width*bytesPerBit
		if end > len(room) {
			return 0, false
		}
		room[length], room[length+1] = byte(width), byte(exponent)
		join(room[length+2:end], &whole, width)
		length = end
	}
	copy(room[length:], values)
	return length + len(values), length+len(values) <= len(room)
}

// Expand undoes Pack, given room for just the values. It reports false if packed is malformed.
// It makes some values of nearly any bytes, so the caller must check the result.
func Expand(values []byte, format row.Format, packed []byte) (ok bool) {
	var floats weights
	for size := format.Bytes(groupWeights); len(values) >= size; values = values[size:] {
		if len(packed) < 2 {
			return false
		}
		width, exponent := int(packed[0]), int(packed[1])
		if width == 0 && len(packed) > size {
			packed = packed[1+copy(values[:size], packed[1:]):]
			continue
		}
		end := 2 + width*bytesPerBit
		if width == 0 || width > wordBits || end > len(packed) || exponent < leastExponent || exponent > mostExponent {
			return false
		}
		factor := powerOfTwo(exponent - exponentBias - 30)
		if format != row.FP16 || !splitToFP16(values[:size], packed[2:end], width, factor) {
			split(&floats, packed[2:end], width, factor)
			weight.Pack(values[:0], format, floats[:])
		}
		packed = packed[end:]
	}
	copy(values, packed)
	return len(packed) == len(values)
}

func powerOfTwo(exponent int) float32 {
	return math.Float32frombits(uint32(exponent+exponentBias) << fractionBits)
}
