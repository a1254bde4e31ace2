package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
)

func (f fixture) declare(shaped row.Table) {
	f.t.Helper()
	if _, err := f.Apply(0, CatalogEntry(&catalog.Catalog{Tables: map[string]row.Table{"items": shaped}})); err != nil {
		f.t.Fatal(err)
	}
}

func TestANameKeepsItsFirstShapeThroughAnImage(t *testing.T) {
	f := newFixture(t)
	f.declare(table)
	var image bytes.Buffer
	if err := f.Freeze().Save(&image); err != nil {
		t.Fatal(err)
	}
	loaded := newFixture(t)
	if err := loaded.Load(0, &image); err != nil {
		t.Fatal(err)
	}
	loaded.declare(row.NewTable("items", row.FP32, 9))
	for _, known := range []*catalog.Catalog{loaded.Catalog(), loaded.node.Catalog()} {
		if got, _ := known.Table("items"); got != table {
			t.Errorf("the table is %v, want %v", got, table)
		}
	}
}

// The first entry is slow to commit, and the leader meanwhile amends what it has applied.
func TestACatalogDoesNotOverwriteOneThatItsAuthorHadNotSeen(t *testing.T) {
	amend := func(c *catalog.Catalog, bound time.Duration, wall uint64) *catalog.Catalog {
		file := &catalog.Catalog{Settings: catalog.Settings{Bound: bound}}
		return c.Amend(catalog.Poll{Nodes: 1, Files: []*catalog.Catalog{file}, LeastRevision: wall})
	}
	first := amend(nil, time.Minute, 1)
	f := newFixture(t)
	for _, proposed := range []*catalog.Catalog{first, amend(first, time.Hour, 10), amend(first, time.Second, 20)} {
		if _, err := f.Apply(0, CatalogEntry(proposed)); err != nil {
			t.Fatal(err)
		}
	}
	if got := f.Catalog().AnyBound(); got != time.Hour {
		t.Errorf("a bound of an hour has been in force, and the record says that the longest was %v", got)
	}
}
