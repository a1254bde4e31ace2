package ledger

// Every group logs the catalog that opens a table before the load's first row, and the one with its receipt after the last.
// So each can tell by its own versions when a table was whole.

import (
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
)

// mostTransitions are remembered of each table. At earlier times it counts as having had no receipt.
const mostTransitions = 16

// transition says which state a table has had after some version.
type transition struct {
	After row.Version
	State catalog.TableState `json:",omitzero"`
}

// tableStates has each table's transitions in order. The map and its slices are only ever replaced.
type tableStates map[row.Table][]transition

// afterCatalog takes in a catalog that the group has logged after some version.
func (s tableStates) afterCatalog(logged *catalog.Catalog, version row.Version) (next tableStates) {
	for table := range logged.Receipts.Tables {
		past, state := s[table], logged.TableState(table)
		if len(past) == 0 && state != catalog.Plain || len(past) > 0 && past[len(past)-1].State != state {
			past = slices.Concat(past[max(0, len(past)+1-mostTransitions):], []transition{{version, state}})
		}
		if len(past) > 0 {
			if next == nil {
				next = tableStates{}
			}
			next[table] = past
		}
	}
	return next
}

// TableStateAt says whether a table was whole at a restore point. It may be called at any time.
func (l *Ledger) TableStateAt(table row.Table, at time.Time) catalog.TableState {
	for _, past := range slices.Backward(l.currentChanges().TableStates[table]) {
		if at.After(past.After.Time()) {
			return past.State
		}
	}
	return catalog.Plain
}

// followReceipts must precede the recording of a catalog.
func (l *Ledger) followReceipts(proposed *catalog.Catalog) {
	next := l.Catalog().Merge(proposed)
	if next == l.Catalog() {
		return
	}
	c := l.changes.afterOlderCatalog(next, l.version)
	c.TableStates = c.TableStates.afterCatalog(next, l.version)
	c.Confirmed = l.confirmedOf(next)
	if len(c.Trainers) > 0 {
		c.Trainers = maps.Clone(c.Trainers)
		maps.DeleteFunc(c.Trainers, func(table row.Table, _ trainers) bool {
			return next.ReceiptOf(table) == catalog.Receipt{} && l.Catalog().ReceiptOf(table) != catalog.Receipt{} // it was dropped
		})
	}
	l.setChanges(c)
}
