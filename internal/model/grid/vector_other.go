//go:build !amd64 || purego

package grid

import "math"

// Without vector instructions, plain Go does all of the work.

func roundVector(_, _ []float32, _, _ float64) (done int) { return 0 }
func lowestBitVector([]float32) (done, lowest int)        { return 0, math.MaxInt32 }
