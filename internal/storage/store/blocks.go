package store

import (
	"math/bits"
	"sync"
)

// A kernel allows a process about 65,000 mappings, and a node may have millions of slabs: two for each table in
// each partition. So slabs take blocks of a few large mappings. A block is never unmapped, and keeps the same
// advice as its neighbours, since a hole or a difference would cut its mapping in two.
//
// Only a block of over hugeFromStart is a mapping by itself. Its slab holds as many bytes already, so there are few.

// leastRegion is the size of the first mappings. Later ones are an eighth of all before them, so 100 TB take about 110.
const leastRegion = 64 << 20

// blocks is shared by all of a process's slabs.
var blocks blockPool

// blockPool hands out address space. Pages cost nothing until they are written.
type blockPool struct {
	mu sync.Mutex
	// spare is what is left of the last region, and mapped the size of all regions.
	spare  []byte
	mapped int
	// free[n] has blocks of 1<<n bytes, which are all zeros.
	free [bits.UintSize][][]byte
}

// take returns at least so many zeros. size must be hugePage or more.
func (p *blockPool) take(size int) []byte {
	if size > hugeFromStart {
		block := mapZeros(size)
		allowHuge(block)
		return block
	}
	class := bits.Len(uint(size - 1))
	size = 1 << class

	p.mu.Lock()
	defer p.mu.Unlock()
	if free := p.free[class]; len(free) > 0 {
		p.free[class] = free[:len(free)-1]
		return free[len(free)-1]
	}
	if size > len(p.spare) {
		region := mapZeros(max(size, leastRegion, p.mapped/8/hugePage*hugePage) + hugePage)
		p.spare = region[toHugePage(region):]
		p.mapped += len(region)
	}
	block := p.spare[:size:size]
	p.spare = p.spare[size:]
	return block
}

// give takes back a block, and frees its memory.
func (p *blockPool) give(block []byte) {
	if len(block) > hugeFromStart {
		unmap(block)
		return
	}
	zeroFrom(block, 0)
	class := bits.Len(uint(len(block) - 1))

	p.mu.Lock()
	defer p.mu.Unlock()
	p.free[class] = append(p.free[class], block)
}
