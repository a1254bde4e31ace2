package replica_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// layerRoom has room for any rows, and for layers unless it is full.
type layerRoom struct {
	full     bool
	refusals int
	last     []byte
}

func (*layerRoom) Take(int64)       {}
func (*layerRoom) Short() bool      { return false }
func (r *layerRoom) Waits(any) bool { return r.full && r.refusals > 0 }

func (r *layerRoom) Allocate(_ any, _ time.Duration, bytes int) []byte {
	if r.full {
		r.refusals++
		return nil
	}
	r.last = make([]byte, bytes)
	return r.last
}

func TestALayerIsTakenOnlyIntoMemoryThatWasReservedForIt(t *testing.T) {
	tower := row.NewTable("tower", row.FP32, 0)
	for _, role := range []string{"relay", "host"} {
		t.Run(role, func(t *testing.T) {
			c := newChain(t, "relay")
			node, room := c.relay.Node.Node, new(layerRoom)
			if role == "host" {
				node = c.addHost("relay").Node
			}
			node.SetRoom(room)
			held := node.Copy(partition.BaseModel.Copy(0))
			publish := func(weight byte) {
				c.extra = []exporter.Write{{Table: tower, Key: tower.Key(0), Value: bytes.Repeat([]byte{weight}, 8000)}}
				c.step()
				c.extra = nil
			}
			expect := func(weight byte) {
				t.Helper()
				c.run(3 * chainTarget)
				rows := held.Partition.Rows
				if layer := rows.Get(rows.Existing(tower), tower.Key(0)).Value; len(layer) == 0 || layer[0] != weight {
					t.Fatalf("it has the layer %.4x, and should have one of %d", layer, weight)
				} else if len(room.last) == 0 || &layer[0] != &room.last[0] {
					t.Fatal("the layer is not in the memory that was reserved")
				}
				if age := held.Status(c.now).Age; (age > 2*chainTarget) != room.full {
					t.Errorf("that it has no room is %v, and its frontier is %v old", room.full, age)
				}
			}
			publish(1)
			expect(1)
			room.full = true
			publish(2)
			expect(1)
			if room.refusals > 70 {
				t.Errorf("the layer was begun %d times in three targets without room", room.refusals)
			}
			room.full = false
			expect(2)
		})
	}
}
