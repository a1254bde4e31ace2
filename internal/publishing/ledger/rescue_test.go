package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

func (f fixture) mustApply(data []byte, err error) row.Version {
	f.t.Helper()
	var version uint64
	if err == nil {
		version, err = f.Apply(0, data)
	}
	if err != nil {
		f.t.Fatal(err)
	}
	return row.Version(version)
}

// changeOfRow writes a value to a row, or deletes it if the value is zero.
func changeOfRow(wall time.Time, id uint64, value byte) ([]byte, error) {
	b := batch.Batch{Table: table, IDs: []uint64{id}, Values: []byte{value, 0, 0, 0}}
	if value == 0 {
		b = batch.Batch{Table: table, Deletes: []uint64{id}}
	}
	return entry.EncodePublish(wall, entry.Stamp{}, b, shape, 0)
}

func TestASalvagedRowIsJudgedFromTheFork(t *testing.T) {
	const id, other, salvagedValue = 1, 2, 99
	lostAt := noon.Add(time.Minute)
	before, after := lostAt.Add(-time.Second), lostAt.Add(time.Second)
	write := func(wall time.Time, id uint64, value byte) func(fixture) {
		return func(f fixture) { f.mustApply(changeOfRow(wall, id, value)) }
	}
	override := func(f fixture) { f.mustApply(OverrideEntry(after, 7, 0), nil) }
	dropTombstones := func(f fixture) {
		for _, held := range f.copies {
			held.Partition.DropTombstones(held.Partition.Rows.Table(table), row.Range{}, f.version)
		}
	}
	reload := func(f fixture) {
		var image bytes.Buffer
		if err := errors.Join(f.Freeze().Save(&image), f.Load(0, &image)); err != nil {
			f.t.Fatal(err)
		}
	}
	rescue := func(salvageID, id uint64) func(fixture) {
		return func(f fixture) {
			judgedAt := f.mustApply(SalvageEntry(after, salvageID), nil)
			data, err := changeOfRow(after, id, 5)
			f.mustApply(entry.AsRescue(data, judgedAt), err)
		}
	}
	announce := func(salvageID uint64) func(fixture) {
		return func(f fixture) { f.mustApply(SalvageEntry(after, salvageID), nil) }
	}
	writeSameBytes := func(f fixture) {
		data, err := changeOfRow(after, id, 1)
		f.mustApply(entry.WithFlags(data, entry.SkipUnchanged), err)
	}
	open := func(writer string, epoch uint64) func(fixture) {
		return func(f fixture) { f.mustApply(entry.EncodeOpen(after, entry.Stamp{Writer: writer, Epoch: epoch})) }
	}
	drop := func(table row.Table) func(fixture) {
		return func(f fixture) { f.mustApply(DropEntry(after, table)) }
	}
	const this, another = 11, 12
	type steps = []func(fixture)
	for name, c := range map[string]struct {
		shared, since steps
		// old says that the salvaged row is from before the fork.
		old, guessed bool
		want         Relation
	}{
		"only the lost history has the row":         {want: Lost},
		"the group has an older value":              {shared: steps{open("a", 1), write(noon, id, 1)}, want: Lost},
		"the group has the same value":              {shared: steps{write(noon, id, salvagedValue)}, want: Same},
		"overrides have raised the older value":     {shared: steps{write(noon, id, 1)}, since: steps{override, override, reload}, want: Lost},
		"this salvage has brought back another row": {since: steps{override, rescue(this, other), reload}, want: Lost},
		"another salvage came before the fork":      {shared: steps{rescue(another, id)}, want: Lost},

		"the region had a backlog":                       {shared: steps{write(noon, id, 1)}, old: true, want: Superseded},
		"the region had a backlog, and then an override": {shared: steps{write(noon, id, 1)}, since: steps{override}, old: true, want: Superseded},
		"the region lacks a delete that is long past":    {shared: steps{write(noon, id, 0), dropTombstones}, old: true, want: Superseded},

		"it is from a log alone":                        {guessed: true, want: Mergeable},
		"another row was written after an override":     {shared: steps{write(noon, id, 1)}, since: steps{override, write(after, other, 1), reload}, want: Mergeable},
		"another row was deleted after an override":     {since: steps{override, write(after, other, 0)}, want: Mergeable},
		"another table was dropped":                     {since: steps{override, drop(row.NewTable("other", row.FP32, 1))}, want: Mergeable},
		"given its own bytes since":                     {shared: steps{write(noon, id, 1)}, since: steps{writeSameBytes, reload}, want: Mergeable},
		"a rollback has found nothing to publish":       {since: steps{override, open("my-rollback", 1<<62), reload}, want: Mergeable},
		"a writer has been fenced since":                {shared: steps{open("a", 1)}, since: steps{open("a", 2), reload}, want: Mergeable},
		"a writer was reopened after an override":       {shared: steps{open("a", 1)}, since: steps{override, open("a", 1<<62)}, want: Mergeable},
		"another salvage may have known of its delete":  {since: steps{announce(another), reload}, want: Mergeable},
		"another salvage came between two runs of this": {since: steps{announce(this), announce(another), announce(this)}, want: Mergeable},

		"written since, by a fast clock":                    {since: steps{write(after.Add(time.Hour), id, 1)}, want: Conflicting},
		"written since, by a slow clock":                    {since: steps{write(before, id, 1)}, want: Conflicting},
		"deleted since":                                     {since: steps{write(after, id, 0)}, want: Conflicting},
		"dropped since":                                     {since: steps{drop(table)}, want: Conflicting},
		"dropped after an override":                         {since: steps{override, drop(table), write(after, other, 0), reload}, want: Conflicting},
		"written after an override":                         {since: steps{override, write(before, id, 1)}, want: Conflicting},
		"written since, and then an override":               {since: steps{write(after, id, 1), override, reload}, want: Conflicting},
		"written between two overrides":                     {since: steps{override, write(after, id, 1), override, reload}, want: Conflicting},
		"deleted since, and the tombstone is gone":          {since: steps{write(after, id, 0), dropTombstones}, want: Conflicting},
		"deleted and forgotten between two overrides":       {since: steps{override, write(after, id, 0), dropTombstones, override, reload}, want: Conflicting},
		"deleted between two overrides, and then forgotten": {since: steps{override, write(after, id, 0), override, dropTombstones, reload}, want: Conflicting},
		"given its own bytes after an override":             {shared: steps{write(noon, id, 1)}, since: steps{override, reload, writeSameBytes}, want: Conflicting},
		"taken from another salvage":                        {since: steps{rescue(another, id), reload}, want: Conflicting},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.mustApply(TermEntry(3), nil)
			first := f.mustApply(changeOfRow(noon, id+100, 1))
			for _, step := range c.shared {
				step(f)
			}
			salvaged := row.Row{Key: table.Key(id), Version: f.version.Next(lostAt), Value: []byte{salvagedValue, 0, 0, 0}}
			lost := history.Position{History: f.history, Highest: salvaged.Version}
			if c.old {
				salvaged.Version = first
			}
			f.mustApply(TermEntry(5), nil)
			f.mustApply(entry.EncodeOpen(noon, entry.Stamp{}))
			for _, step := range c.since {
				step(f)
			}
			if got, ok := f.View().Judge(table, []row.Row{salvaged}, Salvage{ID: this, Position: lost, Guessed: c.guessed}); !ok || got[0].Relation != c.want {
				t.Errorf("got %v, %v, want %v", got, ok, c.want)
			}
		})
	}
}

// The group wrote the row at 12:01, and the salvaged history at 12:10. By a clock that is an hour ahead, the group's write is the later.
func TestNoClockChoosesBetweenTheWritesOfTwoHistories(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour} {
		f := newFixture(t)
		f.mustApply(TermEntry(3), nil)
		fork := f.mustApply(changeOfRow(noon, 1, 1))
		salvaged := fork.Next(noon.Add(10 * time.Minute))
		lost := f.history.Begin(history.Term{ID: 5, After: fork}).At(salvaged)
		f.mustApply(changeOfRow(noon.Add(time.Minute+skew), 1, 2))
		if got := f.relationAfterRestart(salvaged, 9, lost); got != Conflicting {
			t.Errorf("with a skew of %v: got %v", skew, got)
		}
	}
}

// These are the entries that a merge left in stored logs. The override has a version in the high bits of its flags.
func TestAStoredLogOfAMergeGivesTheSameRows(t *testing.T) {
	f := newFixture(t)
	written := f.mustApply(changeOfRow(noon, 1, 1))
	override := OverrideEntry(noon, 7, 0)
	binary.LittleEndian.PutUint64(override[25:], fencesWriters|rewritesRows|uint64(written)<<8)
	f.mustApply(override, nil)
	judgedAt := f.mustApply(entry.EncodeOpen(noon, entry.Stamp{}))
	f.mustApply([]byte("\x2a"+`{"JudgedAt":1,"Rows":""}`), nil)
	data, err := changeOfRow(noon, 1, 2)
	f.mustApply(entry.AsRescue(data, judgedAt), err)
	f.mustApply([]byte("\x2b"+`{"UpTo":1,"Settled":true}`), nil)
	f.expect(2, uint64(judgedAt+1))
	if f.Closed() || f.version != judgedAt+1 || f.changes.Use.ByOthers != f.version {
		t.Errorf("at version %d the ledger has %+v", f.version, f.changes)
	}
}

func TestAClosedGroupTakesOnlySalvagesUntilItIsReopened(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	f.mustApply(Closing(OverrideEntry(noon, 7, 0)), nil)
	lateReopening := f.ReopenEntry()
	f.mustApply(OverrideEntry(noon, 8, 0), nil)
	if _, err := f.Apply(0, lateReopening); err == nil {
		t.Error("a reopening from before the second override was taken")
	}
	var image bytes.Buffer
	if err := errors.Join(f.Freeze().Save(&image), f.Load(0, &image)); err != nil {
		t.Fatal(err)
	}
	f.apply(stamp(1, 1), 1, ErrFenced)
	f.apply(stamp(2, 0), 0, ErrClosed)
	unstamped, _ := changeOfRow(noon, 1, 5)
	if _, err := f.Apply(0, unstamped); !errors.Is(err, ErrClosed) {
		t.Errorf("a publish with no stamp got %v", err)
	}
	rescued := f.mustApply(entry.AsRescue(unstamped, f.mustApply(SalvageEntry(noon, 1), nil)), nil)
	f.expect(5, uint64(rescued))

	f.mustApply(f.ReopenEntry(), nil)
	f.apply(stamp(2, 0), 0, nil)
	f.expect(6, f.apply(stamp(2, 1), 6, nil))
}

// Both histories acknowledged a write of the row. An override has raised the versions of one, which says nothing of which came last.
func TestAnOverridesHigherVersionsSupersedeNoLaterWrite(t *testing.T) {
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	fork := f.mustApply(changeOfRow(noon, 1, 1))
	salvaged := row.Row{Key: table.Key(1), Version: fork.Next(noon.Add(time.Hour)), Value: []byte{9, 0, 0, 0}}
	lost := f.history.Begin(history.Term{ID: 5, After: fork}).At(salvaged.Version)
	f.mustApply(OverrideEntry(noon.Add(time.Minute), 7, 0), nil)
	f.mustApply(changeOfRow(noon.Add(2*time.Minute), 1, 2))
	if got, ok := f.View().Judge(table, []row.Row{salvaged}, Salvage{Position: lost}); !ok || got[0].Relation != Conflicting {
		t.Errorf("got %v, %v, want %v", got, ok, Conflicting)
	}
}

func TestARescueThatATrainerOvertakesWritesNothing(t *testing.T) {
	f := newFixture(t)
	judgedAt := f.mustApply(entry.EncodeOpen(noon, entry.Stamp{}))
	newer := f.mustApply(changeOfRow(noon, 1, 2))
	data, _ := changeOfRow(noon, 1, 1)
	if _, err := f.Apply(0, entry.AsRescue(data, judgedAt)); !errors.Is(err, errOvertaken) {
		t.Errorf("got %v", err)
	}
	f.expect(2, uint64(newer))
}

// The import reads the row before the rescue's entry is applied, finds it right, and never looks again.
func TestARescueThatAComparisonOvertakesWritesNothing(t *testing.T) {
	f := newFixture(t)
	judgedAt := f.mustApply(changeOfRow(noon, 1, 2))
	f.mustApply(ComparisonEntry(noon, []row.Table{table}), nil)
	data, _ := changeOfRow(noon, 1, 1)
	if _, err := f.Apply(0, entry.AsRescue(data, judgedAt)); !errors.Is(err, errOvertaken) {
		t.Errorf("got %v", err)
	}
	f.expect(2, uint64(judgedAt))
}

func TestANewClustersRowsSupersedeNoSalvageOfTheOldOne(t *testing.T) {
	f := newFixture(t)
	f.mustApply(changeOfRow(noon.Add(time.Hour), 1, 1))
	salvaged := row.Row{Key: table.Key(1), Version: row.Version(0).Next(noon), Value: []byte{9, 0, 0, 0}}
	if got, ok := f.View().Judge(table, []row.Row{salvaged}, Salvage{}); !ok || got[0].Relation != Conflicting {
		t.Errorf("got %v, %v, want %v", got, ok, Conflicting)
	}
}

func TestASalvagedDeleteIsLostOnlyIfItCameAfterTheFork(t *testing.T) {
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	f.mustApply(changeOfRow(noon, 1, 1))
	deleted := f.mustApply(changeOfRow(noon, 1, 0))
	f.mustApply(changeOfRow(noon, 1, 1))
	fork := f.mustApply(changeOfRow(noon, 2, 1))
	lost := f.history.Begin(history.Term{ID: 5, After: fork}).At(fork + 9)
	// The group had the row at the fork. A salvage that lacked it then is from another future of the term, which went on to an election.
	for version, want := range map[row.Version]Relation{deleted: Superseded, fork: Conflicting, fork + 1: Lost} {
		if got, ok := f.View().Judge(table, []row.Row{{Key: table.Key(1), Version: version}}, Salvage{Position: lost}); !ok || got[0].Relation != want {
			t.Errorf("%d after the fork: got %v, %v, want %v", version-fork, got, ok, want)
		}
	}
}

// The group went on in the fork's term, and acknowledged what it wrote there. Then it was overridden.
func TestARowThatWasAddedAfterTheForkIsNotDeletedForBeingAbsent(t *testing.T) {
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	fork := f.mustApply(changeOfRow(noon, 1, 1))
	horizon := fork.Next(noon.Add(time.Minute))
	lost := f.history.Begin(history.Term{ID: 5, After: fork}).At(horizon)
	f.mustApply(changeOfRow(noon.Add(time.Second), 2, 1))
	f.mustApply(OverrideEntry(noon.Add(time.Hour), 7, 0), nil)
	got, ok := f.View().Judge(table, []row.Row{{Key: table.Key(2), Version: horizon}}, Salvage{Position: lost})
	if !ok || got[0].Relation != Conflicting {
		t.Errorf("got %v, %v, want %v", got, ok, Conflicting)
	}
}

// The salvage has a region's folders, which were behind, and an export of the group's own history.
func TestAnExportsRowOverwritesNothingThatTheGroupWroteLater(t *testing.T) {
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	regionHad := f.mustApply(changeOfRow(noon, 1, 1))
	region := f.history.At(regionHad)
	exported := row.Row{Key: table.Key(1), Version: f.mustApply(changeOfRow(noon.Add(time.Second), 1, 2)), Value: []byte{2, 0, 0, 0}}
	f.mustApply(changeOfRow(noon.Add(2*time.Second), 1, 3))
	f.mustApply(OverrideEntry(noon.Add(time.Minute), 7, 0), nil)
	deleted := row.Row{Key: exported.Key, Version: exported.Version}
	if got, ok := f.View().Judge(table, []row.Row{exported, deleted}, Salvage{Position: region}); !ok || got[0].Relation == Lost || got[1].Relation == Lost {
		t.Errorf("got %v, %v", got, ok)
	}
}

// The salvage lacks a row that a salvage has added since the fork.
func TestALackedRowIsUnknownOnlyAfterAnotherSalvage(t *testing.T) {
	const this, another = 11, 12
	for name, c := range map[string]struct {
		shared, since []uint64 // the salvages that were loaded
		endsAtFork    bool
		want          Relation
	}{
		"no other salvage":                  {since: []uint64{this}, want: Superseded},
		"another before the fork":           {shared: []uint64{another}, since: []uint64{this}, want: Superseded},
		"another since":                     {since: []uint64{another}, want: Unknown},
		"another between two runs of this":  {since: []uint64{this, another, this, this}, want: Unknown},
		"the group has all of this history": {since: []uint64{another}, endsAtFork: true, want: Superseded},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.mustApply(TermEntry(3), nil)
			f.mustApply(changeOfRow(noon, 2, 1))
			for _, id := range c.shared {
				f.mustApply(SalvageEntry(noon, id), nil)
			}
			lost := history.Position{History: f.history, Highest: f.version.Next(noon.Add(time.Minute))}
			if c.endsAtFork {
				lost.Highest = f.version
			}
			f.mustApply(TermEntry(5), nil)
			data, err := changeOfRow(noon, 1, 1)
			f.mustApply(entry.AsRescue(data, f.version), err)
			for _, id := range c.since {
				f.mustApply(SalvageEntry(noon, id), nil)
			}
			var image bytes.Buffer
			if err := errors.Join(f.Freeze().Save(&image), f.Load(0, &image)); err != nil {
				t.Fatal(err)
			}
			got, ok := f.View().Judge(table, []row.Row{{Key: table.Key(1)}}, Salvage{ID: this, Position: lost})
			if !ok || got[0].Relation != c.want {
				t.Errorf("got %v, %v, want %v", got, ok, c.want)
			}
		})
	}
}
