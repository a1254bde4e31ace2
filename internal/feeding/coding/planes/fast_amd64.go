//go:build !purego

package planes

import (
	"github.com/larkfeed/freshet/internal/feeding/coding/simd"
	"github.com/larkfeed/freshet/internal/model/row"
)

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

// decodeGroups is Decode for a row of so many whole groups. value may be base itself.
func (c *Coder) decodeGroups(value []byte, format row.Format, base []byte, form Form, planes []byte, groups int) {
	if simd.Active == simd.Plain {
		c.plainDecode(value, format, base, form, planes)
		return
	}
	to, from, steps, count, offset := &value[0], &base[0], &planes[0], int(form.Planes), form.offset()
	switch wide := simd.Active == simd.AVX512; {
	case format == row.FP16 && wide:
		decodeFP16AVX512(to, from, steps, groups, count, offset)
	case format == row.FP16:
		decodeFP16AVX2(to, from, steps, groups, count, offset)
	case format == row.BF16 && wide:
		decodeBF16AVX512(to, from, steps, groups, count, offset)
	case format == row.BF16:
		decodeBF16AVX2(to, from, steps, groups, count, offset)
	case wide:
		decodeFP32AVX512(to, from, steps, groups, count, offset)
	default:
		decodeFP32AVX2(to, from, steps, groups, count, offset)
	}
}

// Each of these takes a length in weights, which is a positive multiple of groupWeights.

//go:noescape
func lowestBitAVX2(weights *float32, length int) uint32

//go:noescape
func findStepsAVX2(steps *int8, bases, values *float32, length int, offset float32) (magnitudes, wrong uint32)

//go:noescape
func sliceAVX2(planes *byte, steps *int8, length, count int)

// Each of these takes a positive number of groups.

//go:noescape
func decodeFP32AVX2(value, base, planes *byte, groups, count int, offset float32)

//go:noescape
func decodeFP16AVX2(value, base, planes *byte, groups, count int, offset float32)

//go:noescape
func decodeBF16AVX2(value, base, planes *byte, groups, count int, offset float32)

//go:noescape
func decodeFP32AVX512(value, base, planes *byte, groups, count int, offset float32)

//go:noescape
func decodeFP16AVX512(value, base, planes *byte, groups, count int, offset float32)

//go:noescape
func decodeBF16AVX512(value, base, planes *byte, groups, count int, offset float32)
