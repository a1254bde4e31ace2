//go:build !purego

package bitstack

import "github.com/larkfeed/freshet/internal/feeding/coding/simd"

// pushMaskedFast pushes the first words, for which there must be room, and says how many.
func (w *Writer) pushMaskedFast(words, masks []uint32, widest uint32) (done int) {
	if simd.Active == simd.AVX512 && len(words) > 0 {
		w.height = pushVectors(&w.bytes[0], w.height, &words[0], &masks[0], len(words), widest <= MaxWidth/4)
		return len(words)
	}
	done = len(words) &^ (round - 1)
	switch {
	case done == 0 || simd.Active == simd.Plain:
		return 0
	case widest <= MaxWidth/4:
		w.height = extractFours(&w.bytes[0], w.height, &words[0], &masks[0], done)
	default:
		w.height = extractTwos(&w.bytes[0], w.height, &words[0], &masks[0], done)
	}
	return done
}

// popAllFast pops all of the words or none, and says which.
func (r *Reader) popAllFast(words, masks []uint32) bool {
	if simd.Active != simd.AVX512 || len(words) == 0 {
		return false
	}
	r.Height = popVectors(r.Padded(), r.Height, &words[0], &masks[0], len(words))
	return true
}

// popMaskedFast pops the last of some whole rounds of words, and says how many
// are left. It stops short of the bottom of the stack.
func (r *Reader) popMaskedFast(words, masks []uint32, widest uint32) (left int) {
	switch {
	case len(words) == 0 || r.Height < 64 || simd.Active == simd.Plain:
		return len(words)
	case widest <= MaxWidth/4:
		r.Height, left = depositFours(&r.Bytes[0], r.Height, &words[0], &masks[0], len(words))
	default:
		r.Height, left = depositTwos(&r.Bytes[0], r.Height, &words[0], &masks[0], len(words))
	}
	return left
}

//go:noescape
func extractTwos(stack *byte, height uint, words, masks *uint32, count int) (newHeight uint)

//go:noescape
func extractFours(stack *byte, height uint, words, masks *uint32, count int) (newHeight uint)

//go:noescape
func depositTwos(stack *byte, height int, words, masks *uint32, count int) (newHeight, left int)

//go:noescape
func depositFours(stack *byte, height int, words, masks *uint32, count int) (newHeight, left int)

//go:noescape
func pushVectors(stack *byte, height uint, words, masks *uint32, count int, fours bool) (newHeight uint)

//go:noescape
func popVectors(stack *byte, height int, words, masks *uint32, count int) (newHeight int)
