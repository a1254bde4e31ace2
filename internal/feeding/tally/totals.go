package tally

import (
	"maps"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Total counts events, and sums some quantity over them: lookups and their staleness, for example.
type Total struct {
	Count, Sum float64
	// Last is when the latest event happened, if anybody needs to know.
	Last time.Duration
}

// Plus returns the total of both.
func (t Total) Plus(other Total) Total {
	return Total{Count: t.Count + other.Count, Sum: t.Sum + other.Sum, Last: max(t.Last, other.Last)}
}

// Subject is what a Total is about. Site is "" unless the events concern another site.
type Subject struct {
	Site  string
	Table row.Table
}

// Totals keeps a running Total for each subject. Its zero value is empty, and it is safe for concurrent use.
type Totals struct {
	mu     sync.Mutex
	bySite map[string]tableTotals
}

type tableTotals map[row.Table]*Total

// Add counts more events of one subject.
func (t *Totals) Add(subject Subject, more Total) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ofSite(subject.Site).add(subject.Table, more)
}

// AddAll is Add for several tables with no site, and takes the lock only once.
func (t *Totals) AddAll(tables []row.Table, more []Total) {
	t.mu.Lock()
	defer t.mu.Unlock()
	totals := t.ofSite("")
	for i, table := range tables {
		totals.add(table, more[i])
	}
}

func (t *Totals) ofSite(site string) tableTotals {
	if totals := t.bySite[site]; totals != nil {
		return totals
	}
	if t.bySite == nil {
		t.bySite = map[string]tableTotals{}
	}
	t.bySite[site] = tableTotals{}
	return t.bySite[site]
}

func (t tableTotals) add(table row.Table, more Total) {
	total := t[table]
	if total == nil {
		total = &Total{}
		t[table] = total
	}
	*total = total.Plus(more)
}

// Snapshot returns a copy of the totals.
func (t *Totals) Snapshot() map[Subject]Total {
	t.mu.Lock()
	defer t.mu.Unlock()
	snapshot := map[Subject]Total{}
	for site, totals := range t.bySite {
		for table, total := range totals {
			snapshot[Subject{site, table}] = *total
		}
	}
	return snapshot
}

// Retain forgets the tables for which keep is false.
func (t *Totals) Retain(keep func(row.Table) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, totals := range t.bySite {
		maps.DeleteFunc(totals, func(table row.Table, _ *Total) bool { return !keep(table) })
	}
}
