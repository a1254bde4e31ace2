//go:build !purego

package planes

import "github.com/larkfeed/freshet/internal/feeding/coding/simd"

func lowestBitLessOne(weights []float32) uint32 {
	if simd.Active == simd.Plain {
		return plainLowestBit(weights)
	}
	return lowestBitAVX2(&weights[0], len(weights))
}

func findSteps(steps []int8, bases, values []float32, offset float32) (magnitudes uint32, exact bool) {
	if simd.Active == simd.Plain {
		return plainFindSteps(steps, bases, values, offset)
	}
	magnitudes, wrong := findStepsAVX2(&steps[0], &bases[0], &values[0], len(values), offset)
	return magnitudes, wrong == 0
}

func slice(planes []byte, steps []int8, count int) {
	if simd.Active == simd.Plain {
		plainSlice(planes, steps, count)
		return
	}
	sliceAVX2(&planes[0], &steps[0], len(steps), count)
}

func addSteps(weights []float32, planes []byte, count int, offset float32) {
	if simd.Active == simd.Plain {
		plainAddSteps(weights, planes, count, offset)
		return
	}
	addStepsAVX2(&weights[0], &planes[0], len(weights), count, offset)
}

// Each of these takes a length in weights, which is a positive multiple of groupWeights.

//go:noescape
func lowestBitAVX2(weights *float32, length int) uint32

//go:noescape
func findStepsAVX2(steps *int8, bases, values *float32, length int, offset float32) (magnitudes, wrong uint32)

//go:noescape
func sliceAVX2(planes *byte, steps *int8, length, count int)

//go:noescape
func addStepsAVX2(weights *float32, planes *byte, length, count int, offset float32)
