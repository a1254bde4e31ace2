package store

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// An origin node of docs/sizing.md holds 60 partitions of 3 GB. With 600 tables, that is 36,000 stores of 5 MB.
// This makes a hundred of them, and scales. A process that passes vm.max_map_count panics in mapZeros.
func TestTheTablesOfAnOriginNodeFitInTheKernelsMappings(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	const made, onANode, rowsInEach, kernelsDefault = 100, 60 * 600, 20_000, 65_530
	count := func() int {
		maps, err := os.ReadFile("/proc/self/maps")
		if err != nil {
			t.Skip(err)
		}
		return bytes.Count(maps, []byte("\n"))
	}
	before, value := count(), make([]byte, 256)
	for i := range made {
		table := NewTable(row.NewTable(fmt.Sprint("table", i), row.FP16, 128))
		defer table.Close()
		for id := range uint64(rowsInEach) {
			table.Set(table.Insert(table.ID().Key(id)), 1, value)
		}
	}
	if added := count() - before; added*onANode/made > kernelsDefault {
		t.Errorf("%d tables of 5 MB took %d mappings. A node's %d would take %d, and the kernel allows %d",
			made, added, onANode, added*onANode/made, kernelsDefault)
	}
}
