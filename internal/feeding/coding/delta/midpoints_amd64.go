//go:build !purego

package delta

import "unsafe"

// Every row that is written for the first time since it was loaded exact has midpoints, in places that no branch can predict.

func (r ruler) markMidpointsFast(marked bitmap, bases []uint32) (done int) {
	done = paddedVectors(len(bases))
	if done > 0 {
		markMidpoints(r, &marked[0], &bases[:done][0], done)
		marked.truncate(len(bases))
	}
	return done
}

// separateFast and interleaveFast do all of their work or none. All their slices must have the padding that resize leaves.
func separateFast(taken, row []uint32, marked bitmap) (done bool) {
	count := paddedVectors(len(row))
	if count > 0 {
		separateWords(padded(taken), padded(row), &marked[0], count)
	}
	return count > 0
}

func interleaveFast(whole, taken, others []uint32, marked bitmap) (done bool) {
	count := paddedVectors(len(whole))
	if count > 0 {
		interleaveWords(padded(whole), padded(taken), padded(others), &marked[0], count)
	}
	return count > 0
}

func padded(words []uint32) *uint32 { return unsafe.SliceData(words[:len(words)+padding]) }

// For each eight bits of a bitmap, markedLanes lists those that are set. laneRanks gives
// each bit its place among those that equal it, plus 128 if it is set.
//
//lint:ignore U1000 The assembly uses them.
var markedLanes, laneRanks = func() (lanes, ranks [256][8]uint8) {
	for marks := range 256 {
		var set, unset uint8
		for lane := range uint8(8) {
			if marks>>lane&1 == 1 {
				lanes[marks][set] = lane
				ranks[marks][lane] = 128 + set
				set++
			} else {
				ranks[marks][lane] = unset
				unset++
			}
		}
	}
	return lanes, ranks
}()

//go:noescape
func markMidpoints(r ruler, marked *uint64, bases *uint32, count int)

//go:noescape
func separateWords(taken, row *uint32, marked *uint64, count int)

//go:noescape
func interleaveWords(whole, taken, others *uint32, marked *uint64, count int)
