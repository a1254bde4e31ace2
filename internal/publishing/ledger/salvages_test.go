package ledger

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// forked is a group that had rows 1 and 2 at noon. A lost history went on from there, in a term of its own.
type forked struct {
	fixture
	fork row.Version
	lost history.History
}

var afterTheLoss = noon.Add(time.Hour)

func newForked(t *testing.T) forked {
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	f.mustApply(changeOfRow(noon, 1, 1))
	fork := f.mustApply(changeOfRow(noon, 2, 1))
	return forked{f, fork, f.history.Begin(history.Term{ID: 5, After: fork})}
}

// lostAt returns a version of the lost history, so many minutes after noon.
func (f forked) lostAt(minute int) row.Version {
	return f.fork.Next(noon.Add(time.Duration(minute) * time.Minute))
}

func (f forked) salvageUpTo(minute int) Salvage {
	return Salvage{ID: uint64(minute), Position: f.lost.At(f.lostAt(minute))}
}

func (f forked) rescue(from Salvage, id uint64, value byte) {
	data, err := changeOfRow(afterTheLoss, id, value)
	f.mustApply(entry.AsRescue(data, f.mustApply(SalvageEntry(afterTheLoss, from.ID), nil)), err)
}

func (f forked) reload() {
	var image bytes.Buffer
	if err := errors.Join(f.Freeze().Save(&image), f.Load(0, &image)); err != nil {
		f.t.Fatal(err)
	}
}

// writtenAt returns a row that the lost history wrote.
func (f forked) writtenAt(id uint64, minute int) row.Row {
	return row.Row{Key: table.Key(id), Version: f.lostAt(minute), Value: []byte{99, 0, 0, 0}}
}

func (f forked) expectJudged(salvaged row.Row, from Salvage, want Relation, stands bool) {
	f.t.Helper()
	f.reload()
	if got, ok := f.View().Judge(table, []row.Row{salvaged}, from); !ok || got[0].Relation != want || got[0].Stands != stands {
		f.t.Errorf("row %d is judged %+v, want %v and %t", table.ID(salvaged.Key), got, want, stands)
	}
}

func TestAMergeTakesARowThatOnlyTheSalvagedHistoryChanged(t *testing.T) {
	f := newForked(t)
	for id := range uint64(2) {
		f.mustApply(changeOfRow(afterTheLoss, 2, 2))
		raised := f.mustApply(OverrideEntry(afterTheLoss, 7+id, 0), nil)
		f.expectJudged(f.writtenAt(1, 1), f.salvageUpTo(1), Mergeable, false)
		f.expect(1, uint64(raised))
	}
}

func TestOnlyWhatAWriterChangedSinceARestartOrOverrideStands(t *testing.T) {
	for name, interruption := range map[string][]byte{"override": OverrideEntry(afterTheLoss, 7, 0), "restart": TermEntry(TermID(8, true))} {
		t.Run(name, func(t *testing.T) {
			const inTheTail, salvaged, trained, deleted = 1, 2, 3, 4
			f := newForked(t)
			f.mustApply(changeOfRow(noon, inTheTail, 2))
			f.mustApply(interruption, nil)
			f.rescue(f.salvageUpTo(1), salvaged, 2)
			f.mustApply(changeOfRow(afterTheLoss, trained, 2))
			f.mustApply(changeOfRow(afterTheLoss, deleted, 0))
			f.rescue(f.salvageUpTo(1), 5, 2)
			f.mustApply(OverrideEntry(afterTheLoss, 9, 0), nil)
			for id, stands := range map[uint64]bool{inTheTail: false, salvaged: false, trained: true, deleted: true} {
				f.expectJudged(f.writtenAt(id, 2), f.salvageUpTo(2), Conflicting, stands)
			}
		})
	}
}

func TestANewerSalvageOutdatesOnlyItsOwnHistoryUpToItsFrontier(t *testing.T) {
	f := newForked(t)
	f.mustApply(SalvagedEntry(afterTheLoss, f.salvageUpTo(9), table, f.lostAt(5)), nil)
	f.expectJudged(f.writtenAt(3, 5), f.salvageUpTo(6), Conflicting, true)
	f.expectJudged(f.writtenAt(3, 6), f.salvageUpTo(6), Mergeable, false)
	f.expectJudged(f.writtenAt(3, 5), f.salvageUpTo(9), Lost, false)
	f.lost = f.history.At(f.fork).Begin(history.Term{ID: 11, After: f.fork})
	f.expectJudged(f.writtenAt(3, 5), f.salvageUpTo(6), Mergeable, false)
}

func TestTheLostDeleteOfARowThatTheGroupNeverHadIsMadeOnce(t *testing.T) {
	f := newForked(t)
	deleted := row.Row{Key: table.Key(3), Version: f.lostAt(2)}
	f.expectJudged(deleted, f.salvageUpTo(2), Lost, false)
	f.rescue(f.salvageUpTo(2), 3, 0)
	f.expectJudged(deleted, f.salvageUpTo(2), Same, false)
	f.expectJudged(f.writtenAt(3, 1), f.salvageUpTo(1), Conflicting, false)
}

func TestATrainersNewRowIsNotTakenForAnotherSalvages(t *testing.T) {
	f := newForked(t)
	f.rescue(f.salvageUpTo(1), 3, 2)
	f.mustApply(changeOfRow(afterTheLoss, 4, 2))
	f.rescue(f.salvageUpTo(1), 5, 2)
	for id, want := range map[uint64]Relation{3: Unknown, 4: Superseded, 5: Unknown} {
		f.expectJudged(row.Row{Key: table.Key(id)}, f.salvageUpTo(2), want, false)
	}
}

func (f forked) expectVerdicts(salvaged row.Row, from Salvage, merge, rebase Verdict) {
	f.t.Helper()
	f.reload()
	got, ok := f.View().Judge(table, []row.Row{salvaged}, from)
	if !ok || got[0].Relation != Mergeable && got[0].Relation != Conflicting || got[0].Merge != merge || got[0].Rebase != rebase {
		f.t.Errorf("row %d is judged %+v, want %v for a merge and %v for a rebase", table.ID(salvaged.Key), got, merge, rebase)
	}
}

// Row 1 was deleted, and row 3 never was there. Once the tombstone is gone, the group is the same as if it were the other way round.
func TestNoRowThatTheGroupLacksIsDecidedOnceItHasForgottenADelete(t *testing.T) {
	f := newForked(t)
	f.mustApply(OverrideEntry(afterTheLoss, 7, 0), nil)
	f.mustApply(changeOfRow(afterTheLoss, 1, 0))
	f.expectVerdicts(f.writtenAt(1, 1), f.salvageUpTo(1), Keep, Keep)
	f.expectVerdicts(f.writtenAt(3, 1), f.salvageUpTo(1), Take, Take)
	for _, held := range f.copies {
		held.Partition.DropTombstones(held.Partition.Rows.Table(table), row.Range{}, f.version)
		held.Partition.Rows.RaiseHorizon(f.version) // as deletes in the other partitions would
	}
	f.expectVerdicts(f.writtenAt(1, 1), f.salvageUpTo(1), Unproven, Unproven)
	f.expectVerdicts(f.writtenAt(3, 1), f.salvageUpTo(1), Unproven, Unproven)
	f.expectVerdicts(f.writtenAt(2, 1), f.salvageUpTo(1), Take, Take)
}

func TestOnlyAWritersOwnVersionDecidesARowOfATableThatWasComparedSinceTheFork(t *testing.T) {
	const untouched, salvaged, trained, absent = 1, 2, 3, 4
	f := newForked(t)
	f.fork = f.mustApply(ComparisonEntry(noon, []row.Table{table}), nil) // which the lost history had too
	f.lost = f.history.Begin(history.Term{ID: 5, After: f.fork})
	f.mustApply(OverrideEntry(afterTheLoss, 7, 0), nil)
	f.rescue(f.salvageUpTo(1), salvaged, 2)
	f.mustApply(changeOfRow(afterTheLoss, trained, 2))
	expect := func(unlessCompared Verdict) {
		t.Helper()
		f.expectVerdicts(f.writtenAt(untouched, 2), f.salvageUpTo(2), unlessCompared, unlessCompared)
		f.expectVerdicts(f.writtenAt(absent, 2), f.salvageUpTo(2), unlessCompared, unlessCompared)
		f.expectVerdicts(f.writtenAt(salvaged, 2), f.salvageUpTo(2), Keep, unlessCompared)
		f.expectVerdicts(f.writtenAt(trained, 2), f.salvageUpTo(2), Keep, Keep)
	}
	expect(Take)
	f.mustApply(ComparisonEntry(afterTheLoss, []row.Table{table}), nil)
	expect(Unproven)
}

func TestAFencedWritersComparisonPutsNoSalvageInDoubt(t *testing.T) {
	f := newForked(t)
	f.mustApply(Closing(OverrideEntry(afterTheLoss, 7, 0)), nil)
	if _, err := f.Apply(0, ComparisonEntry(afterTheLoss, []row.Table{table})); !errors.Is(err, ErrClosed) {
		t.Errorf("the closed group answered %v", err)
	}
	f.expectJudged(f.writtenAt(1, 1), f.salvageUpTo(1), Lost, false)
}

func TestARebaseSparesASalvagedRowThatATrainerGaveItsOwnBytes(t *testing.T) {
	f := newForked(t)
	f.mustApply(OverrideEntry(afterTheLoss, 7, 0), nil)
	f.rescue(f.salvageUpTo(1), 1, 2)
	f.reload()
	same, err := changeOfRow(afterTheLoss, 1, 2)
	f.mustApply(entry.WithFlags(same, entry.SkipUnchanged), err)
	f.expectVerdicts(f.writtenAt(1, 2), f.salvageUpTo(2), Keep, Keep)
}

func TestARowOfATermsOtherFutureIsNotTakenForAnOldOne(t *testing.T) {
	f := newForked(t)
	f.mustApply(changeOfRow(afterTheLoss, 2, 2))
	otherFuture := Salvage{ID: 1, Position: f.history.At(f.lostAt(1))}
	f.expectVerdicts(f.writtenAt(1, 1), otherFuture, Unproven, Unproven)
	f.expectJudged(f.writtenAt(2, 1), otherFuture, Superseded, false)
}

func TestAMergeAddsARowThoughAnotherWasDeletedBeforeTheOverride(t *testing.T) {
	f := newForked(t)
	f.mustApply(TermEntry(TermID(8, true)), nil)
	f.mustApply(changeOfRow(afterTheLoss, 1, 0))
	f.mustApply(OverrideEntry(afterTheLoss, 7, 0), nil)
	f.expectJudged(f.writtenAt(3, 1), f.salvageUpTo(1), Mergeable, false)
}

// hours returns a function that lets one pass, with all rows on disk.
func (f forked) hours() func() {
	var now time.Duration
	return func() {
		for _, held := range f.copies {
			held.Saved(f.version)
		}
		for range 360 {
			now += 10 * time.Second
			f.node.Tick(now)
		}
	}
}

func TestALateSalvageIsJudgedExactlyWhileFewRowsHaveBeenDeleted(t *testing.T) {
	f := newForked(t)
	waitAnHour := f.hours()
	changeRows := func(count uint64, value byte) {
		for id := range count {
			f.mustApply(changeOfRow(afterTheLoss, 10+id, value))
		}
	}
	f.mustApply(OverrideEntry(afterTheLoss, 7, 0), nil)
	changeRows(2000, 1)
	changeRows(20, 0)
	f.reload()
	waitAnHour()
	f.expectJudged(f.writtenAt(3, 1), f.salvageUpTo(1), Mergeable, false)
	f.expectJudged(f.writtenAt(10, 1), f.salvageUpTo(1), Conflicting, true)

	changeRows(500, 0)
	waitAnHour()
	for _, held := range f.copies {
		if _, left, _ := held.Partition.Rows.Size(); left > 0 {
			t.Errorf("%d tombstones are left of a quarter of the rows", left)
		}
	}
}

func TestAGroupKeepsItsTombstonesUntilItIsReopened(t *testing.T) {
	f := newForked(t)
	waitAnHour := f.hours()
	f.mustApply(TermEntry(TermID(8, true)), nil)
	for id := range uint64(20) {
		f.mustApply(changeOfRow(afterTheLoss, 10+id, 0))
	}
	f.mustApply(Closing(OverrideEntry(afterTheLoss, 7, 0)), nil)
	waitAnHour()
	f.expectJudged(f.writtenAt(3, 1), f.salvageUpTo(1), Mergeable, false)
	f.mustApply(f.ReopenEntry(), nil)
	waitAnHour()
	f.expectJudged(f.writtenAt(3, 1), f.salvageUpTo(1), Conflicting, true)
}

func TestOnlyARowsFirstWriteAfterARestartTakesAVersionForItsOwnBytes(t *testing.T) {
	f := newFixture(t)
	writeSameBytes := func(sequence uint64) uint64 {
		return uint64(f.mustApply(entry.WithFlags(f.entry(stamp(1, sequence), 1), entry.SkipUnchanged), nil))
	}
	f.apply(stamp(1, 0), 0, nil)
	first := writeSameBytes(1)
	for n, term := range [][]byte{RegisteringTermEntry(TermID(4, false)), append(TermEntry(TermID(8, true)), keepsRegister)} {
		f.mustApply(term, nil) // an election, and a restart in a stored log
		writeSameBytes(2 + uint64(n))
		f.expect(1, first)
	}
	f.mustApply(RegisteringTermEntry(TermID(16, true)), nil)
	if writeSameBytes(3); !slices.Equal(f.Unchanged().Versions, []uint64{first}) {
		t.Errorf("a retry from before the restart is told %+v, want version %d", f.Unchanged(), first)
	}
	renewed := writeSameBytes(4)
	writeSameBytes(5)
	f.expect(1, renewed)
}

func TestAMergeSparesARowThatATrainerGaveItsOwnBytesOnABackup(t *testing.T) {
	f := newForked(t)
	f.mustApply(RegisteringTermEntry(TermID(8, true)), nil)
	f.reload()
	data, err := changeOfRow(afterTheLoss, 1, 1)
	f.mustApply(entry.WithFlags(data, entry.SkipUnchanged), err)
	f.mustApply(OverrideEntry(afterTheLoss, 7, 0), nil)
	f.expectJudged(f.writtenAt(1, 1), f.salvageUpTo(1), Conflicting, true)
}
