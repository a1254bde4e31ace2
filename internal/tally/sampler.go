package tally

import (
	"math/rand/v2"
	"sync"

	"github.com/larkfeed/freshet/internal/row"
)

// Sampler picks lookups off a host's hot path, at a cost that does not grow
// with their rate: each time its buffer fills, it halves the share that it takes.
// It is safe for concurrent use.
type Sampler struct {
	mu      sync.Mutex
	random  *rand.Rand
	samples []name
	limit   int
	// Each sample stands for stride lookups.
	stride int
}

// NewSampler returns a sampler that holds nothing.
func NewSampler(seed uint64) *Sampler {
	return &Sampler{random: rand.New(rand.NewPCG(seed, 1)), limit: maxReport, stride: 1}
}

// Observe is told of every lookup.
func (s *Sampler) Observe(table row.Table, keys []row.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := s.random.IntN(s.stride); i < len(keys); i += s.stride {
		s.samples = append(s.samples, name{table, keys[i]})
	}
	for len(s.samples) > s.limit {
		s.halve()
	}
}

func (s *Sampler) halve() {
	kept := s.samples[:0]
	for _, sample := range s.samples {
		if s.random.IntN(2) == 0 {
			kept = append(kept, sample)
		}
	}
	s.samples, s.stride = kept, 2*s.stride
}

// Drain moves the samples into a tally, and takes on its limit.
func (s *Sampler) Drain(into *Tally) {
	s.mu.Lock()
	samples, stride := s.samples, s.stride
	s.samples, s.stride, s.limit = nil, max(1, stride/2), 2*into.limit
	s.mu.Unlock()
	for _, sample := range samples {
		into.Add(sample.table, sample.key, float32(stride))
	}
}
