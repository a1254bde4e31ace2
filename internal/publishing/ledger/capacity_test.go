package ledger

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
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

// refusing returns a publish of the first rows to a group that is full.
func (f fixture) refusing(stamp entry.Stamp, values ...byte) []byte {
	return entry.WithFlags(f.writing(stamp, values...), entry.NoNewRows)
}

func TestARetryIsToldOfItsRefusedRowsWhateverHasBecomeOfThem(t *testing.T) {
	deleteAll := func(f fixture) uint64 {
		return f.expectUnchanged(f.entryOf(entry.Stamp{}, batch.Batch{Table: table, Deletes: []uint64{0, 1, 2}}), nil)
	}
	for name, change := range map[string]func(fixture){
		"written by another writer": func(f fixture) { f.expectUnchanged(f.writing(entry.Stamp{}, 3, 3, 3), nil) },
		"written by its own writer": func(f fixture) { f.expectUnchanged(f.writing(stamp(1, 3), 3, 3, 3), nil) },
		"deleted":                   func(f fixture) { deleteAll(f) },
		"older than the horizon": func(f fixture) {
			version := deleteAll(f)
			for _, held := range f.copies {
				held.Partition.Rows.RaiseHorizon(row.Version(version))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.apply(stamp(1, 0), 0, nil)
			f.expectUnchanged(f.writing(stamp(1, 1), 1), nil)
			refused := map[uint32]uint64{1: batch.Refused, 2: batch.Refused}
			f.expectUnchanged(f.refusing(stamp(1, 2), 2, 2, 2), refused)
			change(f)
			f.expectUnchanged(f.writing(stamp(1, 2), 2, 2, 2), refused)
			f.expectUnchanged(f.refusing(stamp(1, 2), 2, 2, 2), refused)
		})
	}
}

// The next leader may have replayed the original over an image in which the refused rows had been written since.
func TestAMemberThatReplayedOverAnImageThatRanAheadTellsRetriesTheSame(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 1))
		original, restored := newFixture(t), newFixture(t)
		original.apply(stamp(1, 0), 0, nil)
		var log [][]byte
		var answers []map[uint32]uint64
		publish := func() {
			var b batch.Batch
			for id := range uint64(100) {
				if choice := random.IntN(8); choice == 0 {
					b.Deletes = append(b.Deletes, id)
				} else if choice == 1 {
					b.IDs, b.Values = append(b.IDs, id), append(b.Values, byte(len(log)), 0, 0, 0)
				}
			}
			b.Table = table
			data := original.entryOf(stamp(1, uint64(len(log)+1)), b)
			if random.IntN(3) > 0 {
				data = entry.WithFlags(data, entry.NoNewRows)
			}
			if _, err := original.Apply(0, data); err != nil {
				t.Fatal(err)
			}
			answer := map[uint32]uint64{}
			for _, position := range original.Unchanged().Positions {
				answer[position] = batch.Refused
			}
			log, answers = append(log, data), append(answers, answer)
		}
		for range 40 + seed {
			publish()
		}
		image, frozenAt := original.Freeze(), len(log)
		saved := &afterEachWrite{call: publish}
		if err := errors.Join(image.Save(saved), restored.Load(0, saved)); err != nil {
			t.Fatal(err)
		}
		if seed%2 == 0 { // it saves an image of its own before it has replayed anything
			var again bytes.Buffer
			if err := errors.Join(restored.Freeze().Save(&again), restored.Load(0, &again)); err != nil {
				t.Fatal(err)
			}
		}
		for _, data := range log[frozenAt:] {
			if _, err := restored.Apply(0, data); err != nil {
				t.Fatal(err)
			}
		}
		for i := max(0, len(log)-remembered); i < len(log); i++ {
			restored.expectUnchanged(log[i], answers[i])
		}
	}
}

func TestADamagedRecordOfRefusedRowsIsNeitherToldNorSaved(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	f.expectUnchanged(f.refusing(stamp(1, 1), 1), map[uint32]uint64{0: batch.Refused})
	image := f.Freeze()
	f.refusedRows.byWriter[stamp(1, 1).Writer][0].Refused[0] ^= 1
	if _, err := f.Apply(0, f.refusing(stamp(1, 1), 1)); !errors.Is(err, group.ErrNotLeader) {
		t.Errorf("the retry got %v", err)
	}
	if err := image.Save(io.Discard); !errors.Is(err, group.ErrMemory) {
		t.Errorf("the save got %v", err)
	}
}

func TestRefusedRowsAreRecordedOnlyWhileTheirPublishCanBeRetried(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	for sequence := range uint64(2 * remembered) {
		f.expectUnchanged(f.refusing(stamp(1, sequence+1), 1), map[uint32]uint64{0: batch.Refused})
	}
	if kept := len(f.refusedRows.byWriter[stamp(1, 1).Writer]); kept != remembered {
		t.Errorf("%d records are kept, want %d", kept, remembered)
	}
	f.apply(stamp(2, 0), 0, nil)
	if f.Freeze(); len(f.refusedRows.byWriter) != 0 {
		t.Errorf("the records of an epoch that has ended are kept")
	}
}
