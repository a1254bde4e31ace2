package ledger

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/knownbug"
)

// loadRowsOfAnEarlierRelease replaces each copy by an image that has only the rows.
func (f fixture) loadRowsOfAnEarlierRelease() {
	for _, held := range f.copies {
		var image bytes.Buffer
		_, err := held.Partition.Rows.Save(&image, held.RLocker())
		if err := errors.Join(err, held.Load(0, &image)); err != nil {
			f.t.Fatal(err)
		}
	}
}

// fillRecords stands for more writes and deletes than the group remembers.
func (f fixture) fillRecords() {
	f.written.load(nil)
	f.deleted.load(nil)
}

// inBulk writes or deletes a run of other rows.
func (o overridden) inBulk(count uint64, deletes bool) {
	b := batch.Batch{Table: table, Values: make([]byte, 4*count)}
	for i := range count {
		b.IDs = append(b.IDs, 1000+i)
	}
	if deletes {
		b = batch.Batch{Table: table, Deletes: b.IDs}
	}
	o.mustApply(PublishEntry(anHourLater, Stamp{}, b, shape, 0))
}

// age has the node tick until every tombstone is durable and old, and returns how many are left.
func (o overridden) age() (tombstones int) {
	for _, held := range o.copies {
		held.Saved(o.version)
	}
	for now := time.Duration(0); now < time.Hour; now += 10 * time.Second {
		o.node.Tick(now)
	}
	for _, held := range o.copies {
		_, some, _ := held.Partition.Rows.Size()
		tombstones += some
	}
	return tombstones
}

func TestAfterAnOverrideTheOriginKeepsTombstonesThatTakeLittleRoom(t *testing.T) {
	o := newOverridden(t)
	o.inBulk(2000, false)
	o.change(1, 0)
	o.change(3, 0)
	o.inBulk(50, true)
	for range 2 {
		o.fillRecords()
		o.age()
		o.expectVerdicts(Superseded, Lost, Superseded, Lost)
		o.override()
	}
	o.inBulk(400, true)
	if left := o.age(); left != 0 {
		t.Errorf("%d tombstones are left of a fifth of the rows", left)
	}
}

// The override has put the horizon above that tombstone, so the horizon does not show that it has gone.
func TestATombstoneThatIsDroppedAfterASecondOverrideLetsNoRowBack(t *testing.T) {
	o := newOverridden(t)
	o.change(1, 0)
	o.override()
	o.fillRecords()
	o.expectVerdicts(Superseded)
	o.dropTombstones()
	o.expectVerdicts(Doubtful)
	o.loadRowsOfAnEarlierRelease()
	o.expectVerdicts(Doubtful)
}

func TestAnOverrideThatAnEarlierReleaseAppliedCountsAsTheFirst(t *testing.T) {
	o := newOverridden(t)
	o.change(1, 2)
	o.loadRowsOfAnEarlierRelease()
	o.changes.Overrides = nil
	o.override()
	o.fillRecords()
	o.expectVerdicts(Superseded, Lost)
}

// Rows 3 and 4 are both in doubt, so `--doubtful take` undoes a delete, and `keep` leaves a lost row out.
func TestADeleteOutlastsItsTombstoneHoweverManyRowsWereDeleted(t *testing.T) {
	if knownbug.StillFails(t, "row 3: got verdict 3") {
		return
	}
	o := newOverridden(t)
	o.change(3, 0)
	for first := uint64(1000); first <= 1000+maxTouched; first += 1 << 14 {
		b := batch.Batch{Table: table}
		for i := range uint64(1 << 14) {
			b.Deletes = append(b.Deletes, first+i)
		}
		o.mustApply(PublishEntry(anHourLater, Stamp{}, b, shape, 0))
	}
	o.age()
	o.expectVerdicts(Lost, Lost, Superseded, Lost)
}

// interrupted lets the group go on between any two writes of an image.
type interrupted struct {
	image   *bytes.Buffer
	between func()
}

func (w interrupted) Write(piece []byte) (int, error) {
	w.between()
	return w.image.Write(piece)
}

// One member never restarts. The other keeps loading images that were saved amid writes, deletes and overrides, and replays its log.
func TestImagesThatAreSavedAmidOverridesHideNoChange(t *testing.T) {
	const ids = 400
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		steady, restarting := newFixture(t), newFixture(t)
		var log [][]byte
		apply := func(entry []byte, err error) row.Version {
			log = append(log, entry)
			steady.mustApply(entry, err)
			return restarting.mustApply(entry, err)
		}
		apply(TermEntry(3), nil)
		for id := range uint64(ids / 2) {
			apply(changeOfRow(noon, 2*id, 1))
		}
		lost := steady.history.At(steady.version.Next(noon.Add(time.Minute)))
		apply(OverrideEntry(anHourLater, 5, 0), nil)
		changed := map[uint64]bool{}
		step := func() {
			if random.IntN(20) == 0 {
				apply(OverrideEntry(anHourLater, uint64(steady.version), 0), nil)
				return
			}
			id := random.Uint64N(ids)
			entry, err := changeOfRow(anHourLater, id, byte(random.IntN(3)))
			apply(WithFlags(entry, SkipUnchanged), err)
			changed[id] = true
		}
		for round := range 6 {
			var image bytes.Buffer
			log = nil
			if err := errors.Join(restarting.Freeze().Save(interrupted{&image, step}), restarting.Load(0, &image)); err != nil {
				t.Fatal(err)
			}
			for _, entry := range log {
				restarting.mustApply(entry, nil)
			}
			restarting.fillRecords()
			for i, held := range restarting.copies {
				if held.Digest(row.Range{}) != steady.copies[i].Digest(row.Range{}) {
					t.Fatalf("seed %d, round %d: the members differ", seed, round)
				}
			}
			var salvaged []row.Row
			for id := range uint64(ids) {
				salvaged = append(salvaged, row.Row{Key: table.Key(id), Version: lost.Highest, Value: []byte{9, 0, 0, 0}})
			}
			judged, ok := restarting.View().Judge(table, salvaged, lost)
			if !ok {
				t.Fatalf("seed %d, round %d: the rows are damaged", seed, round)
			}
			for id, got := range judged {
				if want := map[bool]Verdict{false: Lost, true: Superseded}[changed[uint64(id)]]; got.Verdict != want {
					t.Fatalf("seed %d, round %d, row %d: got verdict %v, want %v", seed, round, id, got.Verdict, want)
				}
			}
		}
	}
}

// The group had rows 1 and 2 at the fork. One region's salvage is imported before the override, and another's after it.
func TestARescueBeforeTheOverridePutsNoOtherRowInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		between func(overridden)
		want    []Verdict
	}{
		"nothing else":             {func(overridden) {}, []Verdict{Lost, Lost, Lost, Lost}},
		"the tombstones have aged": {overridden.dropTombstones, []Verdict{Lost, Lost, Lost, Lost}},
		"a trainer published too":  {func(o overridden) { o.change(2, 7) }, []Verdict{Doubtful, Doubtful}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.mustApply(TermEntry(3), nil)
			f.mustApply(changeOfRow(noon, 1, 1))
			fork := f.mustApply(changeOfRow(noon, 2, 1))
			had := fork.Next(noon.Add(time.Second))
			o := overridden{f, f.history.At(fork.Next(noon.Add(time.Minute)))}
			o.mustApply(TermEntry(5), nil)
			rescue := func(id uint64, value byte) {
				judgedAt := o.mustApply(OpenEntry(anHourLater, Stamp{}))
				o.mustApply(SourcesEntry(judgedAt, table, []row.Row{{Key: table.Key(id), Version: had}}, o.lost.At(had)), nil)
				entry, err := changeOfRow(anHourLater, id, value)
				o.mustApply(AsRescue(entry, judgedAt), err)
			}
			rescue(1, 5)
			for id := range uint64(30) {
				rescue(100+id, 0)
			}
			c.between(o)
			o.override()
			o.written.load(nil) // as if the trainer had written many rows since
			o.expectVerdicts(c.want...)
		})
	}
}
