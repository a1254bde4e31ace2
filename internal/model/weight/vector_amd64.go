//go:build !purego

package weight

import (
	"unsafe"

	"github.com/klauspost/cpuid/v2"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Each function here handles as many whole groups of eight weights as it can,
// and says how far it got. Plain Go does the rest.

var vectors = cpuid.CPU.Supports(cpuid.AVX2, cpuid.F16C)

func wholeGroups(weights []float32) int {
	if !vectors {
		return 0
	}
	return len(weights) &^ 7
}

func packFP16Vector(packed []byte, weights []float32) (done int) {
	done = wholeGroups(weights)
	if done > 0 {
		narrow(&packed[:2*done][0], &weights[0], done)
	}
	return done
}

func unpackFP16Vector(weights []float32, packed []byte) (done int) {
	done = wholeGroups(weights)
	if done > 0 {
		widen(&weights[0], &packed[:2*done][0], done)
	}
	return done
}

func packBF16Vector(packed []byte, weights []float32) (done int) {
	done = wholeGroups(weights)
	if done > 0 {
		narrowBF16(&packed[:2*done][0], &weights[0], done)
	}
	return done
}

func unpackBF16Vector(weights []float32, packed []byte) (done int) {
	done = wholeGroups(weights)
	if done > 0 {
		widenBF16(&weights[0], &packed[:2*done][0], done)
	}
	return done
}

func packFP32Vector(packed []byte, weights []float32) (done int) {
	return copy(packed, bytesOf(weights[:wholeGroups(weights)])) / 4
}

func unpackFP32Vector(weights []float32, packed []byte) (done int) {
	return copy(bytesOf(weights[:wholeGroups(weights)]), packed) / 4
}

// bytesOf returns weights as a packed fp32 row, which they are on this little-endian processor.
func bytesOf(weights []float32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(weights))), 4*len(weights))
}

func compareVector(format row.Format, a, b []byte) (steps Steps, bytes int) {
	bytes = len(a) &^ (format.Bytes(8) - 1)
	if bytes == 0 || !vectors {
		return Steps{}, 0
	}
	switch format {
	case row.FP16:
		steps.Sizes, steps.Squares = stepsFP16(&a[0], &b[0], bytes)
	case row.BF16:
		steps.Sizes, steps.Squares = stepsBF16(&a[0], &b[0], bytes)
	default:
		steps.Sizes, steps.Squares = stepsFP32(&a[0], &b[0], bytes)
	}
	return steps, bytes
}

func compareCodesVector(a, b []byte, gridA, gridB Grid) (steps Steps, done int) {
	done = len(a) &^ 7
	if done == 0 || !vectors {
		return Steps{}, 0
	}
	steps.Sizes, steps.Squares = stepsInt8(&a[0], &b[0], done, gridA, gridB)
	return steps, done
}

//go:noescape
func narrow(packed *byte, weights *float32, count int)

//go:noescape
func widen(weights *float32, packed *byte, count int)

//go:noescape
func narrowBF16(packed *byte, weights *float32, count int)

//go:noescape
func widenBF16(weights *float32, packed *byte, count int)

//go:noescape
func stepsFP32(a, b *byte, bytes int) (sizes, squares float32)

//go:noescape
func stepsFP16(a, b *byte, bytes int) (sizes, squares float32)

//go:noescape
func stepsBF16(a, b *byte, bytes int) (sizes, squares float32)

//go:noescape
func stepsInt8(a, b *byte, bytes int, gridA, gridB Grid) (sizes, squares float32)
