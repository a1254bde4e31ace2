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

func (f fixture) mustApply(entry []byte, err error) row.Version {
	f.t.Helper()
	var version uint64
	if err == nil {
		version, err = f.Apply(0, entry)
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
	return PublishEntry(wall, Stamp{}, b, shape, 0)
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
	rescue := func(f fixture) {
		entry, err := changeOfRow(after, id, 5)
		f.mustApply(AsRescue(entry, f.version), err)
	}
	writeSameBytes := func(f fixture) {
		entry, err := changeOfRow(after, id, 1)
		f.mustApply(WithFlags(entry, SkipUnchanged), err)
	}
	writeRescuedBytes := func(f fixture) {
		entry, err := changeOfRow(after, id, 5)
		f.mustApply(WithFlags(entry, SkipUnchanged), err)
	}
	leaveAlone := func(table row.Table, rows int) func(fixture) {
		b := batch.Batch{Table: table, Values: make([]byte, 4*rows)}
		for i := range uint64(rows) {
			b.IDs = append(b.IDs, 1000+i)
		}
		return func(f fixture) {
			for range 2 {
				entry, err := PublishEntry(after, Stamp{}, b, shape, 0)
				f.mustApply(WithFlags(entry, SkipUnchanged), err)
			}
		}
	}
	open := func(writer string, epoch uint64) func(fixture) {
		return func(f fixture) { f.mustApply(OpenEntry(after, Stamp{Writer: writer, Epoch: epoch})) }
	}
	otherTable := row.NewTable("other", row.FP32, 1)
	type steps = []func(fixture)
	for name, c := range map[string]struct {
		shared, since steps
		// old says that the salvaged row is from before the fork.
		old    bool
		want   Verdict
		fenced bool
	}{
		"only the lost history has the row":              {want: Lost},
		"the group has an older value":                   {shared: steps{write(noon, id, 1)}, want: Lost},
		"the group has the same value":                   {shared: steps{write(noon, id, salvagedValue)}, want: Same},
		"an override has raised the older value":         {shared: steps{write(noon, id, 1)}, since: steps{override, write(after, other, 1), reload}, want: Lost},
		"another row was deleted after an override":      {since: steps{override, write(after, other, 0)}, want: Lost},
		"the region had a backlog":                       {shared: steps{write(noon, id, 1)}, old: true, want: Superseded},
		"the region had a backlog, and then an override": {shared: steps{write(noon, id, 1)}, since: steps{override}, old: true, want: Superseded},
		"the region lacks a delete that is long past":    {shared: steps{write(noon, id, 0), dropTombstones}, old: true, want: Superseded},
		"written since":                                  {since: steps{write(after, id, 1)}, want: Superseded},
		"deleted since":                                  {since: steps{write(after, id, 0)}, want: Superseded},
		"dropped since":                                  {since: steps{func(f fixture) { f.mustApply(DropEntry(after, table)) }}, want: Superseded},
		"written after an override":                      {since: steps{override, write(before, id, 1)}, want: Superseded},
		"written since, by a slow clock":                 {since: steps{write(before, id, 1)}, want: Doubtful},
		"written since, and then an override":            {since: steps{write(after, id, 1), override, reload}, want: Doubtful},
		"deleted since, and the tombstone is gone":       {since: steps{write(after, id, 0), dropTombstones}, want: Doubtful},
		"given its own bytes after an override":          {shared: steps{write(noon, id, 1)}, since: steps{override, reload, writeSameBytes}, want: Superseded},
		"perhaps given its own bytes since":              {shared: steps{write(noon, id, 1)}, since: steps{writeSameBytes, leaveAlone(table, maxLeftAlone), reload}, want: Doubtful},
		"rescued, and perhaps given its own bytes since": {shared: steps{rescue}, since: steps{writeRescuedBytes, leaveAlone(table, maxLeftAlone)}, want: Doubtful},
		"given its own bytes since":                      {shared: steps{write(noon, id, 1)}, since: steps{writeSameBytes, reload}, want: Superseded},
		"other rows were given their own bytes":          {shared: steps{write(noon, id, 1)}, since: steps{leaveAlone(table, 10), reload}, want: Lost},
		"many of another table were":                     {shared: steps{write(noon, id, 1)}, since: steps{leaveAlone(otherTable, maxLeftAlone+1), reload}, want: Lost},
		"an import has begun since":                      {since: steps{override, open(ImportMark, 1<<62), reload}, want: Doubtful},
		"an import came before the fork":                 {shared: steps{open(ImportMark, 1)}, want: Lost},
		"a writer has been fenced since":                 {shared: steps{open("a", 1)}, since: steps{open("a", 2), reload}, want: Lost, fenced: true},
		"a writer was reopened after an override":        {shared: steps{open("a", 1)}, since: steps{override, open("a", 1<<62)}, want: Lost},
		"a new writer has been opened since":             {shared: steps{open("a", 1)}, since: steps{open("b", 2)}, want: Lost},
		"taken from another salvage":                     {since: steps{rescue, reload}, want: Doubtful},
		"written after another salvage":                  {since: steps{rescue, write(after, id, 1)}, want: Superseded},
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
			f.mustApply(OpenEntry(noon, Stamp{}))
			for _, step := range c.since {
				step(f)
			}
			if got, ok := f.View().Judge(table, []row.Row{salvaged}, lost); !ok || got[0].Verdict != c.want || got[0].MayBeFenced != c.fenced {
				t.Errorf("got %v, %v, want %v", got, ok, c.want)
			}
		})
	}
}

// The survivor had led, and went on taking publishes behind a cut. The others elected a leader, which acknowledged its own.
func TestWhatADeposedLeaderNeverAcknowledgedPutsNoRowInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		othersWereOverridden bool
		want                 Verdict
	}{
		"the others held an election":    {want: Lost},
		"the others were overridden too": {othersWereOverridden: true, want: Doubtful},
	} {
		f := newFixture(t)
		f.mustApply(TermEntry(3), nil)
		fork := f.mustApply(changeOfRow(noon, 1, 1))
		salvaged := row.Row{Key: table.Key(1), Version: fork.Next(noon), Value: []byte{9, 0, 0, 0}}
		if c.othersWereOverridden {
			salvaged.Version = fork.NextEra(noon)
		}
		lost := f.history.Begin(history.Term{ID: 5, After: fork}).At(salvaged.Version)
		f.mustApply(changeOfRow(noon.Add(time.Second), 1, 2))
		f.mustApply(OverrideEntry(noon.Add(time.Minute), 7, 0), nil)
		if got, ok := f.View().Judge(table, []row.Row{salvaged}, lost); !ok || got[0].Verdict != c.want {
			t.Errorf("%s: got %v, %v, want %v", name, got, ok, c.want)
		}
	}
}

// A leader that stalls gives its term a new name, and may then be cut off. One that was elected again may have acknowledged its writes.
func TestWhatADeposedLeaderLoggedAfterAStallPutsNoRowInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		terms [][]byte
		want  Verdict
	}{
		"one stall":               {[][]byte{RenamingTermEntry(10)}, Lost},
		"two stalls":              {[][]byte{RenamingTermEntry(10), RenamingTermEntry(20)}, Lost},
		"an election":             {[][]byte{TermEntry(11)}, Doubtful},
		"an election and a stall": {[][]byte{TermEntry(11), RenamingTermEntry(20)}, Doubtful},
	} {
		f := newFixture(t)
		f.mustApply(TermEntry(3), nil)
		fork := f.mustApply(changeOfRow(noon, 1, 1))
		salvaged := row.Row{Key: table.Key(1), Version: fork.Next(noon), Value: []byte{9, 0, 0, 0}}
		lost := f.history.Begin(history.Term{ID: 5, After: fork}).At(salvaged.Version)
		for i, entry := range c.terms {
			f.mustApply(entry, nil)
			f.mustApply(changeOfRow(noon.Add(time.Second), 1, byte(2+i)))
		}
		f.mustApply(OverrideEntry(noon.Add(time.Minute), 7, 0), nil)
		if got, ok := f.View().Judge(table, []row.Row{salvaged}, lost); !ok || got[0].Verdict != c.want {
			t.Errorf("%s: got %v, %v, want %v", name, got, ok, c.want)
		}
	}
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
	if got, ok := f.View().Judge(table, []row.Row{salvaged}, lost); !ok || got[0].Verdict != Doubtful {
		t.Errorf("got %v, %v, want %v", got, ok, Doubtful)
	}
}

func TestARescueThatATrainerOvertakesWritesNothing(t *testing.T) {
	f := newFixture(t)
	judgedAt := f.mustApply(OpenEntry(noon, Stamp{}))
	newer := f.mustApply(changeOfRow(noon, 1, 2))
	entry, _ := changeOfRow(noon, 1, 1)
	if _, err := f.Apply(0, AsRescue(entry, judgedAt)); !errors.Is(err, errOvertaken) {
		t.Errorf("got %v", err)
	}
	f.expect(2, uint64(newer))
}

func TestANewClustersRowsSupersedeNoSalvageOfTheOldOne(t *testing.T) {
	f := newFixture(t)
	f.mustApply(changeOfRow(noon.Add(time.Hour), 1, 1))
	salvaged := row.Row{Key: table.Key(1), Version: row.Version(0).Next(noon), Value: []byte{9, 0, 0, 0}}
	if got, ok := f.View().Judge(table, []row.Row{salvaged}, history.Position{}); !ok || got[0].Verdict != Doubtful {
		t.Errorf("got %v, %v, want %v", got, ok, Doubtful)
	}
}

func TestASalvagedDeleteIsLostOnlyIfItCameAfterTheFork(t *testing.T) {
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	f.mustApply(changeOfRow(noon, 1, 1))
	fork := f.mustApply(changeOfRow(noon, 2, 1))
	lost := f.history.Begin(history.Term{ID: 5, After: fork}).At(fork + 9)
	for version, want := range map[row.Version]Verdict{fork: Superseded, fork + 1: Lost} {
		if got, ok := f.View().Judge(table, []row.Row{{Key: table.Key(1), Version: version}}, lost); !ok || got[0].Verdict != want {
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
	got, ok := f.View().Judge(table, []row.Row{{Key: table.Key(2), Version: horizon}}, lost)
	if !ok || got[0].OfAbsence().Verdict != Doubtful {
		t.Errorf("got %v, %v, want %v", got, ok, Doubtful)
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
	if got, ok := f.View().Judge(table, []row.Row{exported, deleted}, region); !ok || got[0].Verdict == Lost || got[1].Verdict == Lost {
		t.Errorf("got %v, %v", got, ok)
	}
}
