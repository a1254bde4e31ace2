package serving

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// reportsPerTarget is how often a copy's samples are taken, for each staleness target.
	reportsPerTarget = 120
	// leastSamples is what a copy may keep, however small its partition.
	leastSamples = 512
)

// sampling keeps a sample of a copy's lookups, from which the sender into the region learns which rows matter.
type sampling struct {
	// sampler has its own lock.
	sampler *tally.Sampler
	// Only TakeSamples uses nextReport.
	nextReport time.Duration
}

// TakeSamples returns the lookups that were sampled since it last did, or nil if it is too soon.
// Call it after a tick and without the lock, since sorting them takes as long as many lookups.
func (c *Copy) TakeSamples(now time.Duration) []*wire.Reads {
	if now < c.nextReport {
		return nil
	}
	interval := max(c.Options.Target/reportsPerTarget, 1)
	offset := interval * time.Duration(c.ID.Partition) / time.Duration(c.Options.Partitions) // so that partitions take turns
	c.nextReport = (now - offset).Truncate(interval) + offset + interval
	c.RLock()
	limit := max(c.ReportLimit()/2, leastSamples)
	c.RUnlock()
	return c.sampler.Report(limit, func(id row.Table) int {
		c.RLock()
		defer c.RUnlock()
		return c.PrefixBits(id)
	})
}
