package ledger

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// overridden is a group that had rows 1 and 2 at the fork, and has been overridden. The lost history went on to change rows 1 to 4.
type overridden struct {
	fixture
	lost history.Position
}

var anHourLater = noon.Add(time.Hour)

func newOverridden(t *testing.T) overridden {
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	f.mustApply(changeOfRow(noon, 1, 1))
	fork := f.mustApply(changeOfRow(noon, 2, 1))
	o := overridden{f, f.history.At(fork.Next(noon.Add(time.Minute)))}
	o.override()
	return o
}

func (o overridden) override() { o.mustApply(OverrideEntry(anHourLater, uint64(o.version), 0), nil) }

func (o overridden) change(id uint64, value byte) { o.mustApply(changeOfRow(anHourLater, id, value)) }

func (o overridden) dropTombstones() {
	for _, held := range o.copies {
		held.Partition.DropTombstones(held.Partition.Rows.Table(table), row.Range{}, o.version)
	}
}

// writeMany writes more other rows than the group remembers.
func (o overridden) writeMany() {
	const some = 1 << 14
	for first := uint64(1000); first <= 1000+maxTouched; first += some {
		b := batch.Batch{Table: table, Values: make([]byte, 4*some)}
		for i := range uint64(some) {
			b.IDs = append(b.IDs, first+i)
		}
		o.mustApply(PublishEntry(anHourLater, Stamp{}, b, shape, 0))
	}
}

// expectVerdicts takes those of rows 1 and up, and judges them after a restart.
func (o overridden) expectVerdicts(want ...Verdict) {
	o.t.Helper()
	var image bytes.Buffer
	if err := errors.Join(o.Freeze().Save(&image), o.Load(0, &image)); err != nil {
		o.t.Fatal(err)
	}
	for i, verdict := range want {
		salvaged := row.Row{Key: table.Key(uint64(i + 1)), Version: o.lost.Highest, Value: []byte{9, 0, 0, 0}}
		if got, ok := o.View().Judge(table, []row.Row{salvaged}, o.lost); !ok || got[0].Verdict != verdict {
			o.t.Errorf("row %d: got verdict %v, %v, want %v", i+1, got[0].Verdict, ok, verdict)
		}
	}
}

func TestADeleteAfterAnOverrideOutlastsItsTombstone(t *testing.T) {
	o := newOverridden(t)
	o.change(1, 0)
	o.change(3, 0)
	o.writeMany()
	o.dropTombstones()
	o.expectVerdicts(Superseded, Lost, Superseded, Lost)
}

func TestLaterOverridesHideNoChangeSinceTheFirst(t *testing.T) {
	o := newOverridden(t)
	o.change(1, 2)
	o.change(3, 0)
	for range 2 {
		o.override()
		o.expectVerdicts(Superseded, Lost, Superseded, Lost)
	}
}

func TestADropAfterAnOverrideLetsNoRowBack(t *testing.T) {
	o := newOverridden(t)
	o.mustApply(DropEntry(anHourLater, table))
	o.override()
	salvaged := row.Row{Key: table.Key(1), Version: o.lost.Highest, Value: []byte{9, 0, 0, 0}}
	if got, ok := o.View().Judge(table, []row.Row{salvaged}, o.lost); !ok || got[0].Verdict == Lost {
		t.Errorf("got %v, %v", got, ok)
	}
}

func TestRowsAreInDoubtOnceTheGroupHasForgottenWhichItWrote(t *testing.T) {
	o := newOverridden(t)
	o.change(1, 2)
	o.writeMany()
	o.override()
	o.loadRowsOfAnEarlierRelease()
	o.expectVerdicts(Doubtful, Doubtful)
}

// If both rows were in doubt, `--doubtful take` would undo a publish, and `keep` would leave a lost one out.
func TestASecondOverrideHidesNoChangeHoweverManyRowsWereWritten(t *testing.T) {
	o := newOverridden(t)
	o.change(1, 2)
	o.writeMany()
	o.override()
	o.expectVerdicts(Superseded, Lost)
}

// The drop is no longer the last delete, so the table's own version does not settle it.
func TestADropThatOtherDeletesFollowLetsNoRowBack(t *testing.T) {
	o := newOverridden(t)
	o.mustApply(DropEntry(anHourLater, table))
	o.change(2, 0)
	o.override()
	salvaged := row.Row{Key: table.Key(1), Version: o.lost.Highest, Value: []byte{9, 0, 0, 0}}
	if got, ok := o.View().Judge(table, []row.Row{salvaged}, o.lost); !ok || got[0].Verdict == Lost {
		t.Errorf("got %v, %v", got, ok)
	}
}

func TestADropOfAnotherTablePutsNoRowInDoubt(t *testing.T) {
	o := newOverridden(t)
	o.change(3, 0)
	o.mustApply(DropEntry(anHourLater, row.NewTable("other", row.FP32, 1)))
	for id := range uint64(30) { // so that every partition's horizon passes the drop
		o.change(100+id, 0)
	}
	o.dropTombstones()
	o.expectVerdicts(Lost, Lost, Superseded, Lost)
	o.mustApply(DropEntry(anHourLater, table))
	for id := range uint64(30) {
		o.change(100+id, 0)
	}
	o.dropTombstones()
	o.expectVerdicts(Superseded, Superseded, Superseded, Superseded)
}
