package origin

// Nothing tells a killed load from a slow one. But hosts refuse a table until its first load ends, so one that adds no rows needs an operator.

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
)

// stalledAfter is how long a first load may add no row before status tells of it.
const stalledAfter = 30 * time.Second

// loadProgress has the last change in the rows of each load, by the revision at which it began. The zero value has seen none.
type loadProgress struct {
	mu   sync.Mutex
	last map[uint64]rowsSince
}

type rowsSince struct {
	rows  int
	since time.Duration
}

// stalled takes the number of rows that each load's tables have now, and returns the loads for which that has long been the same.
func (p *loadProgress) stalled(now time.Duration, rows map[uint64]int) map[uint64]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	next, stalled := map[uint64]rowsSince{}, map[uint64]bool{}
	for began, count := range rows {
		last, seen := p.last[began]
		if !seen || last.rows != count {
			last = rowsSince{count, now}
		}
		next[began], stalled[began] = last, now-last.since >= stalledAfter
	}
	p.last = next
	return stalled
}

// receiptTrouble tells of live tables that hosts will refuse until an operator acts. A load that is adding rows is no trouble.
func (o *origin) receiptTrouble() error {
	known := o.replica.Catalog()
	if _, leads := (*o.terms.Load())[0]; !leads || known == nil {
		return nil
	}
	rows := map[uint64]int{}
	for _, load := range known.Receipts.Loads {
		isRefused := func(table row.Table) bool { return !known.ReceiptOf(table).Served }
		if load.MayBeRunning() && slices.ContainsFunc(load.Tables, isRefused) {
			rows[load.Began] += o.countRows(load.Tables)
		}
	}
	stalled := o.releases.firstLoads.stalled(clock.Now(), rows)
	if len(known.Receipts.Loads) == 0 {
		return nil
	}
	isRunning := func(load catalog.Load) bool { return load.MayBeRunning() && !stalled[load.Began] }
	for _, name := range known.Names() {
		if _, served := known.Serving(name); served || !known.IsLive(catalog.ReleaseOf(name)) {
			continue
		}
		if loads := known.LoadsOf(known.Tables[name]); len(loads) > 0 && !slices.ContainsFunc(loads, isRunning) {
			return fmt.Errorf("hosts refuse table %s, since %s", name, loads[0].Reason(catalog.ReleaseOf(name)))
		}
	}
	return nil
}

// countRows goes by this node's partitions.
func (o *origin) countRows(tables []row.Table) (rows int) {
	for c := range o.replica.Copies {
		c.RLock()
		for _, id := range tables {
			if table := c.Partition.Rows.Existing(id); table != nil {
				rows += table.Len()
			}
		}
		c.RUnlock()
	}
	return rows
}
