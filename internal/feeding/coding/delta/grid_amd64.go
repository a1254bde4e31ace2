//go:build !purego

package delta

import "math"

// These are to the loops of grid.go what fast_amd64.go is to those of floats.go.

func (r ruler) coarsestGridFast(words []uint32) (done int, least uint32) {
	done = fastCount(words)
	if done == 0 {
		return 0, math.MaxUint32
	}
	return done, lowestSetBit(r, &words[0], done)
}

func (r ruler) spacingsFast(words []uint32) (done int, coarser, finer uint32) {
	done = fastCount(words)
	if done > 0 {
		coarser, finer = sumSpacings(r, &words[0], done)
	}
	return done, coarser, finer
}

func (r ruler) contractFast(words []uint32) (done int) {
	done = fastCount(words)
	if done > 0 {
		contractWords(r, &words[0], done)
	}
	return done
}

func (r ruler) expandFast(words []uint32) (done int) {
	done = fastCount(words)
	if done > 0 {
		expandWords(r, &words[0], done)
	}
	return done
}

//go:noescape
func lowestSetBit(r ruler, words *uint32, count int) (least uint32)

//go:noescape
func sumSpacings(r ruler, words *uint32, count int) (coarser, finer uint32)

//go:noescape
func contractWords(r ruler, words *uint32, count int)

//go:noescape
func expandWords(r ruler, words *uint32, count int)
