package sharing

import (
	"bytes"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

var items, users = row.NewTable("items", row.FP16, 4), row.NewTable("users", row.FP16, 4)

type origin struct {
	Log
	rows *rowset.Set
}

func newOrigin(t *testing.T) *origin {
	o := &origin{rows: rowset.New()}
	t.Cleanup(o.rows.Close)
	o.rows.Table(items)
	return o
}

// write publishes one row as a version of its own.
func (o *origin) write(id row.Table, key row.Key) {
	table, version := o.rows.Table(id), o.rows.Frontier+1
	slot, present := table.Find(key)
	if !present {
		slot = table.Insert(key)
	}
	old := table.Row(slot)
	o.Add(Change{Table: table.Number, Slot: uint32(slot), Key: key, Replaced: old.Version, Floor: o.rows.Frontier}, old.Value)
	table.Set(slot, version, bytes.Repeat([]byte{byte(version)}, id.Width()))
	o.rows.RaiseCeiling(version)
	o.rows.Advance(version)
}

func (o *origin) unsentKeys(at Cursor) (keys []row.Key) {
	for change := range o.Unsent(at) {
		keys = append(keys, change.Key)
	}
	return keys
}

func TestABatchThatIsPartlySentHoldsTheFloorAndOwesOnlyItsRest(t *testing.T) {
	o := newOrigin(t)
	at := o.End()
	o.write(users, 1)
	o.write(items, 2)
	o.write(users, 3)
	o.write(items, 2)
	o.Code(o.rows, 1<<10, new(Scratch))
	o.write(items, 4)
	if block, _ := o.Next(&at); block.Table != items || block.Rows != 1 {
		t.Fatalf("the first block has %d rows of %v", block.Rows, block.Table)
	}
	o.Trim(at)
	if keys := o.unsentKeys(at); !slices.Equal(keys, []row.Key{1, 3, 4}) || o.Oldest(at).Floor != 0 {
		t.Errorf("rows %v are unsent, above floor %d", keys, o.Oldest(at).Floor)
	}
	o.Next(&at)
	if rows, _ := o.Backlog(at); rows != 1 || o.Oldest(at).Floor != 4 {
		t.Errorf("%d rows are unsent, above floor %d", rows, o.Oldest(at).Floor)
	}
}

func TestBasesOutlastTrimmingAndMemoryIsGivenBack(t *testing.T) {
	o := newOrigin(t)
	at := o.End()
	for version := row.Version(1); version < 200; version++ {
		o.write(items, 1)
		if version%7 != 0 {
			continue
		}
		at = o.Skip(at, version-5)
		o.Trim(at)
		o.Shrink()
		if o.Len() != 5 {
			t.Fatalf("the log has %d changes", o.Len())
		}
		for change, base := range o.Unsent(at) {
			if base[0] != byte(change.Replaced) {
				t.Fatalf("version %d has the value of %d", change.Replaced, base[0])
			}
		}
	}
	o.Trim(o.End())
	o.Shrink()
	if kept := o.Shrink(); kept != 0 {
		t.Errorf("an idle log keeps %d bytes", kept)
	}
}

func TestAFlippedBitLosesNoChangeUnnoticed(t *testing.T) {
	for name, flip := range map[string]func(*Log, *Cursor){
		"cursor":   func(_ *Log, at *Cursor) { at.change ^= 2 },
		"coded":    func(l *Log, _ *Cursor) { l.coded.change ^= 1 },
		"slot":     func(l *Log, _ *Cursor) { l.entries.items[1].Slot ^= 1 },
		"floor":    func(l *Log, _ *Cursor) { l.entries.items[0].Floor ^= 1 << 40 },
		"replaced": func(l *Log, _ *Cursor) { l.entries.items[1].Replaced ^= 1 << 40 },
	} {
		t.Run(name, func(t *testing.T) {
			o := newOrigin(t)
			at := o.End()
			o.write(items, 1)
			o.write(items, 2)
			flip(&o.Log, &at)
			if !o.HasUnsent(at) || o.Oldest(at).Floor != 0 {
				t.Error("the frontier may pass the changes")
			}
			o.Code(o.rows, 1<<10, new(Scratch))
			if _, found := o.Next(&at); found || !o.Damaged() {
				t.Error("the log goes on")
			}
		})
	}
}

func TestRowsThatAreDearerThanExpectedMakeNoBlockTooLarge(t *testing.T) {
	const rows, blockBytes = 500, 200
	o := newOrigin(t)
	var at Cursor
	for range 2 {
		at = o.End()
		o.Trim(at)
		for id := range uint64(rows) {
			o.write(items, items.Key(id))
		}
	}
	o.codedShare = 0.01
	o.Code(o.rows, blockBytes, new(Scratch))
	for sent := 0; sent < rows; {
		block, found := o.Next(&at)
		sent += block.Rows
		if unsent := len(o.unsentKeys(at)); !found || len(block.Data) > 2*blockBytes || unsent != rows-sent {
			t.Fatalf("after a block of %d bytes, %d rows are sent and %d unsent", len(block.Data), sent, unsent)
		}
	}
}
