package feed

import (
	"bytes"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// roundedRow is a row of deltaTable whose weights are on a grid, and move by a few steps with each version.
func roundedRow(id uint64, version row.Version) row.Row {
	weights := make([]float32, deltaTable.Dimension())
	for i := range weights {
		weights[i] = float32(i+int(id)+(i%3-1)*int(version)) / 1024
	}
	return row.Row{Key: deltaTable.Key(id), Version: version, Value: weight.Pack(nil, row.FP16, weights)}
}

const roundedRows = 20

// roundedCopy holds roundedRows rows at version 1, and is in session.
type roundedCopy struct {
	*Partition
	t        *testing.T
	receiver *Receiver
	context  Context
}

func newRoundedCopy(t *testing.T, local bool) *roundedCopy {
	c := &roundedCopy{Partition: newDeltaPair(t).to, t: t, context: Context{Decoder: new(coding.Decoder), Local: local}}
	for id := range uint64(roundedRows) {
		c.put(roundedRow(id, 1))
	}
	c.receiver, _ = c.Subscribe()
	if _, err := c.receiver.Handle(c.context, Summed(&wire.Message{Body: &wire.Message_Start{Start: &wire.Start{}}})); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *roundedCopy) put(r row.Row) { c.Merge(c.Rows.Table(deltaTable), r, Arrival{}) }

func (c *roundedCopy) receive(block *wire.Rows) error {
	_, err := c.receiver.Handle(c.context, &wire.Message{Body: &wire.Message_Rows{Rows: block}})
	return err
}

func (c *roundedCopy) expect(want row.Row) {
	c.t.Helper()
	if got := c.Rows.Get(c.Rows.Table(deltaTable), want.Key); got.Version != want.Version || !bytes.Equal(got.Value, want.Value) || c.Rows.Damaged() {
		c.t.Errorf("got %.4x at %d for %.4x at %d, and damaged is %v", got.Value, got.Version, want.Value, want.Version, c.Rows.Damaged())
	}
}

// passedOn returns what a relay passes on of a block that deletes row 0, changes the others and inserts one, all at version 2.
func passedOn(t *testing.T) (*wire.Rows, []coding.Change) {
	changes := []coding.Change{{Row: row.Row{Key: deltaTable.Key(0), Version: 2}}}
	for id := uint64(1); id < roundedRows; id++ {
		changes = append(changes, coding.Change{Row: roundedRow(id, 2), Base: roundedRow(id, 1).Value})
	}
	changes = append(changes, coding.Change{Row: roundedRow(roundedRows, 2)})
	relay, encoder := newRoundedCopy(t, false), new(coding.Encoder)
	block := &wire.Rows{Table: uint64(deltaTable), Block: encoder.Append(nil, deltaTable, changes)}
	block.UpperSum = encoder.UpperSum()
	if err := relay.receive(block); err != nil {
		t.Fatal(err)
	}
	local := relay.receiver.toPassOn(relay.context, block)
	if len(local.Block) == len(block.Block) {
		t.Fatal("the relay passes on the link's code")
	}
	return local, changes
}

func TestAHostAppliesChangesInsertsAndDeletesInTheLocalForm(t *testing.T) {
	block, changes := passedOn(t)
	host := newRoundedCopy(t, true)
	if err := host.receive(block); err != nil {
		t.Fatal(err)
	}
	for _, change := range changes {
		host.expect(change.Row)
	}
	if rows, tombstones, _ := host.Rows.Size(); rows != roundedRows || tombstones != 1 {
		t.Errorf("the host counts %d rows and %d tombstones", rows, tombstones)
	}
}

func TestAHostSkipsOnlyTheRowsInWhichItIsAhead(t *testing.T) {
	block, changes := passedOn(t)
	host, newer, deleted := newRoundedCopy(t, true), roundedRow(3, 9), row.Row{Key: deltaTable.Key(4), Version: 9}
	host.put(newer)
	host.put(deleted)
	if err := host.receive(block); err != nil {
		t.Fatal(err)
	}
	changes[3].Row, changes[4].Row = newer, deleted
	for _, change := range changes {
		host.expect(change.Row)
	}

	behind := newRoundedCopy(t, true)
	table := behind.Rows.Table(deltaTable)
	slot, _ := table.Find(newer.Key)
	table.Set(slot, 1, newer.Value)
	if err := behind.receive(block); err == nil {
		t.Error("a host that has another base of a row that it needs took the block")
	}
}

// The row was deleted and its tombstone dropped, under a frontier that the log records only at the end of its batch.
func TestABlockOfWhichARowWasSkippedCanBeReplayed(t *testing.T) {
	block, _ := passedOn(t)
	host, restarted := newRoundedCopy(t, true), newRoundedCopy(t, true)
	for _, c := range []*roundedCopy{host, restarted} {
		table := c.Rows.Table(deltaTable)
		slot, _ := table.Find(deltaTable.Key(3))
		table.Remove(slot)
	}
	step := &wire.RedoStep{Frontier: 2, Change: &wire.RedoStep_Rows{Rows: block}}
	host.Rows.Advance(2)
	if err := host.receive(block); err != nil {
		t.Fatal(err)
	}
	if err := restarted.Replay(encodeRedo(&wire.RedoBatch{Steps: []*wire.RedoStep{step}, Frontier: 2}), new(coding.Decoder)); err != nil {
		t.Error(err)
	}
}

func TestABitThatFlipsInARowOfTheLocalFormIsNotServed(t *testing.T) {
	block, _ := passedOn(t)
	for name, flip := range map[string]func(r *row.Row){
		"value":     func(r *row.Row) { r.Value[1] ^= 0x40 },
		"version":   func(r *row.Row) { r.Version ^= 2 }, // so that it is ignored
		"key":       func(r *row.Row) { r.Key ^= 1 << 40 },
		"tombstone": func(r *row.Row) { r.Value = nil },
	} {
		host, message := newRoundedCopy(t, true), &wire.Message{Body: &wire.Message_Rows{Rows: block}}
		context := host.receiver.Prepare(host.context, message)
		flip(&context.decoded.rows[5])
		if _, err := host.receiver.Handle(context, message); err == nil && !host.Rows.Damaged() {
			t.Errorf("%s: the flip went unnoticed", name)
		}
	}
}
