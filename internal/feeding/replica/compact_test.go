package replica_test

import (
	"bytes"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestAHostGivesBackTheMemoryOfDeletedRows(t *testing.T) {
	c := newChain(t, "relay")
	expectMemoryBack(t, c, c.addHost("relay").Node)
}

func TestARelayGivesBackTheMemoryOfDeletedRows(t *testing.T) {
	c := newChain(t, "relay")
	c.addHost("relay")
	expectMemoryBack(t, c, c.relay.Node.Node)
}

func TestAnOriginNodeGivesBackTheMemoryOfDeletedRows(t *testing.T) {
	c := newChain(t, "relay")
	c.addHost("relay")
	expectMemoryBack(t, c, c.origin.Node)
}

func expectMemoryBack(t *testing.T, c *chain, node *replica.Node) {
	const rows = 500
	old, held := row.NewTable("old", row.FP32, 256), node.Copy(partition.BaseModel.Copy(0))
	commit := func(value func(id uint64) []byte) {
		for id := range uint64(rows) {
			c.extra = append(c.extra, exporter.Write{Table: old, Key: old.Key(id), Value: value(id)})
		}
		c.step()
		c.extra = nil
		for range 6 {
			held.Saved(math.MaxUint64) // as its driver does
			c.run(chainTarget)
		}
	}
	kept := func(id uint64) []byte {
		if id%10 != 0 {
			return nil
		}
		return bytes.Repeat([]byte{byte(id / 10)}, old.Width())
	}
	commit(func(uint64) []byte { return make([]byte, old.Width()) })
	before := held.Partition.Rows.Existing(old).Bytes()
	commit(kept)
	if after := held.Partition.Rows.Existing(old).Bytes(); after > before/5 {
		t.Errorf("a tenth of the rows take %d bytes, and all took %d", after, before)
	}
	for id := range uint64(rows) {
		held.Read(old, old.Key(id), func(r row.Row) {
			if !bytes.Equal(r.Value, kept(id)) {
				t.Fatalf("row %d is wrong", id)
			}
		})
	}
}

const revivedRows = 4000

var revivedTable = row.NewTable("old", row.FP32, 256)

func TestFewRevivedRowsGatherBetweenTwoLooks(t *testing.T) {
	p := newPair(t)
	deleteAndRevive(p)
	expectFewRevivedRows(t, p)
}

// The heap would give their memory back only after all had been moved.
func TestRowsThatAreRevivedDuringASaveWaitOutsideTheHeap(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	p := newPair(t)
	endSave, before := p.origin.Copy(partition.BaseModel.Copy(0)).KeepSlots(), heap()
	deleteAndRevive(p)
	if grown, values := heap()-before, int64(revivedRows*revivedTable.Width()); grown > values/2 {
		t.Errorf("the heap grew by %d bytes for values of %d", grown, values)
	}
	endSave()
	for range 20 {
		p.now += 50 * time.Millisecond
		p.origin.Tick(p.now)
	}
	expectFewRevivedRows(t, p)
}

func deleteAndRevive(p *pair) {
	const rows, atOnce = revivedRows, 100
	old := revivedTable
	held, version := p.origin.Copy(partition.BaseModel.Copy(0)), row.Version(0)
	for _, value := range [][]byte{nil, make([]byte, old.Width())} {
		for first := uint64(0); first < rows; first += atOnce {
			var writes []exporter.Write
			for id := first; id < first+atOnce; id++ {
				writes = append(writes, exporter.Write{Table: old, Key: old.Key(id), Value: value})
			}
			version++
			held.Commit(p.now, version, writes)
			p.now += 50 * time.Millisecond
			p.origin.Tick(p.now)
		}
	}
}

func expectFewRevivedRows(t *testing.T, p *pair) {
	const rows = revivedRows
	old := revivedTable
	table, revived := p.origin.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Existing(old), 0
	for id := range uint64(rows) {
		slot, found := table.Find(old.Key(id))
		if !found || table.Row(slot).Deleted() {
			t.Fatalf("row %d has not come back", id)
		}
		if slab, _ := slot.Place(); slab > 0 {
			revived++
		}
	}
	if revived > rows/8 {
		t.Errorf("%d of %d rows are still in narrow slots", revived, rows)
	}
}
