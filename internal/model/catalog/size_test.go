package catalog

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Every part is at its limit: the names, each table's own options and their history, the unfinished imports and the points.
func TestTheLargestCatalogLeavesRoomForARollbackAndATrainer(t *testing.T) {
	const late = math.MaxInt64 / 2
	c := withOnlyBase(t).draft()
	clear(c.Tables)
	var all []row.Table
	for i := range mostPoints {
		versions := slices.Repeat([]row.Version{late + row.Version(i)}, 32)
		point := NewPoint(versions, slices.Repeat([]uint64{math.MaxUint64}, 32), slices.Repeat([]uint32{math.MaxUint32}, 32)...)
		point.Salvaged = map[int]Moment{}
		for group := range versions {
			point.Salvaged[group] = Moment{Version: late, Term: math.MaxUint64, Tag: math.MaxUint32, OwnTerm: true}
		}
		c.Receipts.Points = append(c.Receipts.Points, point)
	}
	for i := range MaxTables {
		name, point := fmt.Sprintf("%0*d", MaxTableName, i), c.Receipts.Points[i%mostPoints]
		receipt := Receipt{Revision: 1 << 32, Imported: 1 << 32, Served: true, Issued: true, First: point.ID, Needed: point.ID, Last: point.ID, Since: point.ID, IDs: late}
		receipt = receipt.after(checkpoint, Ending{Options: fmt.Appendf(nil, "%0*d", MaxOptions, i)})
		receipt.Former = formerOptions(strings.Repeat(" 1799999999999999:"+receipt.Options, mostFormerOptions+1))
		receipt.Runs = runHistory(strings.Repeat(" 1799999999999999:ffffffffffffffff", mostRuns))
		c.Tables[name] = row.NewTable(name, row.FP16, 4)
		c.Receipts.put(c.Tables[name], receipt)
		all = append(all, c.Tables[name])
	}
	next := Load{Writer: "import", Tables: all}
	for ; c.CheckRoomFor(next) == nil; next.IDs++ {
		if c.Receipts.open(next); next.IDs > 100 {
			t.Fatal("unfinished imports have no limit")
		}
	}
	if next.IDs--; c.CheckRoomFor(next) != nil {
		t.Error("an unfinished import cannot be run again")
	}
	c, err := c.Edit(0, func(e Edit) error {
		for _, load := range []Load{{Kind: Rollback}, {Kind: Trainer}} {
			if err := e.BeginLoad(load, c.Names(), hasRows); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if size := len(c.Encode()); size > MaxBytes-4<<20 {
		t.Errorf("it takes %d bytes, which leaves less than 4 MiB for releases, relays and authors", size)
	}
}

func TestAnEditThatNothingCouldCarryIsRefused(t *testing.T) {
	_, err := withOnlyBase(t).Edit(0, func(e Edit) error {
		return e.BeginLoad(Load{Name: strings.Repeat("a", MaxBytes)}, []string{"items"}, hasRows)
	})
	if !strings.Contains(fmt.Sprint(err), "may take 44 MiB") {
		t.Errorf("the edit gives %v", err)
	}
}
