package bitstack

import "math/bits"

// MaxMaskWidth is the most bits that a mask may have. They must be the lowest of its word.
const MaxMaskWidth = MaxWidth / 2

// vectorBytes is the most that assembly stores at a time.
const vectorBytes = 64

// round is the most words that assembly takes at a time without AVX-512.
const round = 4

// PushMasked pushes the bits of each word that its mask picks. No mask may have more than widest.
func (w *Writer) PushMasked(words, masks []uint32, widest uint32) {
	masks = masks[:len(words)]
	w.reserve(4*len(words) + vectorBytes)
	for i := w.pushMaskedFast(words, masks, widest); i < len(words); i++ {
		w.Push(uint64(words[i]), uint(bits.Len32(masks[i])))
	}
}

// PopMasked is the inverse of PushMasked. The masked bits of words must be clear.
func (r *Reader) PopMasked(words, masks []uint32, widest uint32) {
	masks = masks[:len(words)]
	if r.popAllFast(words, masks) {
		return
	}
	left := len(words)
	for left%round != 0 {
		left--
		words[left] |= uint32(r.Pop(uint(bits.Len32(masks[left]))))
	}
	for i := r.popMaskedFast(words[:left], masks, widest) - 1; i >= 0; i-- {
		words[i] |= uint32(r.Pop(uint(bits.Len32(masks[i]))))
	}
}
