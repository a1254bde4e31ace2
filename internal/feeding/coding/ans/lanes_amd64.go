//go:build !purego

package ans

import (
	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/feeding/coding/simd"
)

// vectorCount returns how many of a run's first values vectors can take, if a round of AVX2 takes so many.
func vectorCount(values, round int) int {
	switch simd.Active {
	case simd.AVX512:
		return values
	case simd.AVX2:
		return values &^ (round - 1)
	default:
		return 0
	}
}

// encodeFast encodes a value for each context. It says how many words of the scratch
// it filled, the most bits that any of them has, and where any value escaped.
func (l *Lanes) encodeFast(tables *Tables, contexts []uint32, values []int32, scratch *Scratch) (words int, widest uint32, escaped suspects) {
	count := len(contexts)
	if count == 0 {
		return 0, stateBits, 0
	}
	shed, masks := &scratch.shed[:count+laneCount][0], &scratch.masks[:count+laneCount][0]
	if simd.Active == simd.AVX512 {
		return (count + 1) / 2, 2 * stateBits, encodeAVX512(l, tables, &contexts[0], &values[0], count, shed, masks)
	}
	return count, stateBits, encodeAVX2(l, tables, &contexts[0], &values[0], count, shed, masks)
}

// decodeFast decodes a value for each context, and reports where any is an escape.
func (l *Lanes) decodeFast(r *bitstack.Reader, tables *Tables, contexts []uint32, values []int32) (escaped suspects) {
	if len(contexts) == 0 {
		return 0
	}
	if simd.Active == simd.AVX512 {
		r.Height, escaped = decodeAVX512(l, tables, &contexts[0], &values[0], len(contexts), r.Padded(), r.Height)
	} else {
		r.Height, escaped = decodeAVX2(l, tables, &contexts[0], &values[0], len(contexts), r.Padded(), r.Height)
	}
	return escaped
}

//go:noescape
func encodeAVX512(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, shed, masks *uint32) (escaped suspects)

//go:noescape
func encodeAVX2(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, shed, masks *uint32) (escaped suspects)

//go:noescape
func decodeAVX512(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, stack *byte, height int) (newHeight int, escaped suspects)

//go:noescape
func decodeAVX2(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, stack *byte, height int) (newHeight int, escaped suspects)
