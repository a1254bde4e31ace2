package tally

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Sampler picks lookups off a host's hot path, at a cost that does not grow
// with their rate: each time its buffer fills, it halves the share that it takes.
// It is safe for concurrent use.
type Sampler struct {
	// Each sample stands for stride lookups. It is a power of two, and changes only under the lock.
	stride atomic.Uint64

	mu      sync.Mutex
	random  *rand.Rand
	samples []name
	limit   int
}

// NewSampler returns a sampler that holds nothing.
func NewSampler(seed uint64) *Sampler {
	s := &Sampler{random: rand.New(rand.NewPCG(seed, 1)), limit: MaxReport}
	s.stride.Store(1)
	return s
}

// Observe is told of every row looked up, with a number whose low bits are
// evenly spread. One that is passed over costs no lock.
func (s *Sampler) Observe(table row.Table, key row.Key, draw uint64) {
	if draw&(s.stride.Load()-1) == 0 {
		s.take(name{table, key}, draw)
	}
}

func (s *Sampler) take(sample name, draw uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if draw&(s.stride.Load()-1) == 0 {
		s.samples = append(s.samples, sample)
	}
	for len(s.samples) > s.limit {
		s.samples = slices.DeleteFunc(s.samples, func(name) bool { return s.random.IntN(2) == 0 })
		s.stride.Store(2 * s.stride.Load())
	}
}

// Report empties the sampler into messages, as [Tally.Report] does, and sets
// how many samples it may hold until the next.
func (s *Sampler) Report(limit int, prefixBits func(row.Table) int) []*wire.Reads {
	s.mu.Lock()
	samples, stride := s.samples, s.stride.Load()
	s.samples, s.limit = nil, limit
	if len(samples) < limit/2 {
		s.stride.Store(max(1, stride/2))
	}
	s.mu.Unlock()

	slices.SortFunc(samples, name.compare)
	packed := packer{prefixBits: prefixBits}
	for first, next := 0, 0; first < len(samples); first = next {
		for next < len(samples) && samples[next] == samples[first] {
			next++
		}
		packed.add(samples[first], float32(next-first)*float32(stride))
	}
	return packed.reports
}
