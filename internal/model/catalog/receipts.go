package catalog

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Rows cannot show that a table has all of its model. So a table is whole only on a receipt from whatever filled it.
//
//	Plain ──► FirstLoad ──► Whole ◄──► Open
//	  └────────────────────────────────┘    if it had rows
//
// Only the end of a first load shows that a table has been filled. Until then an empty table goes to FirstLoad from any state.
//
// A load opens its tables before its first row, and its end gives them a receipt (loads.go). A receipt names a point in
// the origin's history (points.go). If a rescue cannot prove that point, the table is open again (lost_receipts.go).
// journal/receipts.md has the reasons.

// TableState says whether a table is whole. It is stored, and equals the API's Receipt.State.
type TableState uint8

const (
	// Plain is a table of which no load has said that it is whole. It is served.
	Plain TableState = iota
	// FirstLoad is an open table that hosts refuse, since it has never had all its rows.
	FirstLoad
	// Open is a table that a load is filling, or has left unfinished. It is served, as it was before.
	Open
	// Whole is a table that has a receipt, and has not been opened since.
	Whole
)

// Receipts is what a catalog knows of how its tables were filled.
type Receipts struct {
	// Tables lacks those that nothing has ever opened or completed.
	Tables receiptsByTable `json:",omitempty"`
	// Points has those that Tables refer to.
	Points []Point `json:",omitempty"`
	// Loads has the unfinished ones, oldest first. A table is open while any of them lists it.
	Loads []Load `json:",omitempty"`
	// Upgraded says that the tables which were served before there were receipts have been given theirs.
	Upgraded bool `json:",omitzero"`
	// EmptyChecked says that those of them which had no rows have lost theirs again.
	EmptyChecked bool `json:",omitzero"`
}

// Receipt is the record of one table.
type Receipt struct {
	// Revision is the one that last opened the table or ended a load of it, and Imported the last at which that load was an import.
	Revision uint64 `json:",omitzero"`
	Imported uint64 `json:",omitzero"`
	// Served says that hosts may answer from the table, and Issued that it is whole whenever it is not open.
	Served bool `json:",omitzero"`
	Issued bool `json:",omitzero"`
	// MayBeEmpty says that the last load had no rows of the table, or left it none.
	MayBeEmpty bool `json:",omitzero"`
	// First is the point that a host must have reached before it answers. Last is the end of the last load.
	// Needed is the last point without which the table must not be served at all: that of its first load, of a completion,
	// of a load that a switch may have waited for, or of one that gave it other options. Each is zero if there is none.
	First  PointID `json:",omitzero"`
	Needed PointID `json:",omitzero"`
	Last   PointID `json:",omitzero"`
	// Since is the point of the last completion, first load, or load into the release while it was live nowhere, other than a rollback.
	// Each may have added rows that the table lacked, whatever receipt it had before.
	Since PointID `json:",omitzero"`
	// IDs is that of the last import, if it left the table with no other rows. If a rescue loses it, an import of those ids mends the table.
	IDs uint64 `json:",omitzero"`
	// Options is opaque, and in base64.
	Options string `json:",omitzero"`
	// Former has what Options were before, for a rollback (options.go).
	Former formerOptions `json:",omitzero"`
	// Runs says which training runs its rows have been of (runs.go).
	Runs runHistory `json:",omitzero"`
}

func (r *Receipt) points() []*PointID { return []*PointID{&r.First, &r.Needed, &r.Last, &r.Since} }

// receiptsByTable is encoded with each distinct receipt once, since one load gives the same to thousands of tables.
type receiptsByTable map[row.Table]Receipt

type sharedReceipt struct {
	Tables []row.Table
	Receipt
}

func (all receiptsByTable) MarshalJSON() ([]byte, error) {
	var shared []sharedReceipt
	places := map[Receipt]int{}
	for _, table := range slices.Sorted(maps.Keys(all)) {
		place, found := places[all[table]]
		if !found {
			place, places[all[table]] = len(shared), len(shared)
			shared = append(shared, sharedReceipt{Receipt: all[table]})
		}
		shared[place].Tables = append(shared[place].Tables, table)
	}
	return json.Marshal(shared)
}

func (all *receiptsByTable) UnmarshalJSON(text []byte) error {
	var shared []sharedReceipt
	if err := json.Unmarshal(text, &shared); err != nil {
		return err
	}
	*all = receiptsByTable{}
	for _, one := range shared {
		for _, table := range one.Tables {
			(*all)[table] = one.Receipt
		}
	}
	return nil
}

// draft returns a copy that may be changed. The slices within its points and loads are only ever replaced.
func (r Receipts) draft() Receipts {
	r.Tables, r.Points, r.Loads = maps.Clone(r.Tables), slices.Clone(r.Points), slices.Clone(r.Loads)
	return r
}

func (r *Receipts) put(table row.Table, receipt Receipt) {
	if r.Tables == nil {
		r.Tables = receiptsByTable{}
	}
	r.Tables[table] = receipt
}

// ReceiptOf returns the record of a table, which is zero if it has none.
func (c *Catalog) ReceiptOf(table row.Table) Receipt {
	if c == nil {
		return Receipt{}
	}
	return c.Receipts.Tables[table]
}

// TableState says whether a table is whole.
func (c *Catalog) TableState(table row.Table) TableState {
	if c == nil {
		return Plain
	}
	receipt, recorded := c.Receipts.Tables[table]
	switch {
	case !recorded:
		return Plain
	case !receipt.Served:
		return FirstLoad
	case slices.ContainsFunc(c.Receipts.Loads, func(load Load) bool { return load.has(table) }):
		return Open
	case receipt.Issued:
		return Whole
	}
	return Plain
}

// MayAwaitFirstLoad reports whether hosts serve a table although no first load is known to have filled it, or a later load may have emptied it.
// Only its rows can tell then. A receipt does not: the upgrade, a completion and a rollback each give one to a table that may be empty.
func (c *Catalog) MayAwaitFirstLoad(table row.Table) bool {
	receipt, recorded := c.Receipts.Tables[table]
	return !recorded || receipt.Served && (receipt.First == 0 || !receipt.Issued || receipt.MayBeEmpty)
}

// Serving reports whether hosts may answer from a table, and the point that they must have reached first, if any.
func (c *Catalog) Serving(name string) (from PointID, served bool) {
	if c == nil || len(c.Receipts.Tables) == 0 {
		return 0, true
	}
	receipt, recorded := c.Receipts.Tables[c.Tables[name]]
	return receipt.First, receipt.Served || !recorded
}

// tidyReceipts drops what nothing refers to any more.
func (c *Catalog) tidyReceipts() {
	r := &c.Receipts
	inUse := map[row.Table]bool{}
	for name, table := range c.Tables {
		inUse[table] = !c.StateOfTable(name).Ended()
	}
	maps.DeleteFunc(r.Tables, func(table row.Table, _ Receipt) bool { return !inUse[table] })
	for i, load := range r.Loads {
		r.Loads[i] = load.without(func(table row.Table) bool { return !inUse[table] })
	}
	r.Loads = slices.DeleteFunc(r.Loads, func(load Load) bool { return len(load.Tables) == 0 })
	referred := map[PointID]bool{}
	for _, receipt := range r.Tables {
		for _, id := range receipt.points() {
			referred[*id] = true
		}
	}
	r.Points = slices.DeleteFunc(r.Points, func(point Point) bool { return !referred[point.ID] })
	slices.SortStableFunc(r.Points, func(a, b Point) int { return cmp.Compare(a.Versions[0], b.Versions[0]) })
}
