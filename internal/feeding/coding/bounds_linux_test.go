package coding

import (
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// fenced is memory between two pages that may not be touched.
type fenced []byte

func newFenced(t *testing.T, pages int) fenced {
	page := os.Getpagesize()
	all, err := unix.Mmap(-1, 0, (pages+2)*page, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { unix.Munmap(all) })
	inner := all[page : len(all)-page]
	if err := unix.Mprotect(inner, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	return inner
}

// place copies data against one of the fences.
func (f fenced) place(data []byte, atEnd bool) []byte {
	start := 0
	if atEnd {
		start = len(f) - len(data)
	}
	return append(f[start:start:start+len(data)], data...)
}

// Go checks no bounds in assembly, so here a read beyond the block or a base is a segmentation fault.
func TestADamagedBlockIsNotReadBeyondItsEnds(t *testing.T) {
	random, decoder := rand.New(rand.NewPCG(1, 2)), new(Decoder)
	forBlock, forBase := newFenced(t, 8), newFenced(t, 1)
	for _, s := range fuzzSamples() {
		whole := (&Encoder{Compress: true}).Append(nil, s.table, s.changes)
		for try := range 100 {
			block := forBlock.place(whole[random.IntN(2)*random.IntN(len(whole)):], try%2 == 0)
			for range random.IntN(4) {
				fromEnd := random.IntN(len(block)) >> random.IntN(6) // the header is at the end
				block[len(block)-1-fromEnd] ^= 1 << random.IntN(8)
			}
			decodeAnything(t, decoder, block, s.table, forBase.place(s.changes[2].Base, try%2 == 0))
		}
	}
}
