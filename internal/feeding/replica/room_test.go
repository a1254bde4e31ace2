package replica_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// anyLayerFits is the part of a Room that tests of rows do not use.
type anyLayerFits struct{}

func (anyLayerFits) Allocate(_ any, _ time.Duration, bytes int) []byte { return make([]byte, bytes) }
func (anyLayerFits) Waits(any) bool                                    { return false }

type fixedRoom struct {
	anyLayerFits
	left int64
}

func (r *fixedRoom) Take(bytes int64) { r.left -= bytes }
func (r *fixedRoom) Short() bool      { return r.left <= 0 }

func TestACopyTakesNoRowsPastItsRoomAndGoesOnOnceThereIsMore(t *testing.T) {
	for _, role := range []string{"relay", "host"} {
		t.Run(role, func(t *testing.T) {
			c := newChain(t, "relay")
			node, room := c.relay.Node.Node, &fixedRoom{left: 4000}
			if role == "host" {
				node = c.addHost("relay").Node
			}
			node.SetRoom(room)
			status := func() replica.CopyStatus { return node.Copy(partition.BaseModel.Copy(0)).Status(c.now) }
			for !room.Short() {
				if c.step(); c.now > 10*chainTarget {
					t.Fatal("the rows never took their room")
				}
			}
			full := status()
			c.run(3 * chainTarget)
			if now := status(); now.Bytes != full.Bytes || now.Rows != full.Rows || now.NotReady == nil {
				t.Errorf("it went from %d rows to %d without room, and past the bound its refusal is %v", full.Rows, now.Rows, now.NotReady)
			}
			room.left = 1 << 30
			c.run(3 * chainTarget)
			if now := status(); now.Rows <= full.Rows || now.NotReady != nil {
				t.Errorf("with room again it has %d rows, and its refusal is %v", now.Rows, now.NotReady)
			}
		})
	}
}

func TestACopyWithNoRoomTakesChangesThatNeedNone(t *testing.T) {
	c := newChain(t, "relay")
	host := c.addHost("relay")
	// The cold rows that each step adds are there beforehand.
	for id := range uint64(4 * chainTarget / chainStep) {
		c.extra = append(c.extra, exporter.Write{Table: coldTable, Key: coldTable.Key(id + 1), Value: make([]byte, coldTable.Width())})
	}
	c.step()
	written, held := len(c.extra), host.Copy(partition.BaseModel.Copy(0))
	c.extra = nil
	for held.Status(c.now).Rows < written+hotRows {
		if c.step(); c.now > 2*chainTarget {
			t.Fatal("the rows never arrived")
		}
	}
	host.SetRoom(&fixedRoom{})
	began := row.Version(c.now / chainStep)
	c.run(3 * chainTarget / 2)
	if status := held.Status(c.now); status.Frontier <= began || status.NotReady != nil {
		t.Errorf("its frontier is %d, and its refusal is %v", status.Frontier, status.NotReady)
	}
}

// heldRoom is short while a copy holds more than some bytes.
type heldRoom struct {
	anyLayerFits
	held, limit int64
}

func (r *heldRoom) Take(bytes int64) { r.held += bytes }
func (r *heldRoom) Short() bool      { return r.held > r.limit }

func TestAFullCopyHearsOfADropAndGoesOnInItsRoom(t *testing.T) {
	for _, role := range []string{"relay", "host"} {
		t.Run(role, func(t *testing.T) {
			c := newChain(t, "relay")
			node := c.relay.Node.Node
			if role == "host" {
				node = c.addHost("relay").Node
			}
			status := func() replica.CopyStatus { return node.Copy(partition.BaseModel.Copy(0)).Status(c.now) }
			c.run(chainTarget / 4)
			room := &heldRoom{held: status().Bytes, limit: status().Bytes + 1000}
			node.SetRoom(room)
			for id := range uint64(2000) {
				c.extra = append(c.extra, exporter.Write{Table: coldTable, Key: coldTable.Key(1<<40 + id), Value: make([]byte, coldTable.Width())})
			}
			c.step()
			c.extra = nil
			c.run(chainTarget)
			full := status()
			if c.run(chainTarget / 4); status().Frontier != full.Frontier || status().Rows != full.Rows {
				t.Fatal("it has not stopped")
			}

			c.now += chainStep
			c.origin.Copy(partition.BaseModel.Copy(0)).CommitDrop(c.now, row.Version(c.now/chainStep), coldTable)
			for dropped := c.now; status().Frontier < row.Version(dropped/chainStep); room.held = status().Bytes {
				if c.step(); c.now-dropped > chainTarget/2 {
					t.Fatalf("it had %d rows, and has %d after the drop", full.Rows, status().Rows)
				}
			}
		})
	}
}

func TestDeletesReachAFullCopyWhichThenGoesOnInTheirRoom(t *testing.T) {
	const rows, kept = 600, 200
	id, wide, later := partition.BaseModel.Copy(0), row.NewTable("wide", row.FP32, 256), row.NewTable("later", row.FP32, 256)
	for _, full := range []string{"relay", "host", "relay and host"} {
		for _, tombstones := range []string{"kept", "dropped"} {
			t.Run(full+"/"+tombstones, func(t *testing.T) {
				c := newChain(t, "relay")
				c.ways[0].rate = math.Inf(1)
				nodes := map[string]*replica.Node{"relay": c.relay.Node.Node, "host": c.addHost("relay").Node}
				rooms := map[*replica.Copy]*heldRoom{}
				write := func(table row.Table, first, end uint64, value []byte) {
					for ; first < end; first++ {
						c.extra = append(c.extra, exporter.Write{Table: table, Key: table.Key(first), Value: value})
					}
					c.step()
					c.extra = nil
				}
				run := func(length time.Duration) {
					for end := c.now + length; c.now < end; c.step() {
						for held, room := range rooms {
							room.held = held.Status(c.now).Bytes
						}
					}
				}
				write(wide, 0, rows, make([]byte, wide.Width()))
				run(chainTarget / 10)
				for _, name := range strings.Split(full, " and ") {
					held := nodes[name].Copy(id)
					rooms[held] = &heldRoom{limit: held.Status(c.now).Bytes + 1000}
					nodes[name].SetRoom(rooms[held])
				}
				write(later, 0, rows/4, make([]byte, later.Width()))
				run(chainTarget / 10)
				if status := nodes[strings.Fields(full)[0]].Copy(id).Status(c.now); !status.Stopped {
					t.Fatal("it has not stopped")
				}

				write(wide, kept, 2*rows, nil) // of which some never had a row
				deleted := row.Version(c.now / chainStep)
				if origin := c.origin.Copy(id).Partition; tombstones == "dropped" {
					for _, w := range c.ways[:2] { // a sweep spares what a session still needs
						w.from.Close()
					}
					c.ways = c.ways[2:]
					origin.DropTombstones(origin.Rows.Table(wide), row.Range{}, deleted)
					c.connect(c.origin.Node, c.relay.Node.Node, math.Inf(1))
				}
				run(chainTarget / 2)
				for name, node := range nodes {
					status, set := node.Copy(id).Status(c.now), node.Copy(id).Partition.Rows
					if status.Frontier < deleted || status.NotReady != nil || status.Repaired > 0 {
						t.Fatalf("the %s is at %d of %d, has mended %d rows, and its refusal is %v", name, status.Frontier, deleted, status.Repaired, status.NotReady)
					}
					for n := range uint64(2 * rows) {
						if found := set.Get(set.Table(wide), wide.Key(n)); found.Deleted() != (n >= kept) {
							t.Fatalf("the %s has row %d as %v", name, n, found.Version)
						}
					}
				}
			})
		}
	}
}

func TestAFullCopyFreesDeletedRowsWhileMoreDeletesAreOnTheirWay(t *testing.T) {
	const rows = 10_000
	c, wide := newChain(t, "relay"), row.NewTable("wide", row.FP32, 64)
	c.ways[0].rate = math.Inf(1)
	host := c.addHost("relay")
	status := func() replica.CopyStatus { return host.Copy(partition.BaseModel.Copy(0)).Status(c.now) }
	write := func(value []byte) {
		for id := range uint64(rows) {
			c.extra = append(c.extra, exporter.Write{Table: wide, Key: wide.Key(id), Value: value})
		}
		c.step()
		c.extra = nil
	}
	write(make([]byte, wide.Width()))
	c.run(chainTarget / 10)
	host.SetRoom(&fixedRoom{})
	c.run(chainTarget / 10)
	full := status()
	for i := 2; i < len(c.ways); i++ {
		c.ways[i].rate = 3000 // so that the deletes take half a target
	}
	write(nil)
	for deleted := c.now; status().Bytes > full.Bytes*9/10; c.step() {
		if !full.Stopped || status().Tombstones == rows || c.now-deleted > 2*chainTarget {
			t.Fatalf("it has %d of the deletes, and %d of its %d bytes", status().Tombstones, status().Bytes, full.Bytes)
		}
	}
}
