package ledger

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// relationAfterRestart judges a state of row 1. A value of zero is a delete.
func (f fixture) relationAfterRestart(version row.Version, value byte, from history.Position) Relation {
	f.t.Helper()
	var image bytes.Buffer
	if err := errors.Join(f.Freeze().Save(&image), f.Load(0, &image)); err != nil {
		f.t.Fatal(err)
	}
	salvaged := row.Row{Key: table.Key(1), Version: version}
	if value != 0 {
		salvaged.Value = []byte{value, 0, 0, 0}
	}
	judged, ok := f.View().Judge(table, []row.Row{salvaged}, Salvage{Position: from})
	if !ok {
		f.t.Fatal("no view")
	}
	return judged[0].Relation
}

// The origin was restored from a backup, rescued the row's second value, and fed that to a region under a late version. Then the folders
// with the third value were found, and overridden. A deposed leader's log, whose last writes nobody acknowledged, looks just the same.
func TestARowThatABackupHadRescuedDoesNotOverwriteACommittedOne(t *testing.T) {
	for _, earlierOverrides := range []int{0, 20} {
		f := newFixture(t)
		for id := range uint64(earlierOverrides) {
			f.mustApply(OverrideEntry(noon, 100+id, 0), nil)
		}
		f.mustApply(TermEntry(3), nil)
		fork := f.mustApply(changeOfRow(noon, 1, 1))
		rescuedAt := fork.Next(noon.Add(time.Minute))
		restored := f.history.Begin(history.Term{ID: 5, After: fork}).At(rescuedAt)
		f.mustApply(changeOfRow(noon.Add(time.Second), 1, 2))
		f.mustApply(changeOfRow(noon.Add(2*time.Second), 1, 3))
		f.mustApply(OverrideEntry(noon.Add(time.Hour), 7, 0), nil)
		if got := f.relationAfterRestart(rescuedAt, 2, restored); got != Conflicting {
			t.Errorf("after %d earlier overrides: got %v", earlierOverrides, got)
		}
	}
}

// The origin was restored and overridden, and a region followed. Then it went back to the folders from before the restore,
// and was overridden again. The region has the backup's value of the row, under the first override's version.
func TestARowThatALostOverrideOnlyRestampedIsNotInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		// before and after say whether the region's history issued a version before its override, and wrote the row after it.
		before, after bool
		want          Relation
	}{
		"only restamped":                   {want: Superseded},
		"written after the override":       {after: true, want: Conflicting},
		"perhaps written ahead of it, too": {before: true, want: Conflicting},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.mustApply(TermEntry(3), nil)
			last := f.mustApply(changeOfRow(noon, 1, 1))
			lost := f.history
			if c.before {
				lost, last = lost.Begin(history.Term{ID: 5, After: last}), last.Next(noon.Add(time.Minute))
			}
			lost = lost.Begin(history.Term{ID: 6, After: last})
			lost.Restamped = last.NextEra(noon.Add(time.Minute))
			version, highest := lost.Restamped, lost.Restamped.Next(noon.Add(2*time.Minute))
			if c.after {
				version = highest
			}
			f.mustApply(changeOfRow(noon.Add(time.Second), 1, 2))
			f.mustApply(OverrideEntry(noon.Add(time.Hour), 8, 1), nil)
			for value := range byte(2) {
				if got := f.relationAfterRestart(version, value, lost.At(highest)); got != c.want {
					t.Errorf("value %d: got %v, want %v", value, got, c.want)
				}
			}
		})
	}
}
