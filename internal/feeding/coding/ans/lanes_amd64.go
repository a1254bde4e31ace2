//go:build !purego

package ans

import (
	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/feeding/coding/simd"
)

// vectorCount returns how many of a run's first values vectors can take.
func vectorCount(values int) int {
	switch simd.Active {
	case simd.AVX512:
		return values
	case simd.AVX2:
		return values &^ 7
	default:
		return 0
	}
}

// encodeFast fills the scratch for the first values. It says how many, and where any escaped.
func (l *Lanes) encodeFast(tables *Tables, contexts []uint32, values []int32, scratch *Scratch) (done int, escaped suspects) {
	done = vectorCount(len(values))
	if done == 0 {
		return 0, 0
	}
	shed, masks := &scratch.shed[:done+laneCount][0], &scratch.masks[:done+laneCount][0]
	if simd.Active == simd.AVX512 {
		return done, encodeSixteens(l, tables, &contexts[0], &values[0], done, shed, masks)
	}
	return done, encodeEights(l, tables, &contexts[0], &values[0], done, shed, masks)
}

// decodeFast decodes a value for each context, and reports where any is an escape.
func (l *Lanes) decodeFast(r *bitstack.Reader, tables *Tables, contexts []uint32, values []int32) (escaped suspects) {
	if len(contexts) == 0 {
		return 0
	}
	if simd.Active == simd.AVX512 {
		r.Height, escaped = decodeSixteens(l, tables, &contexts[0], &values[0], len(contexts), r.Padded(), r.Height)
	} else {
		r.Height, escaped = decodeEights(l, tables, &contexts[0], &values[0], len(contexts), r.Padded(), r.Height)
	}
	return escaped
}

//go:noescape
func encodeSixteens(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, shed, masks *uint32) (escaped suspects)

//go:noescape
func encodeEights(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, shed, masks *uint32) (escaped suspects)

//go:noescape
func decodeSixteens(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, stack *byte, height int) (newHeight int, escaped suspects)

//go:noescape
func decodeEights(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, stack *byte, height int) (newHeight int, escaped suspects)
