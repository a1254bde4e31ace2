//go:build !purego

package delta

import (
	"math"
	"unsafe"

	"github.com/larkfeed/freshet/internal/feeding/coding/simd"
)

// Each function here does the start of the loop that calls it, or all of it, and says how far it got.
// The assembly is written once for both AVX2 and AVX-512; see loop_amd64.h.

//lint:ignore U1000 The assembly uses it.
const levelAVX512 = simd.AVX512

// leastVector is the fewest weights that the assembly takes.
const leastVector = 8

// wholeVectors returns how many words a loop can take that must see each only once.
func wholeVectors(count int) int { return overlappingVectors(count) &^ (leastVector - 1) }

// overlappingVectors returns how many words a loop can take that may see some twice: all or none.
func overlappingVectors(count int) int {
	if simd.Active == simd.Plain || count < leastVector {
		return 0
	}
	return count
}

// paddedVectors returns how many words a loop takes that may run on into the padding which resize leaves.
func paddedVectors(count int) int { return wholeVectors(count + padding - 1) }

func (r ruler) splitFast(w *words, p *parts) (done int) {
	done = paddedVectors(len(w.bases))
	if done > 0 {
		splitWords(r, w, p, done)
		p.nearZero.truncate(len(w.bases))
	}
	return done
}

func (r ruler) contextsFast(w *words, p *parts) (done int) {
	done = paddedVectors(len(w.bases))
	if done > 0 {
		locateBases(r, w, p, done)
	}
	return done
}

func (r ruler) joinFast(w *words, p *parts) (done int) {
	done = paddedVectors(len(w.bases))
	if done > 0 {
		joinWords(r, w, p, done)
		p.nearZero.truncate(len(w.bases))
	}
	return done
}

func widenFast(words []uint32, packed []byte) (done int) {
	done = overlappingVectors(len(words))
	if done > 0 {
		widenHalves(&words[0], &packed[:2*done][0], done)
	}
	return done
}

func narrowFast(packed []byte, words []uint32) (done int) {
	done = overlappingVectors(len(words))
	if done > 0 {
		narrowHalves(&packed[:2*done][0], &words[0], done)
	}
	return done
}

// This processor is little-endian, so fp32 words are their packed bytes.
func loadFast(words []uint32, packed []byte) (done int)  { return copy(bytesOf(words), packed) / 4 }
func storeFast(packed []byte, words []uint32) (done int) { return copy(packed, bytesOf(words)) / 4 }

func bytesOf(words []uint32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), 4*len(words))
}

func (r ruler) coarsestGridFast(words []uint32) (done int, least uint32) {
	done = overlappingVectors(len(words))
	if done == 0 {
		return 0, math.MaxUint32
	}
	return done, lowestSetBit(r, &words[0], done)
}

func (r ruler) spacingsFast(words []uint32) (done int, coarser, finer uint32) {
	done = wholeVectors(len(words))
	if done > 0 {
		coarser, finer = sumSpacings(r, &words[0], done)
	}
	return done, coarser, finer
}

func (r ruler) contractFast(words []uint32) (done int) {
	done = wholeVectors(len(words))
	if done > 0 {
		contractWords(r, &words[0], done)
	}
	return done
}

func (r ruler) expandFast(words []uint32) (done int) {
	done = wholeVectors(len(words))
	if done > 0 {
		expandWords(r, &words[0], done)
	}
	return done
}

func regridFast(words []uint32, slope, intercept int64) (done int) {
	if max(slope, -slope)*maxCode+max(intercept, -intercept) >= 1<<31 {
		return 0 // it would overflow a lane
	}
	done = wholeVectors(len(words))
	if done > 0 {
		regrid(&words[0], done, int32(slope), int32(intercept))
	}
	return done
}

func movedFast(w *words) (done int, sizes, squares int64) {
	done = wholeVectors(len(w.bases))
	if done == 0 {
		return 0, 0, 0
	}
	sum, sumOfSquares := sumSteps(&w.bases[0], &w.values[:done][0], done)
	return done, int64(sum), int64(sumOfSquares)
}

func splitCodesFast(shift uint32, w *words, p *parts) (done int) {
	done = paddedVectors(len(w.bases))
	if done > 0 {
		splitCodes(w, p, done, shift)
	}
	return done
}

func joinCodesFast(shift uint32, w *words, p *parts) (done int) {
	done = paddedVectors(len(w.bases))
	if done > 0 {
		joinCodes(w, p, done, shift)
	}
	return done
}

func leansFast(w *words, p *parts) (done int) {
	done = paddedVectors(len(w.bases))
	if done > 0 {
		pickLeans(&p.contexts[:done][0], &w.bases[:done][0], done)
	}
	return done
}

func widenCodesFast(words []uint32, packed []byte) (done int) {
	done = overlappingVectors(len(words))
	if done > 0 {
		widenBytes(&words[0], &packed[:done][0], done)
	}
	return done
}

func narrowCodesFast(packed []byte, words []uint32) (done int) {
	done = overlappingVectors(len(words))
	if done > 0 {
		narrowBytes(&packed[:done][0], &words[0], done)
	}
	return done
}

func markStillFast(still bitmap, w *words, mask uint32) (done int) {
	done = paddedVectors(len(w.bases))
	if done > 0 {
		markStill(&still[0], &w.bases[:done][0], &w.values[:done][0], done, mask)
		still.truncate(len(w.bases))
	}
	return done
}

func offsetBitsFast(masks []uint32) (done, sum int) {
	done = wholeVectors(len(masks))
	if done > 0 {
		sum = int(countMaskBits(&masks[0], done))
	}
	return done, sum
}

func priceStillFast(w *words, p *parts, mask uint32, prices *stillPrices) (done, sum int) {
	done = wholeVectors(len(w.bases))
	if done > 0 {
		sum = int(priceStill(w, p, done, mask, prices))
	}
	return done, sum
}

// surveyFast works on four bytes at a time, so ones has a bit for each weight in four bytes.
func (f *floats) surveyFast(base, value []byte, ones uint32) (bytes int, differing, exponents uint64) {
	count := wholeVectors(len(value) / 4)
	if count == 0 {
		return 0, 0, 0
	}
	changed, sum := surveyWords(f.gridRuler(exact), &base[0], &value[0], count, ones, ones*(1<<f.exponentBits-1))
	return 4 * count, uint64(changed), uint64(sum)
}

func (l *priceList) sumFast(contexts []uint32, steps []int32) (done int, sum price) {
	done = overlappingVectors(min(len(steps), pricedRun))
	if done > 0 {
		sumPrices(&sum, l, &contexts[:done][0], &steps[0], done)
	}
	return done, sum
}

//go:noescape
func splitWords(r ruler, w *words, p *parts, count int)

//go:noescape
func locateBases(r ruler, w *words, p *parts, count int)

//go:noescape
func joinWords(r ruler, w *words, p *parts, count int)

//go:noescape
func lowestSetBit(r ruler, words *uint32, count int) (least uint32)

//go:noescape
func sumSpacings(r ruler, words *uint32, count int) (coarser, finer uint32)

//go:noescape
func contractWords(r ruler, words *uint32, count int)

//go:noescape
func expandWords(r ruler, words *uint32, count int)

//go:noescape
func widenHalves(words *uint32, packed *byte, count int)

//go:noescape
func narrowHalves(packed *byte, words *uint32, count int)

//go:noescape
func regrid(words *uint32, count int, slope, intercept int32)

//go:noescape
func sumSteps(bases, values *uint32, count int) (sizes, squares uint32)

//go:noescape
func splitCodes(w *words, p *parts, count int, shift uint32)

//go:noescape
func joinCodes(w *words, p *parts, count int, shift uint32)

//go:noescape
func pickLeans(contexts, bases *uint32, count int)

//go:noescape
func widenBytes(words *uint32, packed *byte, count int)

//go:noescape
func narrowBytes(packed *byte, words *uint32, count int)

//go:noescape
func markStill(still *uint64, bases, values *uint32, count int, mask uint32)

//go:noescape
func countMaskBits(masks *uint32, count int) (sum uint32)

//go:noescape
func sumPrices(sum *price, list *priceList, contexts *uint32, steps *int32, count int)

//go:noescape
func priceStill(w *words, p *parts, count int, mask uint32, prices *stillPrices) (sum uint32)

//go:noescape
func surveyWords(r ruler, base, value *byte, count int, ones, fields uint32) (differing, exponents uint32)
