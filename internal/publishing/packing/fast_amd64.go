//go:build !purego

package packing

import "github.com/larkfeed/freshet/internal/feeding/coding/simd"

func largestMagnitude(from *weights) uint32 {
	if simd.Active == simd.Plain {
		return plainLargestMagnitude(from)
	}
	return largestMagnitudeAVX2(from)
}

func toIntegers(to *integers, from *weights, factor float32) (used uint32, exact bool) {
	if simd.Active == simd.Plain {
		return plainToIntegers(to, from, factor)
	}
	used, wrong := toIntegersAVX2(to, from, factor, 1/factor)
	return used, wrong == 0
}

func join(to []byte, from *integers, width int) {
	if simd.Active == simd.Plain {
		plainJoin(to, from, width)
		return
	}
	joinAVX2(&to[:width*bytesPerBit][0], from, width)
}

func split(to *weights, from []byte, width int, factor float32) {
	if simd.Active == simd.Plain {
		plainSplit(to, from, width, factor)
		return
	}
	splitAVX2(to, &from[:width*bytesPerBit][0], width, factor)
}

// splitToFP16 is split and weight.Pack in one pass. It reports false if the processor cannot do that.
func splitToFP16(to, from []byte, width int, factor float32) (done bool) {
	if simd.Active == simd.Plain {
		return false
	}
	splitToFP16AVX2(&to[:2*groupWeights][0], &from[:width*bytesPerBit][0], width, factor)
	return true
}

//go:noescape
func largestMagnitudeAVX2(from *weights) uint32

// toIntegersAVX2 returns in wrong the bits in which any weight differs from what its integer gives back.
//
//go:noescape
func toIntegersAVX2(to *integers, from *weights, factor, inverse float32) (used, wrong uint32)

// In these three, width is from 1 to wordBits.

//go:noescape
func joinAVX2(to *byte, from *integers, width int)

//go:noescape
func splitAVX2(to *weights, from *byte, width int, factor float32)

//go:noescape
func splitToFP16AVX2(to, from *byte, width int, factor float32)
