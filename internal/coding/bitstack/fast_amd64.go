//go:build !purego

package bitstack

import "github.com/klauspost/cpuid/v2"

// fast says whether to use assembly, which takes words two at a time.
var fast = cpuid.CPU.Supports(cpuid.BMI2, cpuid.POPCNT)

// pushMaskedFast pushes the first words, for which there must be room, and says how many.
func (w *Writer) pushMaskedFast(words, masks []uint32) (done int) {
	if done = len(words) &^ 1; done == 0 || !fast {
		return 0
	}
	w.height = extract(&w.bytes[0], w.height, &words[0], &masks[0], done)
	return done
}

// popMaskedFast pops the last of an even number of words, and says how many
// are left. It stops short of the bottom of the stack.
func (r *Reader) popMaskedFast(words, masks []uint32) (left int) {
	if len(words) == 0 || r.Height < 64 || !fast {
		return len(words)
	}
	r.Height, left = deposit(&r.Bytes[0], r.Height, &words[0], &masks[0], len(words))
	return left
}

//go:noescape
func extract(stack *byte, height uint, words, masks *uint32, count int) (newHeight uint)

//go:noescape
func deposit(stack *byte, height int, words, masks *uint32, count int) (newHeight, left int)
