package ledger

// Stored logs and images from before there were receipts have another record of imports. The upgrade needs two facts of it.

import (
	"encoding/json"
	"slices"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// olderFilling has the tables into which no import has finished since one began to give them their first rows.
type olderFilling struct {
	Unfilled []row.Table `json:",omitempty"`
}

// OlderUnfinished lists those tables. It may be called at any time.
func (l *Ledger) OlderUnfinished() (tables []row.Table) {
	for _, filling := range l.currentChanges().Fillings {
		tables = append(tables, filling.Unfilled...)
	}
	return tables
}

func (l *Ledger) applyOlderImport(body []byte) error {
	var step struct {
		Tables, Unserved []row.Table
		Finished         bool
	}
	if json.Unmarshal(body, &step) != nil {
		return entry.ErrMalformed
	}
	unfilled := slices.Concat(l.OlderUnfinished(), step.Unserved)
	if step.Finished {
		slices.Sort(step.Tables)
		unfilled = slices.DeleteFunc(unfilled, func(table row.Table) bool {
			_, isFilled := slices.BinarySearch(step.Tables, table)
			return isFilled
		})
	}
	c := l.changes
	c.Fillings = []olderFilling{{Unfilled: unfilled}}
	l.setChanges(c)
	return nil
}

// afterOlderCatalog takes in a catalog that the group had at some version. If an earlier version of Freshet logged it, then its
// completions are the log's own, or have passed a rescue. Only that can prove them, since they name no terms.
func (c changes) afterOlderCatalog(logged *catalog.Catalog, version row.Version) changes {
	if logged.WasConverted() && c.ClosedAt == 0 {
		c.OlderCompletions = version
	}
	return c
}
