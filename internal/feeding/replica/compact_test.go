package replica_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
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

// They lie on the heap until they are moved, and then take their memory twice.
func TestFewRevivedRowsGatherBetweenTwoLooks(t *testing.T) { expectFewRevivedRows(t, newPair(t)) }

func TestFewRevivedRowsGatherDuringASave(t *testing.T) {
	if knownbug.StillFails(t, "rows are still on the heap") {
		return
	}
	p := newPair(t)
	defer p.origin.Copy(partition.BaseModel.Copy(0)).KeepSlots()()
	expectFewRevivedRows(t, p)
}

func expectFewRevivedRows(t *testing.T, p *pair) {
	const rows, atOnce = 4000, 100
	old := row.NewTable("old", row.FP32, 256)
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
	table, revived := held.Partition.Rows.Existing(old), 0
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
		t.Errorf("%d of %d rows are still on the heap", revived, rows)
	}
}
