package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/internal/model/row"
)

// An origin node of docs/sizing.md holds 60 partitions of 3 GB. With 600 tables, that is 36,000 stores of 5 MB.
// This makes a hundred of them, and scales. A process that passes vm.max_map_count panics in mapZeros.
func TestTheTablesOfAnOriginNodeFitInTheKernelsMappings(t *testing.T) {
	const made, onANode, rowsInEach, kernelsDefault = 100, 60 * 600, 20_000, 65_530
	count := func() int { return countMappings(t) }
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

func countMappings(t *testing.T) int {
	maps, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		t.Skip(err)
	}
	return bytes.Count(maps, []byte("\n"))
}

// The same node may have 10,000 tables, and a slab of bases for each. Tables are dropped, and bases come and go.
// The records are wide, and are never written, so the test needs little memory.
func TestSlabsThatComeAndGoTakeNoMappingsOfTheirOwn(t *testing.T) {
	const made, onANode, kernelsDefault = 4000, 2 * 60 * 10_000, 65_530
	before := countMappings(t)
	slabs := make([]*Slab, made)
	for round := range 2 {
		for i := range slabs {
			if round == 0 {
				slabs[i] = NewSlab(200_000)
				defer slabs[i].Close()
			}
			for slabs[i].Len() < 9 {
				slabs[i].Allocate()
			}
		}
		for i := 0; i < made; i += 2 {
			slabs[i].Close()
			slabs[i+1].Truncate(2)
		}
	}
	if added := countMappings(t) - before; added*onANode/made > kernelsDefault {
		t.Errorf("%d slabs took %d mappings. A node's %d would take %d, and the kernel allows %d", made, added, onANode, added*onANode/made, kernelsDefault)
	}
}

func TestABlockThatIsUsedAgainIsAllZeros(t *testing.T) {
	for range 3 {
		slab := NewSlab(1000)
		for range 5000 {
			record := slab.At(slab.Allocate())
			if record[0]|record[999] != 0 {
				t.Fatal("a record came back used")
			}
			record[0], record[999] = 1, 1
		}
		slab.Close()
	}
}

func TestRetiredRowsGiveTheirMemoryBackAndLeaveTheOthersIntact(t *testing.T) {
	const rows, kept = 20_000, 12_345
	table := NewTable(row.NewTable("items", row.FP32, 256))
	defer table.Close()
	for key := range row.Key(rows) {
		table.Set(table.Insert(key<<48), 1, make([]byte, table.ID().Width()))
	}
	resident := func() (bytes int) {
		for _, mapping := range table.records.mappings {
			pages := make([]byte, len(mapping)/os.Getpagesize()+1)
			if _, _, failure := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&pages[0]))); failure != 0 {
				t.Fatal(failure)
			}
			for _, state := range pages {
				bytes += int(state&1) * os.Getpagesize()
			}
		}
		return bytes
	}
	before := resident()
	for slot := range table.Scan(row.Range{}.Keys()) {
		if !table.Intact(slot) {
			t.Fatalf("row %d is damaged", slot)
		}
		if slot != kept {
			table.Retire(slot)
		}
	}
	if after := resident(); after > before/4 || table.Len() != 1 || !table.Intact(kept) {
		t.Errorf("of %d bytes, %d are still resident for %d rows", before, after, table.Len())
	}
}

// A host that catches up after a mass delete was undone revives most of its rows before it may move one.
func TestRevivedRowsDoNotTakeTheirMemoryTwiceWhileTheyMove(t *testing.T) {
	const rows = 64_000
	resident := func() int {
		var size, pages int
		statm, err := os.ReadFile("/proc/self/statm")
		if err != nil {
			t.Skip(err)
		}
		if _, err := fmt.Sscan(string(statm), &size, &pages); err != nil {
			t.Fatal(err)
		}
		return pages * os.Getpagesize()
	}
	table := NewTable(wideTable)
	defer table.Close()
	for id := range uint64(rows) {
		table.Set(table.InsertFor(wideTable.Key(id), true), 1, nil)
	}
	value := valueOf(2)
	for _, id := range rand.New(rand.NewPCG(3, 3)).Perm(rows) {
		slot, _ := table.Find(wideTable.Key(uint64(id)))
		table.Set(slot, 2, value)
	}
	debug.FreeOSMemory()
	before, grown, moved := resident(), 0, 0
	for table.Sparse(Ample) {
		table.Compact(Ample, func(_, _ Slot) { moved++ })
		grown = max(grown, resident()-before)
	}
	if moved != rows || grown > rows*len(value)/4 {
		t.Errorf("moving %d of %d rows took %d bytes more", moved, rows, grown)
	}
}
