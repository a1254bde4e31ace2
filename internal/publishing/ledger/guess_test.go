package ledger

import (
	"io"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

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
