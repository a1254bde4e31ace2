package ledger

import (
	"bytes"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

func TestAFullGroupRefusesOnlyNewRowsAndTellsARetryTheSame(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	f.expectUnchanged(f.writing(stamp(1, 1), 1, 1, 1), nil)
	f.expectUnchanged(f.entryOf(stamp(1, 2), batch.Batch{Table: table, Deletes: []uint64{1}}), nil)
	if got, want := f.View().RowBytes(), int64(2*table.Width()); got != want {
		t.Errorf("two rows and a tombstone count as %d bytes, want %d", got, want)
	}

	// Row 0 exists, row 1 has been deleted, and row 5 is new. So is row 6, but a delete takes no room.
	plain := f.entryOf(stamp(1, 3), batch.Batch{Table: table, IDs: []uint64{0, 1, 5}, Values: bytes.Repeat([]byte{4, 0, 0, 0}, 3), Deletes: []uint64{2, 6}})
	refused := map[uint32]uint64{1: batch.Refused, 2: batch.Refused}
	version := f.expectUnchanged(entry.WithFlags(bytes.Clone(plain), entry.NoNewRows), refused)
	for id := range uint64(7) {
		f.View().Read(table, []row.Key{table.Key(id)}, func(_ int, r row.Row) {
			if isWritten := !r.Deleted() && uint64(r.Version) == version; isWritten != (id == 0) || id != 0 && !r.Deleted() {
				t.Errorf("row %d is %v", id, r)
			}
		})
	}

	// The retry comes to a leader that has room, after row 0 has been deleted. Neither changes the answer.
	f.expectUnchanged(f.entryOf(stamp(1, 4), batch.Batch{Table: table, Deletes: []uint64{0}}), nil)
	if again := f.expectUnchanged(plain, refused); again != version {
		t.Errorf("the retry got version %d, want %d", again, version)
	}
}

func TestTheRetryOfAPublishThatFoundRoomIsNotRefused(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	plain := f.entryOf(stamp(1, 1), batch.Batch{Table: table, IDs: []uint64{0}, Values: []byte{4, 0, 0, 0}})
	f.expectUnchanged(plain, nil)
	f.expectUnchanged(entry.WithFlags(plain, entry.NoNewRows), nil)
}
