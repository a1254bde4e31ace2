//go:build !amd64 || purego

package delta

import "math"

// Without assembly, plain Go does all of the work.

func (r ruler) splitFast(*words, *parts) int    { return 0 }
func (r ruler) contextsFast(*words, *parts) int { return 0 }
func (r ruler) joinFast(*words, *parts) int     { return 0 }
func widenFast([]uint32, []byte) int            { return 0 }
func loadFast([]uint32, []byte) int             { return 0 }
func storeFast([]byte, []uint32) int            { return 0 }
func narrowFast([]byte, []uint32) int           { return 0 }

func (r ruler) coarsestGridFast([]uint32) (int, uint32)     { return 0, math.MaxUint32 }
func (r ruler) spacingsFast([]uint32) (int, uint32, uint32) { return 0, 0, 0 }
func (r ruler) contractFast([]uint32) int                   { return 0 }
func (r ruler) expandFast([]uint32) int                     { return 0 }

func regridFast([]uint32, int64, int64) int             { return 0 }
func movedFast(*words) (done int, sizes, squares int64) { return 0, 0, 0 }
func splitCodesFast(uint32, *words, *parts) int         { return 0 }
func joinCodesFast(uint32, *words, *parts) int          { return 0 }
func leansFast(*words, *parts) int                      { return 0 }
func widenCodesFast([]uint32, []byte) int               { return 0 }
func narrowCodesFast([]byte, []uint32) int              { return 0 }

func (r ruler) markMidpointsFast(bitmap, []uint32) int { return 0 }
func separateFast(_, _ []uint32, _ bitmap) bool        { return false }
func interleaveFast(_, _, _ []uint32, _ bitmap) bool   { return false }

func markStillFast(bitmap, *words, uint32) int              { return 0 }
func offsetBitsFast([]uint32) (done, sum int)               { return 0, 0 }
func (l *priceList) sumFast([]uint32, []int32) (int, price) { return 0, price{} }

func (e *Encoder) loadMultiples(_ *floats, _, _ []byte) (sizes, squares float64, ok bool) {
	return 0, 0, false
}
func (d *Decoder) popMultiples(_ *floats, _, _ []byte) bool { return false }

func priceStillFast(*words, *parts, uint32, *stillPrices) (done, sum int) { return 0, 0 }

func (f *floats) surveyFast(_, _ []byte, _ uint32) (bytes int, differing, exponents uint64) {
	return 0, 0, 0
}
