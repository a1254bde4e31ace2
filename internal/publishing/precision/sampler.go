package precision

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// A period keeps from half of mostSamples to all of them for each table, or fewer if they would take over sampleBytes.
	mostSamples, fewestSamples = 512, 16
	sampleBytes                = 1 << 20
)

// Sample is one write.
type Sample struct {
	Key row.Key
	// Old is the value that the write replaced, or nil if it created the row.
	Old, New []byte
	feed.Usage
}

// Tally is what one table was sent in a period.
type Tally struct {
	// Writes and Deletes count all rows, and Bytes the values of the writes.
	Writes, Deletes, Bytes int
	// Samples are drawn evenly from the writes in the groups that the node leads, since only a leader hears of reads.
	// Writes are sampled and not rows, because a few hot rows can take most of the writes.
	Samples []Sample
}

// Period is what a node saw between two calls of [Sampler.Take].
type Period struct {
	Tables map[row.Table]Tally
	// Groups is how many groups the tallies cover. It is zero if that changed during the period.
	Groups int
}

// Sampler watches the publishes that a node applies. It is safe for concurrent use.
type Sampler struct {
	mu      sync.Mutex
	random  *rand.Rand
	enabled bool
	tables  map[row.Table]*sampledTable
	// groups are those whose publishes are being applied as they come, and not replayed.
	groups map[int]bool
	// disturbed says that groups or enabled changed in this period.
	disturbed bool
}

type sampledTable struct {
	Tally
	// chance is that of a write to be sampled. It halves whenever there are too many samples.
	chance float64
}

// NewSampler returns a sampler that is switched off.
func NewSampler(seed uint64) *Sampler {
	return &Sampler{random: rand.New(rand.NewPCG(seed, 0)), tables: map[row.Table]*sampledTable{}, groups: map[int]bool{}}
}

// SetEnabled switches the sampler on or off.
func (s *Sampler) SetEnabled(enabled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.disturbed = s.disturbed || enabled != s.enabled
	s.enabled = enabled
}

// SetCurrent says whether the node applies a group's publishes as they come. Only those are counted.
func (s *Sampler) SetCurrent(group int, current bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.disturbed = s.disturbed || current != s.groups[group]
	if current {
		s.groups[group] = true
	} else {
		delete(s.groups, group)
	}
}

// IsCurrent returns what SetCurrent last said of a group.
func (s *Sampler) IsCurrent(group int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.groups[group]
}

// Publish is the size of one publish in one group.
type Publish struct {
	Group                  int
	Table                  row.Table
	Writes, Deletes, Bytes int
	// Leading says that this node leads the group.
	Leading bool
}

// Count takes in a publish, and returns which of its writes the caller should Add.
func (s *Sampler) Count(p Publish) (picked []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.enabled || !s.groups[p.Group] || p.Writes+p.Deletes == 0 {
		return nil
	}
	table := s.table(p.Table)
	table.Writes += p.Writes
	table.Deletes += p.Deletes
	table.Bytes += p.Bytes
	if !p.Leading || p.Table.Dense() {
		return nil
	}
	for float64(len(table.Samples))+table.chance*float64(p.Writes) > float64(sampleLimit(p.Table)) {
		table.chance /= 2
		table.Samples = slices.DeleteFunc(table.Samples, func(Sample) bool { return s.random.IntN(2) == 0 })
	}
	for next := s.passOver(table.chance); next < p.Writes; next += 1 + s.passOver(table.chance) {
		picked = append(picked, next)
	}
	return picked
}

func sampleLimit(table row.Table) int {
	return max(min(mostSamples, sampleBytes/(2*table.Width())), fewestSamples)
}

// passOver draws how many writes come before the next sample, so that those cost nothing.
func (s *Sampler) passOver(chance float64) int {
	return int(s.random.ExpFloat64() / -math.Log1p(-chance))
}

// Add keeps a write that Count picked. The sampler takes over its values.
func (s *Sampler) Add(table row.Table, sample Sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sampled := s.table(table)
	sampled.Samples = append(sampled.Samples, sample)
}

func (s *Sampler) table(id row.Table) *sampledTable {
	if s.tables[id] == nil {
		s.tables[id] = &sampledTable{chance: 1}
	}
	return s.tables[id]
}

// Take ends a period, and begins the next.
func (s *Sampler) Take() Period {
	s.mu.Lock()
	defer s.mu.Unlock()
	period := Period{Tables: map[row.Table]Tally{}}
	if s.enabled && !s.disturbed {
		period.Groups = len(s.groups)
	}
	for id, table := range s.tables {
		if table.Writes+table.Deletes == 0 {
			delete(s.tables, id)
			continue
		}
		period.Tables[id] = table.Tally
		*table = sampledTable{chance: min(1, 4*table.chance)}
	}
	s.disturbed = false
	return period
}
