package admission

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"
)

const (
	// leastLarge is the size from which buffers come from a stock.
	leastLarge = 256 << 10
	// A stock keeps one idle buffer of up to mostKept for good.
	mostKept = 4 << 20
	// stockFactor times a room's size may exist in large buffers.
	stockFactor = 2
)

// stock bounds the large buffers that exist, whether they are lent, idle, held by a broken connection or garbage.
//
// A room counts only those that are lent. A sync.Pool would keep an idle one of each size for each core,
// and those of evicted clients would pile up until the next collection.
type stock struct {
	mu sync.Mutex
	// all has every buffer that may not have been collected yet.
	all []weak.Pointer[Buffer]
	// stuckAt is when a collection last failed to make room.
	stuckAt time.Time
	// kept is the buffer that came back last. The other idle ones last until the next collection.
	kept    atomic.Pointer[Buffer]
	returns atomic.Uint64
}

// take returns an idle buffer of a size class or the next, or a new one. It returns nil if more than limit bytes would then exist.
func (s *stock) take(class, size int, limit int64) *Buffer {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.newestIdle(class); b != nil {
		b.idleRank.Store(0)
		s.kept.CompareAndSwap(b, nil) // or it could not be collected if its borrower dropped it
		return b
	}
	if s.existing()+int64(size) > limit {
		if time.Since(s.stuckAt) < collectEvery {
			return nil
		}
		runtime.GC() // only calls that need a large buffer wait for it
		if s.existing()+int64(size) > limit {
			s.stuckAt = time.Now()
			return nil
		}
	}
	b := newBuffer(class, size)
	s.all = append(s.all, weak.Make(b))
	return b
}

// newestIdle returns the fitting buffer that is likeliest to be in a cache still, or nil.
func (s *stock) newestIdle(class int) (newest *Buffer) {
	var highest uint64
	for _, known := range s.all {
		if b := known.Value(); b != nil && (b.class == class || b.class == class+1) && b.idleRank.Load() > highest {
			newest, highest = b, b.idleRank.Load()
		}
	}
	return newest
}

// existing forgets the buffers that have been collected, and returns the bytes of the rest.
func (s *stock) existing() (bytes int64) {
	s.all = slices.DeleteFunc(s.all, func(known weak.Pointer[Buffer]) bool {
		b := known.Value()
		if b != nil {
			bytes += int64(len(b.bytes))
		}
		return b == nil
	})
	return bytes
}

func (s *stock) put(b *Buffer) {
	if len(b.bytes) <= mostKept {
		s.kept.Store(b)
	}
	b.idleRank.Store(s.returns.Add(1))
}
