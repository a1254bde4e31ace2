// Package spare keeps large buffers for reuse.
//
// A sync.Pool alone serves them badly. It hides one for each core from all other cores, and two collections empty it.
// A new buffer then costs a page fault for every 4 KiB, which takes longer than filling and encrypting them.
package spare

import "sync"

// keptBytes is the most that a pool holds on to while it is idle.
const keptBytes = 4 << 20

// Pool is a sync.Pool that keeps its first few megabytes for good. The zero value is empty, and it is safe for concurrent use.
type Pool[T any] struct {
	mu    sync.Mutex
	kept  []sized[T]
	bytes int
	rest  sync.Pool
}

type sized[T any] struct {
	item  *T
	bytes int
}

// Get returns an item that was put back, or nil.
func (p *Pool[T]) Get() *T {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.kept) == 0 {
		item, _ := p.rest.Get().(*T)
		return item
	}
	last := len(p.kept) - 1
	taken := p.kept[last]
	p.kept[last] = sized[T]{}
	p.kept = p.kept[:last]
	p.bytes -= taken.bytes
	return taken.item
}

// Put offers an item that takes so many bytes.
func (p *Pool[T]) Put(item *T, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bytes+bytes > keptBytes {
		p.rest.Put(item)
		return
	}
	p.kept = append(p.kept, sized[T]{item, bytes})
	p.bytes += bytes
}
