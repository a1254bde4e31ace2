//go:build !purego

package ans

import (
	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/feeding/coding/simd"
)

// fastCount returns how many of a run's first values assembly can take.
func fastCount(values int) int {
	if simd.Active == simd.Plain {
		return 0
	}
	return values - values%group
}

// encodeFast fills a field for each group of contexts, and reports whether any value escaped.
func (s *State) encodeFast(tables *Tables, contexts []uint32, values []int32, fields []bitstack.Field) (escaped bool) {
	return len(contexts) > 0 && encodeGroups(s, tables, &contexts[0], &values[0], len(contexts), &fields[0])
}

// decodeFast decodes the first values, and returns their number and the
// greatest. It stops once it is below the bottom of the stack.
func (s *State) decodeFast(r *bitstack.Reader, tables *Tables, contexts []uint32, values []int32) (done int, most int32) {
	if count := fastCount(len(values)); count > 0 && r.Height >= 0 {
		r.Height, done, most = decodeGroups(s, tables, &contexts[0], &values[0], count, r.Padded(), r.Height)
	}
	return done, most
}

//go:noescape
func encodeGroups(s *State, tables *Tables, contexts *uint32, values *int32, count int, fields *bitstack.Field) (escaped bool)

//go:noescape
func decodeGroups(s *State, tables *Tables, contexts *uint32, values *int32, count int, stack *byte, height int) (newHeight, done int, most int32)
