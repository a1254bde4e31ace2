package delta

import (
	"math/bits"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
)

// places lists, in ascending order, some of a row's weights. It is sent as
// the gaps in it, or those of its complement if that is shorter.
type places []uint16

// complement appends to dst the places below dimension that p lacks.
func (p places) complement(dst places, dimension int) places {
	for i := range dimension {
		if len(p) > 0 && int(p[0]) == i {
			p = p[1:]
		} else {
			dst = append(dst, uint16(i))
		}
	}
	return dst
}

// gapBits returns Rice's parameter for the gaps between count places.
func gapBits(count, dimension int) uint {
	return uint(bits.Len(uint(dimension * 3 / (8 * (count + 1)))))
}

// bits returns about what the list and its length take.
func (p places) bits(dimension int) float64 {
	const lengthBits = 5
	listed := min(len(p), dimension-len(p))
	lowBits := gapBits(listed, dimension)
	return float64(listed)*(float64(lowBits)+0.6) + float64((dimension-listed)*listed/(listed+1)>>lowBits) + lengthBits
}

// push may use the spare capacity of p.
func (p places) push(w *bitstack.Writer, dimension int) {
	count := len(p)
	if 2*count > dimension {
		p = p.complement(p[count:], dimension)
	}
	lowBits := gapBits(len(p), dimension)
	for i := len(p) - 1; i > 0; i-- {
		w.PushRice(uint64(p[i]-p[i-1]-1), lowBits)
	}
	if len(p) > 0 {
		w.PushRice(uint64(p[0]), lowBits)
	}
}

// pop is the inverse of push. Whatever it reads, all places are below dimension.
func (p places) pop(r *bitstack.Reader, count, dimension int) places {
	listed := min(count, dimension-count)
	lowBits := gapBits(listed, dimension)
	p = p[:0]
	for next := uint64(0); len(p) < listed; next++ {
		next += r.PopRice(lowBits)
		p = append(p, uint16(min(next, uint64(dimension-1))))
	}
	if listed < count {
		p = append(p[:0], p.complement(p[listed:], dimension)...)
	}
	return p
}

// gather fills dst with the words at the places.
func (p places) gather(dst, words []uint32) {
	for i, place := range p {
		dst[i] = words[place]
	}
}
