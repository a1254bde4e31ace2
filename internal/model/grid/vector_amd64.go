//go:build !purego

package grid

import (
	"math"

	"github.com/klauspost/cpuid/v2"
)

// Each function here handles as many whole groups of eight weights as it can,
// and says how far it got. Plain Go does the rest.

var vectors = cpuid.CPU.Supports(cpuid.AVX2)

func roundVector(rounded, weights []float32, shift, limit float64) (done int) {
	done = len(weights) &^ 7
	if done == 0 || !vectors {
		return 0
	}
	roundEights(&rounded[:done][0], &weights[0], done, shift, limit)
	return done
}

func lowestBitVector(weights []float32) (done, lowest int) {
	done = len(weights) &^ 7
	if done == 0 || !vectors {
		return 0, math.MaxInt32
	}
	return done, int(lowestBitOfEights(&weights[0], done))
}

//go:noescape
func roundEights(rounded, weights *float32, count int, shift, limit float64)

//go:noescape
func lowestBitOfEights(weights *float32, count int) (lowest int32)
