package serving

import (
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Shard is all that lookups and scans see of a node: some partitions' copies, and the checks that say whether those may answer.
// Any number of goroutines may use it.
type Shard struct {
	node   *Node
	region string
	holds  []partition.ID
	// isHeld is indexed by partition.
	isHeld []bool
	// arrived has an *arrival for each release of which the shard has had every row, by name.
	arrived sync.Map
}

// Shard returns a view of partitions that the node must hold for as long as the view is used.
func (n *Node) Shard(shard partition.Shard) *Shard {
	options := n.Options()
	s := &Shard{node: n, region: options.Self.Site, holds: shard.Partitions(options.Partitions), isHeld: make([]bool, options.Partitions)}
	for _, p := range s.holds {
		s.isHeld[p] = true
	}
	return s
}

// Region is where the node runs.
func (s *Shard) Region() string { return s.region }

// Partitions lists the shard's partitions in order. The caller must not change the list.
func (s *Shard) Partitions() []partition.ID { return s.holds }

// Locate returns a key's partition, and whether the shard has that.
func (s *Shard) Locate(key row.Key) (p partition.ID, held bool) {
	p = partition.Of(key, len(s.isHeld))
	return p, s.isHeld[p]
}

// Catalog returns the newest that the node knows of.
func (s *Shard) Catalog() *catalog.Catalog { return s.node.Catalog() }

// Freezes compares the node's clock with others.
func (s *Shard) Freezes() *freeze.Detector { return s.node.Freezes() }

// NewReader returns what one lookup at a time needs to read rows and to count them.
func (s *Shard) NewReader() (*Reader, *tally.Totals) {
	return s.node.NewReader(), s.node.Traffic().LookupCounter()
}

// ModelOf returns the model whose copies have a recorded table. Any other model's would answer "not found".
func (s *Shard) ModelOf(table string) partition.Model { return s.Catalog().ModelOfTable(table) }

// Copy fails with a *NotReady for a model of which the node has only just heard.
func (s *Shard) Copy(model partition.Model, p partition.ID) (*Copy, error) {
	c := s.node.Copy(model.Copy(p))
	if c == nil {
		return nil, &NotReady{Copy: model.Copy(p), Reason: Restoring, Age: replica.UnknownAge}
	}
	return c, nil
}

// ReadyPartitions lists those in which a model's copy may answer.
func (s *Shard) ReadyPartitions(now time.Duration, model partition.Model) (ready []partition.ID) {
	for _, p := range s.holds {
		if c, err := s.Copy(model, p); err == nil && c.Ready(now) == nil {
			ready = append(ready, p)
		}
	}
	return ready
}

// SortByJump returns those of some partitions that are ready even if a jump is lost time, and those that are ready only if it is not.
func (s *Shard) SortByJump(now time.Duration, model partition.Model, partitions []partition.ID, jump time.Duration) (fresh, doubtful []partition.ID) {
	jump -= s.Freezes().ForReadiness() // Ready adds that much itself
	for _, p := range partitions {
		c, err := s.Copy(model, p)
		if err != nil {
			continue
		}
		if c.Ready(now+jump) == nil {
			fresh = append(fresh, p)
		} else if c.Ready(now) == nil {
			doubtful = append(doubtful, p)
		}
	}
	return fresh, doubtful
}

// HasProofUpTo reports whether any of some partitions rests on a mark that was made no later than some time.
func (s *Shard) HasProofUpTo(until time.Duration, model partition.Model, partitions []partition.ID) bool {
	return slices.ContainsFunc(partitions, func(p partition.ID) bool {
		c, err := s.Copy(model, p)
		if err != nil {
			return true
		}
		c.RLock()
		defer c.RUnlock()
		return c.AsOf() <= until
	})
}
