package intake

import (
	"math/bits"
	"sync"
)

// A row passes through three buffers of the intake: its message, its entry and the merged entry. Raft copies what it is given,
// so all three are used again. Each is under a checksum before the one before it is let go, so a buffer that was let go too early is found like a flipped bit.

// Buffers of up to 1<<largestClass bytes are kept, in one pool for each power of two.
const largestClass = 21

var buffers [largestClass + 1]sync.Pool

// buffer is memory that may hold anything. A nil one is none.
type buffer struct{ bytes []byte }

func newBuffer(size int) *buffer {
	class := bits.Len(uint(max(size, 1) - 1))
	if class > largestClass {
		return &buffer{make([]byte, size)}
	}
	b, _ := buffers[class].Get().(*buffer)
	if b == nil {
		b = &buffer{make([]byte, 1<<class)}
	}
	b.bytes = b.bytes[:size]
	return b
}

// free must be called at most once.
func (b *buffer) free() {
	if b != nil && cap(b.bytes) <= 1<<largestClass {
		buffers[bits.Len(uint(cap(b.bytes)-1))].Put(b)
	}
}
