package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/undo"
	"github.com/larkfeed/freshet/knownbug"
)

func TestRowsThatWaitAsSmallStepsFromBadValuesTakeRoom(t *testing.T) {
	f := beginUndoFixture(t)
	for id := range uint64(2) {
		f.write(-time.Second, id+1, 10)
	}
	f.write(0, 1, 90)
	f.write(0, 2, 90)
	for _, held := range f.copies {
		held.AddRegion("europe") // which is believed to have those bad values
	}
	f.write(0, 1, 91)
	f.write(0, 2, 91)
	f.take(StopEntry("base", 1, noon, false), nil)
	f.take(f.nextRestore(1))
	if restored := f.Stop("base").Counts; restored.Restored != 1 || restored.AddedBytes() != restored.LinkBytes() {
		t.Errorf("with room for one byte it restored %+v", restored)
	}
}

func TestAReleaseHadRowsAtAPointIfOneIsThatOldOrInTheHistory(t *testing.T) {
	f := beginUndoFixture(t)
	expect := func(at time.Duration, want bool) {
		t.Helper()
		query, err := f.View().Query(undo.PointAt(noon.Add(at), f.version), f.version, f.TablesOf("base"))
		if err != nil {
			t.Fatal(err)
		}
		if had, err := f.View().HadRows(f.log.Read, query); had != want || err != nil {
			t.Errorf("at %v it had rows: %t, %v", at, had, err)
		}
	}
	f.write(time.Second, 1, 10)
	expect(0, false)
	expect(time.Minute, true)
	f.write(time.Minute, 1, 11)
	expect(0, false)
	expect(time.Minute, true)
}

// The leader's clock is 5 minutes slow from 12:00 to 12:15. Row 1 has the number of the minute in which it was written.
func TestARollbackToWhenAClockWasSlowIsExactOrRefused(t *testing.T) {
	if knownbug.StillFails(t, `the rows are \[12\], want \[7\]`) {
		return
	}
	f := beginUndoFixture(t)
	f.write(0, 1, 100)
	for minute := 1; minute <= 20; minute++ {
		at := time.Duration(minute) * time.Minute
		if minute < 15 {
			at -= 5 * time.Minute
		}
		f.write(at, 1, byte(minute))
	}
	if !errors.Is(f.checkPoint(8*time.Minute), ErrNotUndoable) {
		f.rollBack(8*time.Minute, 100)
		f.expectRows(table, 7)
	}
}
