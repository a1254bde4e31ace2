package rowset

import (
	"fmt"
	"io"
	"sync"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Each collection goes through every table, so garbage is dearest just where there are many.
func TestSavingManyTablesMakesLittleGarbageForEach(t *testing.T) {
	const tables = 200
	s := New()
	defer s.Close()
	s.RaiseCeiling(1)
	for n := range tables {
		table := s.Table(row.NewTable(fmt.Sprint("table_", n), row.FP16, 128))
		for key := range row.Key(10) {
			table.Set(table.Insert(key), 1, make([]byte, 256))
		}
	}
	allocations := testing.AllocsPerRun(1, func() {
		if _, err := s.Save(io.Discard, new(sync.Mutex)); err != nil {
			t.Error(err)
		}
	})
	if allocations > 3*tables {
		t.Errorf("saving %d tables took %.0f allocations", tables, allocations)
	}
}
