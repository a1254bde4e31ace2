package weight

import (
	"encoding/binary"

	"github.com/larkfeed/freshet/internal/row"
)

// Distance returns the squared Euclidean distance between two packed rows of
// the same length. A nil row is all zeros. The last bits of the result depend
// on the processor.
func Distance(format row.Format, a, b []byte) float32 {
	if a == nil {
		a, b = b, a
	}
	if a == nil {
		return 0
	}
	if b == nil {
		return norm(format, a)
	}
	switch format {
	case row.FP32:
		return distanceFP32(a, b)
	case row.FP16:
		return distanceFP16(a, b)
	case row.BF16:
		return distanceBF16(a, b)
	default:
		return distanceInt8(a, b)
	}
}

// zeros reads as zero weights in every format. It is never written.
var zeros [4*row.MaxDimension + 8]byte

func norm(format row.Format, a []byte) float32 {
	if len(a) > len(zeros) {
		return Distance(format, a, make([]byte, len(a)))
	}
	return Distance(format, a, zeros[:len(a)])
}

func distanceFP32(a, b []byte) float32 {
	sum, done := distanceFP32Vector(a, b[:len(a)])
	for i := done; i+4 <= len(a); i += 4 {
		step := fp32At(a, i) - fp32At(b, i)
		sum += step * step
	}
	return sum
}

func distanceFP16(a, b []byte) float32 {
	sum, done := distanceFP16Vector(a, b[:len(a)])
	for i := done; i+2 <= len(a); i += 2 {
		step := FromFP16(binary.LittleEndian.Uint16(a[i:])) - FromFP16(binary.LittleEndian.Uint16(b[i:]))
		sum += step * step
	}
	return sum
}

func distanceBF16(a, b []byte) float32 {
	sum, done := distanceBF16Vector(a, b[:len(a)])
	for i := done; i+2 <= len(a); i += 2 {
		step := FromBF16(binary.LittleEndian.Uint16(a[i:])) - FromBF16(binary.LittleEndian.Uint16(b[i:]))
		sum += step * step
	}
	return sum
}

func distanceInt8(a, b []byte) float32 {
	codesA, gridA := SplitInt8(a)
	codesB, gridB := SplitInt8(b)
	var sum float32
	for i, code := range codesA {
		step := gridA.At(code) - gridB.At(codesB[i])
		sum += step * step
	}
	return sum
}
