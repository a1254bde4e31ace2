package ledger

import (
	"bytes"
	"testing"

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
