//go:build !purego

package weight

import "github.com/klauspost/cpuid/v2"

// Each function here handles as many whole groups of eight weights as it can,
// and says how far it got. Plain Go does the rest.

var vectors = cpuid.CPU.Supports(cpuid.AVX2, cpuid.F16C)

func packFP16Vector(packed []byte, weights []float32) (done int) {
	if done = len(weights) &^ 7; done == 0 || !vectors {
		return 0
	}
	narrow(&packed[:2*done][0], &weights[0], done)
	return done
}

func unpackFP16Vector(weights []float32, packed []byte) (done int) {
	if done = len(weights) &^ 7; done == 0 || !vectors {
		return 0
	}
	widen(&weights[0], &packed[:2*done][0], done)
	return done
}

func distanceFP32Vector(a, b []byte) (sum float32, bytes int) {
	if bytes = len(a) &^ 31; bytes == 0 || !vectors {
		return 0, 0
	}
	return squaresFP32(&a[0], &b[0], bytes), bytes
}

func distanceFP16Vector(a, b []byte) (sum float32, bytes int) {
	if bytes = len(a) &^ 15; bytes == 0 || !vectors {
		return 0, 0
	}
	return squaresFP16(&a[0], &b[0], bytes), bytes
}

func distanceBF16Vector(a, b []byte) (sum float32, bytes int) {
	if bytes = len(a) &^ 15; bytes == 0 || !vectors {
		return 0, 0
	}
	return squaresBF16(&a[0], &b[0], bytes), bytes
}

//go:noescape
func narrow(packed *byte, weights *float32, count int)

//go:noescape
func widen(weights *float32, packed *byte, count int)

//go:noescape
func squaresFP32(a, b *byte, bytes int) float32

//go:noescape
func squaresFP16(a, b *byte, bytes int) float32

//go:noescape
func squaresBF16(a, b *byte, bytes int) float32
