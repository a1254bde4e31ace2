package rowset

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestARowIsCheckedAfterItWasLent(t *testing.T) {
	set := New()
	defer set.Close()
	table := set.Table(row.NewTable("items", row.FP16, 1))
	table.Set(table.Insert(7), 1, []byte{1, 2})
	set.Advance(1)
	if set.LendKey(table, 7, func(row.Row) {}); set.Damaged() {
		t.Fatal("the row was intact")
	}
	if set.LendKey(table, 7, func(r row.Row) { r.Value[0] ^= 1 }); !set.Damaged() {
		t.Error("a bit flipped just before the borrower made its checksum, and nothing noticed")
	}
}
