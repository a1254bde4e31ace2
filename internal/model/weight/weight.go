// Package weight converts between float32 weights and the serving formats.
//
// Rounding is to nearest, ties to even, and gives the same bytes on every
// architecture. It happens once, before publication: from then on a value is
// only ever copied.
package weight

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Pack appends one row of weights, in the given format, to dst.
// A weight that the format cannot hold makes a row that Check refuses.
func Pack(dst []byte, format row.Format, weights []float32) []byte {
	start, size := len(dst), format.Bytes(len(weights))
	dst = slices.Grow(dst, size)[:start+size]
	packed := dst[start:]
	switch format {
	case row.FP32:
		for i := packFP32Vector(packed, weights); i < len(weights); i++ {
			binary.LittleEndian.PutUint32(packed[4*i:], math.Float32bits(weights[i]))
		}
	case row.FP16:
		packFP16(packed, weights)
	case row.BF16:
		for i := packBF16Vector(packed, weights); i < len(weights); i++ {
			binary.LittleEndian.PutUint16(packed[2*i:], ToBF16(weights[i]))
		}
	case row.Int8:
		packInt8(packed, weights)
	}
	return dst
}

// Unpack appends the weights of one packed row to dst.
func Unpack(dst []float32, format row.Format, packed []byte) []float32 {
	start, count := len(dst), Count(format, len(packed))
	dst = slices.Grow(dst, count)[:start+count]
	weights := dst[start:]
	switch format {
	case row.FP32:
		for i := unpackFP32Vector(weights, packed); i < len(weights); i++ {
			weights[i] = fp32At(packed, 4*i)
		}
	case row.FP16:
		unpackFP16(weights, packed)
	case row.BF16:
		for i := unpackBF16Vector(weights, packed); i < len(weights); i++ {
			weights[i] = FromBF16(binary.LittleEndian.Uint16(packed[2*i:]))
		}
	case row.Int8:
		unpackInt8(weights, packed)
	}
	return dst
}

// Count returns how many whole weights a row of that many bytes holds.
func Count(format row.Format, bytes int) int {
	return max(bytes-format.Bytes(0), 0) / format.WeightBytes()
}

func fp32At(packed []byte, offset int) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(packed[offset:]))
}

func finite(w float32) bool { return math.Float32bits(w)&fp32Exponent != fp32Exponent }
