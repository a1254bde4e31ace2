package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// yielding returns a publish without flags as a leader of 4783cbfe amended it.
func yielding(publish []byte, above row.Version) []byte {
	const yields = 1 << 4
	return entry.WithFlags(binary.LittleEndian.AppendUint64(bytes.Clone(publish), uint64(above)), yields)
}

func TestASecondCopyYieldsOnlyTheRowsThatOthersHaveWrittenSinceItsRefusal(t *testing.T) {
	f := newFixture(t)
	other := func(sequence uint64) entry.Stamp { return entry.Stamp{Writer: "other", Epoch: 1, Sequence: sequence} }
	f.apply(stamp(1, 0), 0, nil)
	f.apply(other(0), 0, nil)
	f.expectUnchanged(f.writing(other(1), 1, 1, 1, 1), nil)
	refusal := f.apply(entry.Stamp{}, 0, nil)
	theirs := f.expectUnchanged(f.writing(other(2), 2, 2, 2), nil)
	f.expectUnchanged(f.writing(stamp(1, 1), 3), nil)

	// Row 0 is its own, rows 1 and 2 are the other's, row 3 is from before the refusal, and row 4 is new.
	rows := batch.Batch{Table: table, IDs: []uint64{0, 1, 3, 4}, Values: bytes.Repeat([]byte{4, 0, 0, 0}, 4), Deletes: []uint64{2}}
	plain := f.entryOf(stamp(1, 2), rows)
	yielded := map[uint32]uint64{1: refusal, 4: refusal}
	version := f.expectUnchanged(yielding(plain, row.Version(refusal)), yielded)
	for id, want := range []uint64{version, theirs, theirs, version, version} {
		f.View().Read(table, []row.Key{table.Key(uint64(id))}, func(_ int, r row.Row) {
			if r.Deleted() || uint64(r.Version) != want {
				t.Errorf("row %d is %v, want version %d", id, r, want)
			}
		})
	}

	// The retry comes to another leader, which has loaded an image and knows of no refusal.
	var image bytes.Buffer
	if err := f.Freeze().Save(&image); err != nil {
		t.Fatal(err)
	}
	loaded := newFixture(t)
	if err := loaded.Load(0, &image); err != nil {
		t.Fatal(err)
	}
	if again := loaded.expectUnchanged(plain, yielded); again != version {
		t.Errorf("the retry got version %d, want %d", again, version)
	}
}

func TestASecondCopyIsRefusedIfItsWritersOwnRowsCannotBeToldFromOthers(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	refusal := row.Version(f.apply(entry.Stamp{}, 0, nil))
	for sequence := range uint64(remembered) {
		f.apply(stamp(1, 1+sequence), 1, nil)
	}
	if _, err := f.Apply(0, yielding(f.entry(stamp(1, 1+remembered), 2), refusal)); !errors.Is(err, ErrEarly) {
		t.Errorf("it got %v", err)
	}
}
