//go:build !purego

package delta

import (
	"unsafe"

	"github.com/klauspost/cpuid/v2"
)

// Each function here does the start of the loop that calls it, eight weights
// at a time, and says how far it got.

// fast says whether to use assembly.
var fast = cpuid.CPU.Supports(cpuid.AVX2)

func fastCount(words []uint32) int {
	if !fast {
		return 0
	}
	return len(words) &^ 7
}

func (r ruler) splitFast(w *words, p *parts) (done int) {
	done = fastCount(w.bases)
	if done > 0 {
		splitWords(r, w, p, done)
	}
	return done
}

func (r ruler) contextsFast(w *words, p *parts) (done int) {
	done = fastCount(w.bases)
	if done > 0 {
		locateBases(r, w, p, done)
	}
	return done
}

func (r ruler) joinFast(w *words, p *parts) (done int) {
	done = fastCount(w.bases)
	if done > 0 {
		joinWords(r, w, p, done)
	}
	return done
}

func widenFast(words []uint32, packed []byte) (done int) {
	done = fastCount(words)
	if done > 0 {
		widenHalves(&words[0], &packed[:2*done][0], done)
	}
	return done
}

func narrowFast(packed []byte, words []uint32) (done int) {
	done = fastCount(words)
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

//go:noescape
func splitWords(r ruler, w *words, p *parts, count int)

//go:noescape
func locateBases(r ruler, w *words, p *parts, count int)

//go:noescape
func joinWords(r ruler, w *words, p *parts, count int)

//go:noescape
func widenHalves(words *uint32, packed *byte, count int)

//go:noescape
func narrowHalves(packed *byte, words *uint32, count int)
