package ledger

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

func TestOnlyTheLogOrASalvageProvesACompletion(t *testing.T) {
	f := newFixture(t)
	logged := f.mustApply(entry.EncodeOpen(noon, entry.Stamp{}))
	f.mustApply(changeOfRow(noon, 1, 1))
	lost, later := logged.Next(noon.Add(time.Minute)), noon.Add(time.Hour)
	expect := func(version row.Version, want Survival) {
		t.Helper()
		var image bytes.Buffer
		if err := errors.Join(f.Freeze().Save(&image), f.Load(0, &image)); err != nil || f.SurvivalOf(table, version) != want {
			t.Fatalf("got %v, want %v: %v", f.SurvivalOf(table, version), want, err)
		}
	}
	f.mustApply(SalvageEntry(later, 11), nil) // its version is above the lost one
	for id := range uint64(2) {
		f.mustApply(Closing(OverrideEntry(later, 7+id, 0)), nil)
		expect(logged, Whole)
		expect(lost, Unsalvaged)
	}
	f.mustApply(SalvagedEntry(later, Salvage{ID: 11}, table, lost-1), nil)
	expect(lost, PartlySalvaged)
	f.mustApply(SalvagedEntry(later, Salvage{ID: 12}, table, lost), nil)
	expect(lost, Whole)
}

func guessFrom(t *testing.T, log ...[]byte) (undoFixture, error) {
	f := undoFixture{fixture: newFixture(t)}
	orphan := &group.Orphan{Whole: true, Terms: []byte("{}"), Entries: func(yield func([]byte, error) bool) {
		for _, data := range log {
			if !yield(data, nil) {
				return
			}
		}
	}}
	_, err := f.Quarantine(0, group.QuarantinedState{Orphan: orphan}, func(partition.CopyID, func(io.Writer) error) error { return nil })
	return f, err
}

func TestAGuessFollowsARollback(t *testing.T) {
	f := beginUndoFixture(t)
	log := [][]byte{CatalogEntry(f.Catalog())}
	apply := func(data []byte, err error) {
		if err != nil {
			t.Fatal(err)
		}
		log = append(log, data)
		_, _ = f.Apply(0, data) // one is refused
	}
	apply(writeEntry(-time.Second, entry.Stamp{}, table, 1, 10))
	apply(writeEntry(time.Second, entry.Stamp{}, table, 1, 66))
	apply(StopEntry("base", 1, noon, false), nil)
	for !f.Stop("base").Finished() {
		apply(f.nextRestore(1 << 20))
	}
	apply(writeEntry(time.Minute, entry.Stamp{}, table, 2, 66))
	apply(StopEntry("base", 2, noon, true), nil)
	apply(writeEntry(time.Minute, entry.Stamp{}, table, 3, 12))
	f.expectRows(table, 10, 0, 12)

	guessed, err := guessFrom(t, log...)
	if err != nil {
		t.Fatal(err)
	}
	guessed.expectRows(table, 10, 0, 12)
}
