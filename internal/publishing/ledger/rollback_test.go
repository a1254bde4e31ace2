package ledger

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/undo"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

var retrainedTable = row.NewTable("items@v2", row.FP16, 2)

// undoFixture is a ledger with a history. Its times are counted from noon.
type undoFixture struct {
	fixture
	folder *disk.Memory
	log    *undo.Log
}

func newUndoFixture(t *testing.T, folder *disk.Memory) undoFixture {
	store, err := undo.Open(folder, 1)
	if err != nil {
		t.Fatal(err)
	}
	store.SetLength(30 * time.Minute)
	f := undoFixture{newFixture(t), folder, store.Log(0)}
	f.SetUndoLog(f.log)
	return f
}

func beginUndoFixture(t *testing.T) undoFixture {
	f := newUndoFixture(t, disk.NewMemory())
	f.Reset(0)
	f.take(CatalogEntry(&catalog.Catalog{Tables: map[string]row.Table{"items": table, "items@v2": retrainedTable}}), nil)
	f.take(entry.EncodeOpen(noon.Add(-time.Hour), entry.Stamp{}))
	return f
}

func (f undoFixture) take(data []byte, err error) {
	f.t.Helper()
	if err == nil {
		_, err = f.Apply(0, data)
	}
	if err != nil {
		f.t.Fatal(err)
	}
}

// writeEntry sets a row to a value, or with zero deletes it.
func writeEntry(at time.Duration, stamp entry.Stamp, to row.Table, id uint64, value byte) ([]byte, error) {
	b := batch.Batch{Table: to, IDs: []uint64{id}, Values: []byte{value, 0, 0, 0}}
	if value == 0 {
		b = batch.Batch{Table: to, Deletes: []uint64{id}}
	}
	return entry.EncodePublish(noon.Add(at), stamp, b, shape, 0)
}

func (f undoFixture) write(at time.Duration, id uint64, value byte) {
	f.t.Helper()
	f.take(writeEntry(at, entry.Stamp{}, table, id, value))
}

func (f undoFixture) nextRestore(maxBytes int) ([]byte, error) {
	data, _, err := f.View().RestoreEntry(f.version.Time(), f.Stop("base"), f.log.Read, maxBytes)
	return data, err
}

func (f undoFixture) rollBack(to time.Duration, maxBytes int) {
	f.t.Helper()
	f.take(StopEntry("base", f.Stop("base").ID+1, noon.Add(to), false), nil)
	for !f.Stop("base").Finished() {
		f.take(f.nextRestore(maxBytes))
	}
}

// expectRows takes the values of the rows from 1 on.
func (f undoFixture) expectRows(of row.Table, want ...byte) {
	f.t.Helper()
	got := make([]byte, len(want))
	for i := range want {
		f.View().Read(of, []row.Key{of.Key(uint64(i + 1))}, func(_ int, r row.Row) { copy(got[i:i+1], r.Value) })
	}
	if !bytes.Equal(got, want) {
		f.t.Fatalf("the rows are %v, want %v", got, want)
	}
}

func (f undoFixture) dropTombstones() {
	for _, held := range f.copies {
		held.Partition.DropTombstones(held.Partition.Rows.Table(table), row.Range{}, f.version)
	}
}

func (f undoFixture) checkPoint(to time.Duration) error {
	query, err := f.View().Query(undo.PointAt(noon.Add(to), f.version), f.version, f.TablesOf("base"))
	if err == nil {
		_, err = f.View().Count(f.log.Read, query)
	}
	return err
}

func TestARollbackUndoesWritesDeletesAndNewRowsOfOneRelease(t *testing.T) {
	for _, maxBytes := range []int{1, 1 << 20} {
		f := beginUndoFixture(t)
		for id := range uint64(4) {
			f.write(-time.Second, id+1, 10)
		}
		f.write(0, 1, 11)
		f.write(0, 2, 0)
		f.write(0, 3, 0)
		f.write(time.Second, 5, 11)
		f.take(writeEntry(time.Second, entry.Stamp{}, retrainedTable, 1, 77))
		f.dropTombstones()
		f.write(time.Minute, 1, 12)
		f.write(time.Minute, 3, 12) // which now looks like a row that never existed

		f.rollBack(0, maxBytes)
		f.expectRows(table, 10, 10, 10, 10, 0)
		f.expectRows(retrainedTable, 77)
		f.rollBack(time.Minute, maxBytes) // so a rollback can itself be undone
		f.expectRows(table, 11, 0, 0, 10, 11)
	}
}

func TestARestoringEntryAppliesOnlyToTheStopThatItWasMadeFrom(t *testing.T) {
	f := beginUndoFixture(t)
	f.write(-time.Second, 1, 10)
	f.write(0, 1, 11)
	f.take(StopEntry("base", 1, noon, false), nil)
	late, err := f.nextRestore(100)
	f.take(late, err)
	if _, err := f.Apply(0, late); !errors.Is(err, ErrSuperseded) {
		t.Errorf("a repeat: %v", err)
	}
	f.take(StopEntry("base", 2, noon, true), nil)
	f.write(time.Second, 1, 12)
	for _, data := range [][]byte{late, StopEntry("base", 1, noon, false)} {
		if _, err := f.Apply(0, data); !errors.Is(err, ErrSuperseded) {
			t.Errorf("an entry from before the writers went on: %v", err)
		}
	}
	f.expectRows(table, 12)
}

func TestAStopOutlastsAnImageAndRefusesEveryEarlierWriter(t *testing.T) {
	original := beginUndoFixture(t)
	original.take(StopEntry("base", 10, noon, false), nil)
	f := newUndoFixture(t, disk.NewMemory())
	var image bytes.Buffer
	if err := errors.Join(original.Freeze().Save(&image), f.Load(0, &image)); err != nil {
		t.Fatal(err)
	}
	try := func(epoch uint64, to row.Table, want error) {
		t.Helper()
		f.take(entry.EncodeOpen(noon, stamp(epoch, 0)))
		data, _ := writeEntry(0, stamp(epoch, 1), to, 1, 1)
		if _, err := f.Apply(0, data); !errors.Is(err, want) {
			t.Errorf("a publish in epoch %d: got %v, want %v", epoch, err, want)
		}
	}
	try(5, table, ErrStopped)
	try(15, table, ErrStopped)
	try(16, retrainedTable, nil)
	f.take(StopEntry("base", 20, noon, true), nil)
	try(17, table, ErrStopped)
	try(21, table, nil)
}

func TestHistoryOutlastsALossOfPowerAfterAnImageThatRanAhead(t *testing.T) {
	for seed := range uint64(20) {
		original := beginUndoFixture(t)
		original.write(-time.Second, 1, 10)
		original.write(-time.Second, 2, 10)
		image := original.Freeze()
		original.write(0, 1, 11)
		var saved bytes.Buffer
		if err := image.Save(&saved); err != nil {
			t.Fatal(err)
		}
		original.write(0, 2, 11)

		restarted := newUndoFixture(t, original.folder.Crash(rand.New(rand.NewPCG(seed, 0))))
		fetched := newUndoFixture(t, disk.NewMemory())
		for _, f := range []undoFixture{restarted, fetched} {
			if err := f.Load(0, bytes.NewReader(saved.Bytes())); err != nil {
				t.Fatal(err)
			}
			f.write(0, 1, 11)
			f.write(0, 2, 11)
		}
		restarted.rollBack(0, 100)
		restarted.expectRows(table, 10, 10)
		if err := fetched.checkPoint(0); !errors.Is(err, undo.ErrGap) {
			t.Fatalf("a member that never saw row 1's old value: %v", err)
		}
	}
}

func TestNoRollbackPassesWhatHistoryDoesNotRecord(t *testing.T) {
	for name, event := range map[string]func(undoFixture){
		"a drop":       func(f undoFixture) { f.take(DropEntry(noon.Add(90*time.Second), table)) },
		"an override":  func(f undoFixture) { f.take(OverrideEntry(noon.Add(90*time.Second), 7, 0), nil) },
		"a slow clock": func(f undoFixture) { f.write(90*time.Second-time.Hour, 1, 11) },
		"a fast clock": func(f undoFixture) {
			f.write(110*time.Second, 1, 11)
			f.write(40*time.Second, 1, 12)
		},
	} {
		f := beginUndoFixture(t)
		f.write(0, 1, 10)
		event(f)
		f.write(115*time.Second, 1, 13)
		f.write(2*time.Minute, 1, 14)
		if err := f.checkPoint(time.Minute); !errors.Is(err, ErrNotUndoable) {
			t.Errorf("a rollback past %s: %v", name, err)
		}
		f.rollBack(2*time.Minute, 100)
		f.expectRows(table, 13)
	}
}

func TestATableIsNotDroppedWhileItIsRestored(t *testing.T) {
	f := beginUndoFixture(t)
	f.write(0, 1, 10)
	f.take(StopEntry("base", 1, noon, false), nil)
	drop, _ := DropEntry(noon, table)
	if _, err := f.Apply(0, drop); !errors.Is(err, ErrStopped) {
		t.Errorf("the drop: %v", err)
	}
}

func TestRowsThatWaitForEveryLinkAreRestoredFirstAndTakeNoRoom(t *testing.T) {
	f := beginUndoFixture(t)
	for id := range uint64(3) {
		f.write(-time.Second, id+1, 10)
	}
	f.write(0, 1, 11)
	for _, held := range f.copies {
		held.AddRegion("europe") // which is believed to have all rows so far
	}
	f.write(0, 2, 11)
	f.write(0, 3, 11)
	f.take(StopEntry("base", 1, noon, false), nil)
	f.take(f.nextRestore(1))
	f.expectRows(table, 11, 10, 10)
}
