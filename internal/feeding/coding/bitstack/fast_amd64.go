//go:build !purego

package bitstack

import "github.com/larkfeed/freshet/internal/feeding/coding/simd"

// pushMaskedFast pushes the first words, for which there must be room, and says how many.
func (w *Writer) pushMaskedFast(words, masks []uint32, widest uint32) (done int) {
	switch done = len(words) &^ (round - 1); {
	case done == 0 || simd.Active == simd.Plain:
		return 0
	case widest <= MaxWidth/4:
		w.height = extractFours(&w.bytes[0], w.height, &words[0], &masks[0], done)
	default:
		w.height = extractTwos(&w.bytes[0], w.height, &words[0], &masks[0], done)
	}
	return done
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
