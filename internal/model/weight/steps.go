package weight

import (
	"encoding/binary"
	"math"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Steps sums the differences between the weights of two rows.
// For a floating-point format the sums are the same on every processor, so that every encoder makes the same choices.
type Steps struct{ Sizes, Squares float32 }

func (s *Steps) add(step float32) {
	s.Sizes += float32(math.Abs(float64(step)))
	s.Squares += float32(step * step)
}

// Compare sums the steps between two packed rows of the same length.
// A nil row is all zeros.
func Compare(format row.Format, a, b []byte) Steps {
	if a == nil {
		a, b = b, a
	}
	if a == nil {
		return Steps{}
	}
	if b == nil {
		b = zeros(len(a))
	}
	if format == row.Int8 {
		return compareInt8(a, b)
	}
	steps, done := compareVector(format, a, b[:len(a)])
	if done == 0 {
		steps, done = compareInLanes(format, a, b)
	}
	for size := format.Bytes(1); done+size <= len(a); done += size {
		steps.add(floatAt(format, a, done) - floatAt(format, b, done))
	}
	return steps
}

// compareInLanes is compareVector in plain Go. It adds in the same order, and so rounds alike.
func compareInLanes(format row.Format, a, b []byte) (steps Steps, bytes int) {
	var lanes [8]Steps
	size := format.WeightBytes()
	count := len(a) / size &^ (len(lanes) - 1)
	for i := count - 1; i >= 0; i-- {
		lanes[i%len(lanes)].add(floatAt(format, a, i*size) - floatAt(format, b, i*size))
	}
	pair := func(i int) Steps { return lanes[i].plus(lanes[i+1]) }
	return pair(0).plus(pair(4)).plus(pair(2).plus(pair(6))), count * size
}

func (s Steps) plus(other Steps) Steps {
	return Steps{s.Sizes + other.Sizes, s.Squares + other.Squares}
}

// blank reads as zero weights in every format. It is never written.
var blank [4 * row.MaxDimension]byte

func zeros(size int) []byte {
	if size > len(blank) {
		return make([]byte, size)
	}
	return blank[:size]
}

func floatAt(format row.Format, packed []byte, offset int) float32 {
	switch format {
	case row.FP16:
		return FromFP16(binary.LittleEndian.Uint16(packed[offset:]))
	case row.BF16:
		return FromBF16(binary.LittleEndian.Uint16(packed[offset:]))
	default:
		return fp32At(packed, offset)
	}
}

func compareInt8(a, b []byte) (steps Steps) {
	codesA, gridA := SplitInt8(a)
	codesB, gridB := SplitInt8(b)
	steps, done := compareCodesVector(codesA, codesB[:len(codesA)], gridA, gridB)
	for i := done; i < len(codesA); i++ {
		steps.add(gridA.At(codesA[i]) - gridB.At(codesB[i]))
	}
	return steps
}
