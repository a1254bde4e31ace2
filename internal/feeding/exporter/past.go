package exporter

// What an override went on without may come back long afterwards, and a rescue must then know which rows the group has
// written or deleted since. An override hides that, by giving all rows one version and raising the horizon to it.
//
// But the store keeps the version that each row was written at, and the set that of the newest tombstone which it has
// dropped. So an image carries both, and after an override a copy keeps its tombstones for as long as they take little room.
// None of this shows in a row, a feed or a digest, so members may differ in it. One that knows less only has more doubts.

import (
	"encoding/binary"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

const (
	// pastRows is about how many rows are looked at under the lock at a time.
	pastRows = 4 << 10
	// pastRowBytes holds a key and a version.
	pastRowBytes = 16
	// rowsPerSpared is how many times as much memory as the spared tombstones the live rows must take.
	rowsPerSpared = 16
	// slotBytes is about what a row or a tombstone takes beside the width of its table.
	slotBytes = 30
)

// sparesTombstones is replica.Copy's. Once one from after the override has been dropped, there is no use in keeping the others.
func sparesTombstones(rows *rowset.Set) bool {
	if rows.Restamped == 0 || rows.Horizon != rows.Restamped {
		return false
	}
	var live, dead int64
	for _, table := range rows.Tables() {
		size := int64(slotBytes + table.ID().Width())
		live, dead = live+size*int64(table.Len()-table.Tombstones()), dead+size*int64(table.Tombstones())
	}
	return dead*rowsPerSpared <= live
}

// savePast must follow the rows, so that Swept covers every tombstone that they lack.
func (c *Copy) savePast(w io.Writer, rows *rowset.Set) error {
	c.RLock()
	restamped, swept := rows.Restamped, rows.Swept
	c.RUnlock()
	if restamped == 0 {
		return nil
	}
	past := &wire.Past{Swept: uint64(swept)}
	hides := func(table *rowset.Table) bool { return table.Restamped() != 0 }
	for cursor, more := (rowset.Cursor{}), true; more; {
		if past.Table == 0 || len(past.Rows) > 0 {
			if _, err := protodelim.MarshalTo(w, &wire.Backlog{Past: past}); err != nil {
				return err
			}
		}
		c.RLock()
		table, keys := cursor.Next(rows, pastRows, hides)
		if more = table != nil; more {
			past = &wire.Past{Table: uint64(table.ID()), Rows: appendHidden(past.Rows[:0], rows, table, keys)}
		}
		damaged := rows.Damaged()
		c.RUnlock()
		if damaged {
			return rowset.ErrDamaged
		}
	}
	return nil
}

// appendHidden adds the rows whose versions an override has raised.
func appendHidden(packed []byte, rows *rowset.Set, table *rowset.Table, keys row.Range) []byte {
	for slot := range table.Scan(keys.Keys()) {
		if written := table.Written(slot); written < table.Restamped() {
			if r := rows.Read(table, slot); !r.Deleted() {
				packed = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(packed, uint64(r.Key)), uint64(written))
			}
		}
	}
	return packed
}

// loadPast changes no row's version. A row that was written between the saving of the rows and that of
// their past has a past that is not below the image's override, and is passed over: the log will write it again.
func loadPast(rows *rowset.Set, past *wire.Past) {
	if past.Table == 0 {
		rows.Swept = row.Version(past.Swept)
		return
	}
	table := rows.Existing(row.Table(past.Table))
	if table == nil || len(past.Rows)%pastRowBytes != 0 {
		return
	}
	for packed := range slices.Chunk(past.Rows, pastRowBytes) {
		slot, present := table.Find(row.Key(binary.LittleEndian.Uint64(packed)))
		written := row.Version(binary.LittleEndian.Uint64(packed[8:]))
		if !present || written == 0 || written >= rows.Restamped {
			continue
		}
		if r := rows.Read(table, slot); !rows.Damaged() && !r.Deleted() && r.Version == rows.Restamped {
			table.Restamp(rows.Restamped)
			table.Backdate(slot, written)
		}
	}
}
