package ledger

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// An older copy has rows 1 to 4, of which the group lacks the last two. A newer copy has been offered, and had none of them.
func TestAnOlderCopyAddsNoRowWhoseTombstoneANewerOneHadDropped(t *testing.T) {
	offer := func(o overridden, from history.Position, upTo row.Version, settled bool) {
		for p := range o.copies {
			entry, ok := o.View().ForgottenEntry(Forgotten{Table: table, Partition: partition.ID(p * shape.Groups), UpTo: upTo, From: from, Settled: settled})
			if !ok {
				o.t.Fatal("no view")
			}
			if entry != nil {
				o.mustApply(entry, nil)
			}
		}
	}
	branch := func(o overridden, id uint64, after row.Version) history.Position {
		return o.lost.Begin(history.Term{ID: id, After: after}).At(o.lost.Highest + 9)
	}
	for name, c := range map[string]struct {
		offer func(o overridden)
		want  Verdict
	}{
		"it had dropped them":      {func(o overridden) { offer(o, branch(o, 5, o.lost.Highest), o.lost.Highest, true) }, Superseded},
		"it left rows in doubt":    {func(o overridden) { offer(o, branch(o, 5, o.lost.Highest), o.lost.Highest, false) }, Doubtful},
		"they had not reached it":  {func(o overridden) { offer(o, branch(o, 5, o.lost.Highest), o.lost.Highest-1, true) }, Lost},
		"it is of another history": {func(o overridden) { offer(o, branch(o, 5, o.lost.Highest-1), o.lost.Highest+5, true) }, Doubtful},
		"it is of another history, and has forgotten no delete since they parted": {func(o overridden) {
			offer(o, branch(o, 5, o.lost.Highest-1), o.lost.Highest-1, true)
		}, Lost},
		"it is of another history, which began with an override": {func(o overridden) {
			overridden := o.lost.Highest.NextEra(noon)
			other := branch(o, 5, o.lost.Highest-1).History
			other.Restamped = overridden
			offer(o, other.At(overridden+9), overridden, true)
		}, Lost},
		"it is offered again and again": {func(o overridden) {
			for range 2 * maxForgotten {
				offer(o, o.lost, o.lost.Highest, true)
				offer(o, o.lost, o.lost.Highest, false)
			}
		}, Superseded},
		"too many histories were offered since": {func(o overridden) {
			offer(o, o.lost, o.lost.Highest, true)
			for id := range uint64(2 * maxForgotten) {
				offer(o, branch(o, 5+id, o.lost.Highest-5), o.lost.Highest-1, true)
			}
		}, Doubtful},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOverridden(t)
			c.offer(o)
			o.expectVerdicts(Lost, Lost, c.want, c.want)
		})
	}
}

// The newer copy's import was interrupted, and recorded nothing. So the older copy has added a row that the newer merely lacks.
func TestANewerCopyDeletesTheRowsThatAnOlderOneAddedBeforeItWasOffered(t *testing.T) {
	o := newOverridden(t)
	added := row.Row{Key: table.Key(3), Version: o.lost.Highest - 1}
	o.mustApply(SourcesEntry(o.version, table, []row.Row{added}, o.lost.At(added.Version)), nil)
	entry, err := changeOfRow(anHourLater, 3, 5)
	o.mustApply(AsRescue(entry, o.version), err)
	got, ok := o.View().Judge(table, []row.Row{{Key: added.Key, Version: o.lost.Highest}}, o.lost)
	if !ok || got[0].OfAbsence().Verdict != Lost {
		t.Errorf("the row would stay: %+v, %v", got, ok)
	}
}

// A new cluster was loaded from a salvage whose last delete is known. It lacks the row that a second salvage has.
func TestASecondSalvageOfAnotherClusterAddsNoRowThatTheFirstMayHaveDeleted(t *testing.T) {
	o := newOverridden(t)
	deleted := o.lost.Highest
	for again := range row.Version(2 * maxForgotten) {
		for p := range o.copies {
			if entry, _ := o.View().ForgottenEntry(Forgotten{Table: table, Partition: partition.ID(p), UpTo: deleted - again}); entry != nil {
				o.mustApply(entry, nil)
			}
		}
	}
	o.expectVerdicts(Lost, Lost, Lost, Lost) // of the cluster's own lost history
	for version, want := range map[row.Version]Verdict{deleted - 1: Doubtful, deleted + 1: Lost, deleted.NextEra(noon): Doubtful} {
		salvaged := row.Row{Key: table.Key(3), Version: version, Value: []byte{5, 0, 0, 0}}
		if got, ok := o.View().Judge(table, []row.Row{salvaged}, history.Position{}); !ok || got[0].Verdict != want {
			t.Errorf("at version %d: got %+v, want %v", version, got, want)
		}
	}
}

// One lost history added row 3. The origin was restored, a trainer deleted that row, and its tombstone was dropped. Then that
// history was lost too. Its copy has been offered, and merely lacks the row, as it lacks every other that the first had added.
func TestARowOfOneLostHistoryStaysDeletedByAnother(t *testing.T) {
	o := newOverridden(t)
	fork := o.history.TermOf(o.version).After
	deleted := o.lost.Highest.Next(noon.Add(time.Hour / 2))
	second := o.lost.Begin(history.Term{ID: 5, After: fork}).At(deleted)
	for p := range o.copies {
		entry, _ := o.View().ForgottenEntry(Forgotten{Table: table, Partition: partition.ID(p), UpTo: deleted, From: second, Settled: true})
		o.mustApply(entry, nil)
	}
	added := row.Row{Key: table.Key(3), Version: o.lost.Highest, Value: []byte{5, 0, 0, 0}}
	if got, _ := o.View().Judge(table, []row.Row{added}, o.lost); got[0].Verdict == Lost {
		t.Error("the deleted row comes back, and is not in doubt")
	}
}

// The second salvage's row was raised by an override, so its version is above the first one's last delete.
func TestTheLastDeleteOfAnotherClusterOutlastsJoinsAndEarlierReleases(t *testing.T) {
	deleted := row.Version(0).Next(noon)
	own := history.History{}.Begin(history.Term{ID: 1})
	for name, records := range map[string]func(*forgottenDeletes){
		"a checkpoint of an earlier release": func(d *forgottenDeletes) { d.load([]Forgotten{{Table: table, UpTo: deleted}}) },
		"many salvages of the cluster's own": func(d *forgottenDeletes) {
			d.add(Forgotten{Table: table, UpTo: deleted, Foreign: true})
			for id := range uint64(2 * maxForgotten) {
				upTo := deleted.NextEra(noon)
				d.add(Forgotten{Table: table, UpTo: upTo, From: own.Begin(history.Term{ID: 2 + id, After: 5}).At(upTo)})
			}
		},
	} {
		var d forgottenDeletes
		records(&d)
		raised := row.Row{Version: deleted.NextEra(noon.Add(time.Hour))}
		if got := d.outlived(table, 0, history.Position{}).weigh(raised, Judgement{Verdict: Lost}); got != Doubtful {
			t.Errorf("after %s, a row that may have been deleted is not in doubt: %v", name, got)
		}
	}
}
