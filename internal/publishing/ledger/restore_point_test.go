package ledger

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/undo"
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
