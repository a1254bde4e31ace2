package snapshot

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestASalvageIsWholeOnlyByItsReceiptsOwnFuture(t *testing.T) {
	shared := history.History{}.Begin(history.Term{ID: 1})
	own := shared.Begin(history.Term{ID: 3, After: 99})
	for name, c := range map[string]struct {
		followed history.History
		frontier row.Version
		ownTerms bool
		want     releaseState
	}{
		"the receipt's future":            {own, 100, true, ""},
		"short of the receipt":            {own, 99, true, wasUnfinished},
		"another future":                  {shared, 200, true, wasUnfinished},
		"a point in a term of other rows": {own, 200, false, wasUnfinished},
	} {
		if got := salvagedState(catalogWithReceipt(t, c.ownTerms), slice{items, 0}, c.followed, c.frontier); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// catalogWithReceipt has items whole as of version 100, in term 3.
func catalogWithReceipt(t *testing.T, ownTerms bool) *catalog.Catalog {
	point, load := catalog.NewPoint([]row.Version{100}, []uint64{3}, 7), catalog.Load{Writer: "import"}
	point.OwnTerms = ownTerms
	known, err := (&catalog.Catalog{Tables: map[string]row.Table{items.Name: row.NewTable(items.Name, row.FP16, 2)}}).Edit(0, func(edit catalog.Edit) error {
		err := edit.BeginLoad(load, []string{items.Name}, func(string) bool { return true })
		edit.FinishLoad(load, map[string]catalog.Ending{items.Name: {}}, point)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return known
}

func TestASalvageOfAnotherFutureIsNotWholeThoughItsHistoryIsShort(t *testing.T) {
	followed := history.History{}.Begin(history.Term{ID: 9, After: 150})
	if salvagedState(catalogWithReceipt(t, true), slice{items, 0}, followed, 200) == "" {
		t.Error("a salvage that has forgotten its terms before version 150 passes for whole as of version 100")
	}
}

// A table that was loaded once, long ago, stays whole for as long as other tables are loaded.
func TestALaterPointProvesAReceiptThatASalvagesHistoryHasForgotten(t *testing.T) {
	known, later := catalogWithReceipt(t, true), catalog.NewPoint([]row.Version{180}, []uint64{9}, 8)
	later.OwnTerms = true
	known.Receipts.Points = append(known.Receipts.Points, later)
	for term, want := range map[uint64]releaseState{9: "", 10: wasUnfinished} {
		if got := salvagedState(known, slice{items, 0}, history.History{}.Begin(history.Term{ID: term, After: 150}), 200); got != want {
			t.Errorf("in term %d: got %q, want %q", term, got, want)
		}
	}
}

func TestASalvageThatLacksAPartitionIsNotWholeByAnUpgradesReceipt(t *testing.T) {
	known := catalogWithReceipt(t, true)
	known.Receipts.Tables[known.Tables[items.Name]] = catalog.Receipt{Served: true, Issued: true}
	for frontier, want := range map[row.Version]releaseState{0: wasUnfinished, 200: ""} {
		if got := salvagedState(known, slice{items, 0}, history.History{}, frontier); got != want {
			t.Errorf("with the frontier %d: got %q, want %q", frontier, got, want)
		}
	}
}

// withExport is a salvage's source, whose folders knew of no load and no release.
type withExport struct {
	Source
	export *Exported
}

func (withExport) Catalog() *catalog.Catalog { return nil }
func (w withExport) Export() *Exported       { return w.export }

func TestASalvageTakesTheWordOfAnExportThatIsNewerThanItsFolders(t *testing.T) {
	exported := &Exported{manifest: &Manifest{
		Live: map[string][]string{"v2": {"europe"}}, Pieces: []Piece{{Table: items.Name, Last: 150, Release: wasUnfinished, Options: "bmV3"}},
	}}
	for frontier, want := range map[row.Version]Piece{100: {Release: wasUnfinished, Options: "bmV3"}, 200: {}} {
		salvage := &Salvage{Partitions: []SalvagedPartition{{Copies: []SalvagedCopy{{Frontier: frontier}}}}}
		var got Piece
		Export{Origin: withExport{export: exported}, Salvage: salvage}.describeWholeness(&got, slice{items, 0})
		if got != want {
			t.Errorf("with the frontier %d: got %+v, want %+v", frontier, got, want)
		}
		if exported.mayKnowLaterSwitch(salvage, map[string][]string{"base": {"europe"}}) != (frontier == 100) {
			t.Errorf("with the frontier %d, the folders' live release is misjudged", frontier)
		}
	}
}
