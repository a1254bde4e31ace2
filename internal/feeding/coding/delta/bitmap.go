package delta

import "math/bits"

// bitmap has a bit for each of a row's weights. Those past the last weight are clear.
type bitmap []uint64

func (b *bitmap) resize(count int) { *b = resize(*b, (count+63)/64) }

func (b bitmap) set(i int) { b[i/64] |= 1 << (i % 64) }

func (b bitmap) has(i int) bool { return b[i/64]>>(i%64)&1 == 1 }

// places yields the bits that are set.
func (b bitmap) places(yield func(int) bool) {
	for i, word := range b {
		for ; word != 0; word &= word - 1 {
			if !yield(64*i + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// truncate clears what vectors have left past the last weight.
func (b bitmap) truncate(count int) {
	if used := uint(count) % 64; used != 0 {
		b[len(b)-1] &= 1<<used - 1
	}
}

func (b bitmap) count() (count int) {
	for _, word := range b {
		count += bits.OnesCount64(word)
	}
	return count
}
