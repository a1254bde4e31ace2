package catalog

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestARollbackBringsBackTheRunOfItsRestorePoint(t *testing.T) {
	items := row.NewTable("items", row.FP16, 2)
	c := &Catalog{Tables: map[string]row.Table{"items": items}}
	at := func(micros int) Point { return Point{Versions: []row.Version{row.Version(micros)}} }
	restore := func(to int64, end int) func(Edit) {
		return func(e Edit) { e.RestoreRuns([]string{"items"}, time.UnixMicro(to), at(end)) }
	}
	for i, step := range []struct {
		change func(Edit)
		want   uint64
	}{
		{func(e Edit) { e.OfferRun("items", 1<<63, at(10)) }, 1 << 63},
		{func(e Edit) { e.OfferRun("items", 8, at(20)) }, 1 << 63},
		{func(e Edit) { e.SetRun("items", 9, at(30)) }, 9},
		{func(e Edit) { e.SetRun("items", 0, at(40)) }, 0},
		{restore(25, 50), 1 << 63},
		{restore(35, 60), 9},
		{restore(5, 70), 0},
	} {
		var err error
		c, err = c.Edit(0, func(e Edit) error {
			defer step.change(e)
			return e.BeginLoad(Load{Kind: Trainer}, []string{"items"}, func(string) bool { return true })
		})
		if got := c.ReceiptOf(items).Run(); err != nil || got != step.want {
			t.Fatalf("after step %d the run is %d, want %d: %v", i, got, step.want, err)
		}
	}
}
