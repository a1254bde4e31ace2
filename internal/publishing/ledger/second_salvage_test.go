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

// One region had the row's first lost change, and another its second.
func TestASecondSalvageIsJudgedAgainstTheFirst(t *testing.T) {
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	fork := f.mustApply(changeOfRow(noon, 1, 1))
	second := row.Row{Key: table.Key(1), Version: fork.Next(noon.Add(2 * time.Second)), Value: []byte{3, 0, 0, 0}}
	lost := f.history.At(second.Version)
	f.mustApply(OverrideEntry(noon.Add(time.Minute), 7, 0), nil)
	judgedAt := f.mustApply(OpenEntry(noon.Add(time.Minute), Stamp{}))
	had := fork.Next(noon.Add(time.Second))
	f.mustApply(SourcesEntry(judgedAt, table, []row.Row{{Key: second.Key, Version: had}}, lost.At(had)), nil)
	first, err := changeOfRow(noon.Add(time.Minute), 1, 2)
	f.mustApply(AsRescue(first, judgedAt), err)
	if got, ok := f.View().Judge(table, []row.Row{second}, lost); !ok || got[0].Verdict != Lost {
		t.Errorf("the newer row of a second salvage is not taken: %v, %v", got, ok)
	}
}

func TestARescuedRowIsComparedByTheVersionThatItHadWhenItWasLost(t *testing.T) {
	const id, rescuedValue = 1, 5
	later := noon.Add(time.Hour)
	start := newFixture(t)
	start.mustApply(TermEntry(3), nil)
	fork := start.mustApply(changeOfRow(noon, id, 1))
	older, source, newer := fork.Next(noon.Add(time.Second)), fork.Next(noon.Add(2*time.Second)), fork.Next(noon.Add(3*time.Second))
	lost := start.history.Begin(history.Term{ID: 5, After: fork})
	another := start.history.Begin(history.Term{ID: 6, After: fork})

	announce := func(f fixture) {
		f.mustApply(SourcesEntry(f.version, table, []row.Row{{Key: table.Key(id), Version: source}}, lost.At(source)), nil)
	}
	announceExported := func(f fixture) {
		f.mustApply(SourcesEntry(f.version, table, []row.Row{{Key: table.Key(id), Version: newer + 1}}, lost.At(source)), nil)
	}
	takeAnother := func(f fixture) {
		entry, err := changeOfRow(later, id+1, rescuedValue)
		f.mustApply(AsRescue(entry, f.version), err)
	}
	overrideAtOnce := func(f fixture) { f.mustApply(OverrideEntry(later, 8, 0), nil) }
	publish := func(value byte) func(fixture) {
		return func(f fixture) {
			entry, err := changeOfRow(later, id, value)
			f.mustApply(AsRescue(entry, f.version), err)
		}
	}
	write := func(value byte) func(fixture) {
		return func(f fixture) {
			entry, err := changeOfRow(later, id, value)
			f.mustApply(WithFlags(entry, SkipUnchanged), err)
		}
	}
	reload := func(f fixture) {
		var image bytes.Buffer
		if err := errors.Join(f.Freeze().Save(&image), f.Load(0, &image)); err != nil {
			f.t.Fatal(err)
		}
	}
	dropTombstones := func(f fixture) {
		for _, held := range f.copies {
			held.Partition.DropTombstones(held.Partition.Rows.Table(table), row.Range{}, f.version)
		}
	}
	forget := func(f fixture) {
		f.mustApply(SourcesEntry(f.version, table, make([]row.Row, maxRescued), lost.At(source)), nil)
	}
	crowdOut := func(f fixture) { // as forget, but quick
		f.rescued.size += maxRescued
		f.mustApply(SourcesEntry(f.version, table, nil, lost.At(source)), nil)
	}
	override := func(f fixture) {
		f.mustApply(changeOfRow(later, id+1, 1))
		f.mustApply(OverrideEntry(later, 8, 0), nil)
	}
	open := func(stamp Stamp) func(fixture) { return func(f fixture) { f.mustApply(OpenEntry(later, stamp)) } }
	take := publish(rescuedValue)
	type steps = []func(fixture)
	for name, c := range map[string]struct {
		since       steps
		second      history.Position
		value       byte
		want        Verdict
		changedBack bool
	}{
		"newer":                            {steps{announce, reload, take, reload}, lost.At(newer), 9, Lost, false},
		"older":                            {steps{announce, take, reload}, lost.At(older), 9, Superseded, false},
		"a newer delete":                   {steps{announce, take}, lost.At(newer), 0, Lost, false},
		"an older delete":                  {steps{announce, take}, lost.At(older), 0, Superseded, false},
		"the same salvage again":           {steps{announce, take}, lost.At(source), rescuedValue, Same, false},
		"newer, with the same bytes":       {steps{announce, take}, lost.At(newer), rescuedValue, Same, true},
		"newer than a delete":              {steps{announce, publish(0)}, lost.At(newer), 9, Lost, false},
		"older than a forgotten delete":    {steps{announce, publish(0), dropTombstones}, lost.At(older), 9, Superseded, false},
		"written since":                    {steps{announce, take, write(7)}, lost.At(newer), 9, Superseded, false},
		"given its own bytes since":        {steps{announce, take, write(rescuedValue)}, lost.At(newer), 9, Superseded, false},
		"deleted since, and that is gone":  {steps{announce, publish(0), write(7), write(0), dropTombstones}, lost.At(newer), 9, Superseded, false},
		"an import has begun since":        {steps{announce, take, open(Stamp{Writer: ImportMark, Epoch: 1 << 62})}, lost.At(newer), 9, Doubtful, false},
		"older, after another override":    {steps{announce, take, override}, lost.At(older), 9, Superseded, false},
		"newer, after another override":    {steps{announce, take, override}, lost.At(newer), 9, Lost, false},
		"newer, of another history":        {steps{announce, take}, another.At(newer), 9, Doubtful, false},
		"older, of another history":        {steps{announce, take}, another.At(older), 9, Doubtful, false},
		"raised by a lost override":        {steps{announce, take}, lost.Begin(history.Term{ID: 9, After: source}).At(source.NextEra(later)), 9, Doubtful, false},
		"the announced rescue was not run": {steps{announce, open(Stamp{}), take}, lost.At(older), 9, Doubtful, false},
		"too many were rescued since":      {steps{announce, take, forget, reload}, lost.At(newer), 9, Lost, false},
		"too many, and older":              {steps{announce, take, crowdOut}, lost.At(older), 9, Doubtful, false},
		"too many, and of another history": {steps{announce, take, crowdOut}, another.At(newer), 9, Doubtful, false},
		"too many, and a lost override":    {steps{announce, take, crowdOut}, lost.Begin(history.Term{ID: 9, After: source}).At(source.NextEra(later)), 9, Doubtful, false},
		"too many, and written since":      {steps{announce, take, write(7), crowdOut}, lost.At(newer), 9, Superseded, false},
		"too many, and its own bytes":      {steps{announce, take, write(rescuedValue), crowdOut}, lost.At(newer), 9, Superseded, false},
		"too many, and another override":   {steps{announce, take, crowdOut, override, fixture.fillRecords, reload}, lost.At(newer), 9, Lost, false},
		"too many, after an export's row":  {steps{announceExported, take, crowdOut}, lost.At(newer), 9, Doubtful, false},
		"too many, but of another row":     {steps{write(7), announce, takeAnother, crowdOut, overrideAtOnce, fixture.fillRecords, fixture.loadRowsOfAnEarlierRelease}, lost.At(newer), 9, Doubtful, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.mustApply(TermEntry(3), nil)
			f.mustApply(changeOfRow(noon, id, 1))
			f.mustApply(OverrideEntry(later, 7, 0), nil)
			for _, step := range c.since {
				step(f)
			}
			salvaged := row.Row{Key: table.Key(id), Version: c.second.Highest}
			if c.value != 0 {
				salvaged.Value = []byte{c.value, 0, 0, 0}
			}
			if got, ok := f.View().Judge(table, []row.Row{salvaged}, c.second); !ok || got[0].Verdict != c.want || got[0].ChangedBack != c.changedBack {
				t.Errorf("got %+v, %v, want %v", got, ok, c.want)
			}
		})
	}
}

// An origin disk was merged first. Its log ended in entries that were never committed, and a region has a later leader's change.
func TestALargeRescueFromADiskWithAnUncommittedTailLeavesNoNewerRowInDoubt(t *testing.T) {
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	fork := f.mustApply(changeOfRow(noon, 1, 1))
	committed, tail, newer := fork.Next(noon.Add(time.Second)), fork.Next(noon.Add(2*time.Second)), fork.Next(noon.Add(3*time.Second))
	lost := f.history.Begin(history.Term{ID: 5, After: fork})
	region := lost.Begin(history.Term{ID: 6, After: committed}).At(newer)
	f.mustApply(OverrideEntry(anHourLater, 7, 0), nil)
	f.mustApply(SourcesEntry(f.version, table, []row.Row{{Key: table.Key(1), Version: committed}}, lost.At(tail)), nil)
	entry, err := changeOfRow(anHourLater, 1, 5)
	f.mustApply(AsRescue(entry, f.version), err)
	expectTaken := func(when string) {
		salvaged := row.Row{Key: table.Key(1), Version: newer, Value: []byte{9, 0, 0, 0}}
		if got, ok := f.View().Judge(table, []row.Row{salvaged}, region); !ok || got[0].Verdict != Lost {
			t.Fatalf("%s, the region's newer row is not taken: %+v", when, got)
		}
	}
	expectTaken("while the rescued row is remembered")
	f.rescued.size += maxRescued
	f.mustApply(SourcesEntry(f.version, table, nil, lost.At(tail)), nil)
	expectTaken("after a large rescue")
}

// One rescue has row 1 from what the disk knew to be committed, and row 2 from its tail. Forgetting it changes no verdict.
func TestALargeRescueFromADiskIsJudgedAsASmallOneIs(t *testing.T) {
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	fork := f.mustApply(changeOfRow(noon, 1, 1))
	at := func(second time.Duration) row.Version { return fork.Next(noon.Add(second * time.Second)) }
	lagging, committed, tail, newer := at(1), at(2), at(3), at(4)
	lost := f.history.Begin(history.Term{ID: 5, After: fork})
	elected := lost.Begin(history.Term{ID: 6, After: committed}).At(newer)
	restored := lost.Begin(history.Term{ID: 8, After: lagging}).At(newer) // it lacks a committed write
	f.mustApply(OverrideEntry(anHourLater, 7, 0), nil)
	sources := []row.Row{{Key: table.Key(1), Version: committed}, {Key: table.Key(2), Version: tail}}
	f.mustApply(DiskSourcesEntry(f.version, table, sources, lost.At(tail), committed+1), nil)
	entry, err := PublishEntry(anHourLater, Stamp{}, batch.Batch{Table: table, IDs: []uint64{1, 2}, Values: make([]byte, 8)}, shape, 0)
	f.mustApply(AsRescue(entry, f.version), err)
	for _, when := range []string{"remembered", "forgotten", "reloaded"} {
		for _, c := range []struct {
			id      uint64
			version row.Version
			from    history.Position
			want    Verdict
		}{
			{1, newer, elected, Lost}, {1, lagging, elected, Superseded},
			{2, newer, elected, Doubtful}, {2, newer, restored, Doubtful}, {2, lagging, elected, Superseded}, {2, newer, lost.At(newer), Lost},
		} {
			salvaged := row.Row{Key: table.Key(c.id), Version: c.version, Value: []byte{9, 0, 0, 0}}
			if got, ok := f.View().Judge(table, []row.Row{salvaged}, c.from); !ok || got[0].Verdict != c.want {
				t.Errorf("%s: row %d at %d: got %+v, want %v", when, c.id, c.version, got, c.want)
			}
		}
		if when == "remembered" {
			f.rescued.size += maxRescued
			f.mustApply(SourcesEntry(f.version, table, nil, lost.At(tail)), nil)
			continue
		}
		var image bytes.Buffer
		if err := errors.Join(f.Freeze().Save(&image), f.Load(0, &image)); err != nil {
			t.Fatal(err)
		}
	}
}

// A disk does not know that its last publish was committed. A backup from just before it began another history,
// which never had the row, or has since imported an older one.
func TestAHistoryFromABackupDoesNotOutdateADisksLastPublish(t *testing.T) {
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	backup := f.mustApply(changeOfRow(noon, 1, 1))
	acknowledged, later := backup.Next(noon.Add(time.Second)), backup.Next(noon.Add(2*time.Second))
	disk, restored := f.history.At(acknowledged), f.history.Begin(history.Term{ID: 5, After: backup}).At(later)
	f.mustApply(OverrideEntry(anHourLater, 7, 0), nil)
	f.mustApply(DiskSourcesEntry(f.version, table, []row.Row{{Key: table.Key(2), Version: acknowledged}}, disk, backup+1), nil)
	entry, err := changeOfRow(anHourLater, 2, 5)
	f.mustApply(AsRescue(entry, f.version), err)
	for _, when := range []string{"remembered", "forgotten"} {
		absent, older := row.Row{Key: table.Key(2), Version: later}, row.Row{Key: table.Key(2), Version: later, Value: []byte{9, 0, 0, 0}}
		got, ok := f.View().Judge(table, []row.Row{absent, older}, restored)
		if !ok || got[0].OfAbsence().Verdict != Doubtful || got[1].Verdict != Doubtful {
			t.Errorf("%s: the row should be in doubt, whether the other history lacks it or has it: %+v", when, got)
		}
		f.rescued.size += maxRescued
		f.mustApply(SourcesEntry(f.version, table, nil, disk), nil)
	}
}
