package paged

import (
	"math/bits"
)

// Numbers hands out the lowest number that is free. So the high ones that a
// first load or a cut needed fall out of use, and their memory can be freed,
// although the backlog of a full link is never empty. The zero value has none taken.
type Numbers struct {
	// taken has a bit for each number. Its last word is not zero.
	taken []uint64
	// full has a bit for each word of taken that has no zero, and firstRoomy is
	// at or below the first of its own words that has one.
	full       []uint64
	firstRoomy int
	count      uint32
	recentEnd  uint32
}

// End is above every number that is taken.
func (n *Numbers) End() uint32 { return uint32(64 * len(n.taken)) }

// Count returns how many numbers are taken.
func (n *Numbers) Count() uint32 { return n.count }

// IsTaken reports whether a number has been handed out, and not released.
func (n *Numbers) IsTaken(number uint32) bool {
	return number < n.End() && n.taken[number/64]>>(number%64)&1 == 1
}

// Take returns the lowest number that is free.
func (n *Numbers) Take() uint32 {
	for n.firstRoomy < len(n.full) && ^n.full[n.firstRoomy] == 0 {
		n.firstRoomy++
	}
	if n.firstRoomy == len(n.full) {
		n.full = append(n.full, 0)
	}
	word := 64*n.firstRoomy + bits.TrailingZeros64(^n.full[n.firstRoomy])
	if word == len(n.taken) {
		n.taken = append(n.taken, 0)
	}
	bit := bits.TrailingZeros64(^n.taken[word])
	n.taken[word] |= 1 << bit
	if ^n.taken[word] == 0 {
		n.full[word/64] |= 1 << (word % 64)
	}
	number := uint32(64*word + bit)
	n.count++
	n.recentEnd = max(n.recentEnd, number+1)
	return number
}

// AppendUpcoming appends what the next so many calls of Take will return.
func (n *Numbers) AppendUpcoming(upcoming []uint32, count int) []uint32 {
	for i := n.firstRoomy; count > 0; i++ {
		for roomy := ^wordAt(n.full, i); roomy != 0 && count > 0; roomy &= roomy - 1 {
			word := 64*i + bits.TrailingZeros64(roomy)
			for free := ^wordAt(n.taken, word); free != 0 && count > 0; free &= free - 1 {
				upcoming = append(upcoming, uint32(64*word+bits.TrailingZeros64(free)))
				count--
			}
		}
	}
	return upcoming
}

// wordAt takes a bitmap to go on with zeros.
func wordAt(words []uint64, i int) uint64 {
	if i >= len(words) {
		return 0
	}
	return words[i]
}

// Place returns what a Release will write, for a caller that prefetches it. That is nil if the number is beyond End.
func (n *Numbers) Place(number uint32) *uint64 {
	if number >= n.End() {
		return nil
	}
	return &n.taken[number/64]
}

// Release frees a number that is taken.
func (n *Numbers) Release(number uint32) {
	n.count--
	word := int(number / 64)
	n.taken[word] &^= 1 << (number % 64)
	n.full[word/64] &^= 1 << (word % 64)
	n.firstRoomy = min(n.firstRoomy, word/64)
	for len(n.taken) > 0 && n.taken[len(n.taken)-1] == 0 {
		n.taken = n.taken[:len(n.taken)-1]
	}
}

// TakeRecentEnd returns a number above all that are taken, or have been handed out since the last call.
func (n *Numbers) TakeRecentEnd() uint32 {
	end := n.recentEnd
	if words := len(n.taken); words > 0 {
		end = max(end, uint32(64*(words-1)+bits.Len64(n.taken[words-1])))
	}
	n.recentEnd = 0
	return end
}
