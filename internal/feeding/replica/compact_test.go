package replica_test

import (
	"bytes"
	"math"
	"testing"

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
