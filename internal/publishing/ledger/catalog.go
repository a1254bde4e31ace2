package ledger

import (
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// Group 0's log decides: of two amendments to one catalog, the first entry stands, and the second
// is made again on top of it. Every other group logs a copy of what group 0 decided, so that whichever
// node has a group's rows also knows their tables, with or without a member of group 0.

// CatalogEntry returns the entry that adds to a group's catalog.
func CatalogEntry(proposed *catalog.Catalog) []byte {
	return append([]byte{entry.KindCatalog}, proposed.Encode()...)
}

// Catalog returns what the group has recorded, or nil. It may be called at any time.
func (l *Ledger) Catalog() *catalog.Catalog {
	if summed := l.catalog.Load(); summed != nil {
		return summed.Catalog
	}
	return nil
}

// CatalogDamaged reports whether that has changed in memory since it was recorded. It may be called at any time.
func (l *Ledger) CatalogDamaged() bool { return l.catalog.Load().Damaged() }

// Logged returns the revision of that catalog. It may be called at any time.
func (l *Ledger) Logged() placement.Logged {
	if logged := l.logged.Load(); logged != nil {
		return *logged
	}
	return placement.Logged{}
}

func (l *Ledger) applyCatalog(now time.Duration, body []byte) error {
	proposed, err := l.node.SummedCatalog().Decode(body)
	if err != nil {
		return entry.ErrMalformed
	}
	l.followReceipts(proposed)
	l.record(now, proposed)
	return nil
}

func (l *Ledger) record(now time.Duration, news *catalog.Catalog) {
	merged := l.Catalog().Merge(news)
	l.node.Learn(merged) // first, so that no row can be published before the feeds know its table
	l.followModels(now, merged)
	if merged != l.Catalog() { // a new hash of the old one would hide its damage
		l.catalog.Store(l.node.SummedCatalog().Of(merged))
		l.logged.Store(&placement.Logged{Revision: merged.Revision})
	}
}

// CatalogsIn returns those that some entries of a log propose, which may never have been committed.
func CatalogsIn(entries [][]byte) (catalogs []*catalog.Catalog) {
	for _, data := range entries {
		if data[0] != entry.KindCatalog {
			continue
		}
		if proposed, err := catalog.Decode(data[1:]); err == nil {
			catalogs = append(catalogs, proposed)
		}
	}
	return catalogs
}
