package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

var (
	shape = partition.Shape{Partitions: 3, Groups: 1}
	table = row.NewTable("items", row.FP16, 2)
	noon  = time.Unix(1_800_000_000, 0)
)

type fixture struct {
	*Ledger
	t testing.TB
}

func newFixture(t testing.TB) fixture {
	node := exporter.New(exporter.Options{Options: replica.Options{
		Self: replica.Identity{Role: replica.Origin}, Partitions: shape.Partitions, Target: time.Minute, Log: slog.New(slog.DiscardHandler),
	}})
	t.Cleanup(node.Close)
	l := New(node, shape, 0)
	l.Reset(0)
	return fixture{l, t}
}

// entry sets row 1 to a value, or with a zero sequence opens the writer.
func (f fixture) entry(stamp entry.Stamp, value byte) []byte {
	data, err := entry.EncodeOpen(noon, stamp)
	if stamp.Sequence > 0 {
		data, err = entry.EncodePublish(noon, stamp, batch.Batch{Table: table, IDs: []uint64{1}, Values: []byte{value, 0, 0, 0}}, shape, 0)
	}
	if err != nil {
		f.t.Fatal(err)
	}
	return data
}

func (f fixture) apply(stamp entry.Stamp, value byte, want error) uint64 {
	f.t.Helper()
	version, err := f.Apply(0, f.entry(stamp, value))
	if !errors.Is(err, want) {
		f.t.Fatalf("%+v: got %v, want %v", stamp, err, want)
	}
	return version
}

func (f fixture) expect(value byte, version uint64) {
	f.t.Helper()
	var got row.Row
	f.View().Read(table, []row.Key{table.Key(1)}, func(_ int, r row.Row) { got = r })
	if got.Value == nil || got.Value[0] != value || uint64(got.Version) != version {
		f.t.Fatalf("got %v, want value %d at version %d", got, value, version)
	}
}

func stamp(epoch, sequence uint64) entry.Stamp {
	return entry.Stamp{Writer: "trainer", Epoch: epoch, Sequence: sequence}
}

func TestRetriesAndReplacedTrainersNeverOverwrite(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(5, 1), 1, ErrFenced)
	f.apply(stamp(5, 0), 0, nil)
	first := f.apply(stamp(5, 1), 1, nil)
	f.apply(entry.Stamp{Writer: "trainer", Epoch: 5, Sequence: 3, After: 2}, 3, ErrEarly)
	third := f.apply(stamp(5, 3), 3, nil)
	f.apply(stamp(5, 0), 0, nil) // a late repeat of the opening forgets nothing
	if again := f.apply(stamp(5, 1), 1, nil); again != first || third <= first {
		t.Errorf("versions %d, %d, and %d for a retry of the first", first, third, again)
	}
	f.apply(stamp(5, 2), 2, ErrLate)
	f.apply(stamp(5, 3), 4, ErrReused)
	f.apply(stamp(6, 0), 0, nil)
	f.apply(stamp(5, 4), 4, ErrFenced)
	f.apply(stamp(5, 0), 0, ErrFenced)
	f.expect(3, third)
	f.expect(9, f.apply(stamp(6, 1), 9, nil))
}

func TestWhatIsForgottenIsRefused(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	for sequence := range uint64(remembered + 1) {
		f.apply(stamp(1, sequence+1), 1, nil)
	}
	f.apply(stamp(1, 1), 1, ErrLate)
	f.apply(stamp(1, 2), 1, nil)
	for i := range maxPublishers {
		f.apply(entry.Stamp{Writer: fmt.Sprint(i), Epoch: 1}, 0, nil)
		f.apply(entry.Stamp{Writer: fmt.Sprint(i), Epoch: 1, Sequence: 1}, 0, nil)
	}
	if f.apply(stamp(1, 100), 1, ErrFenced); len(f.writers.byName) != maxPublishers {
		t.Errorf("it remembers %d writers", len(f.writers.byName))
	}
}

func TestNoNumberOfOpensPushesOutAWriterThatHasPublished(t *testing.T) {
	original, restored := newFixture(t), newFixture(t)
	original.apply(stamp(1, 0), 0, nil)
	original.apply(stamp(1, 1), 1, nil)
	for i := range maxUnused {
		original.apply(entry.Stamp{Writer: fmt.Sprint(i), Epoch: 1}, 0, nil)
	}
	var saved bytes.Buffer
	if err := errors.Join(original.Freeze().Save(&saved), restored.Load(0, &saved)); err != nil {
		t.Fatal(err)
	}
	// A member that has loaded an image must forget the same writer as the others.
	for _, f := range []fixture{original, restored} {
		f.apply(entry.Stamp{Writer: "one more", Epoch: 1}, 0, nil)
		f.apply(stamp(1, 2), 2, nil)
		f.apply(entry.Stamp{Writer: "0", Epoch: 1, Sequence: 1}, 0, ErrFenced)
		f.apply(entry.Stamp{Writer: "1", Epoch: 1, Sequence: 1}, 0, nil)
	}
}

func TestReplayOverAnImageThatRanAheadGivesTheSameLedger(t *testing.T) {
	original, restored := newFixture(t), newFixture(t)
	original.apply(stamp(1, 0), 0, nil)
	first := original.apply(stamp(1, 1), 1, nil)
	image := original.Freeze()
	second, third := original.apply(stamp(1, 2), 2, nil), original.apply(stamp(1, 3), 3, nil)
	var saved bytes.Buffer
	if err := errors.Join(image.Save(&saved), restored.Load(0, &saved)); err != nil {
		t.Fatal(err)
	}
	if restored.apply(stamp(1, 1), 1, nil) != first || restored.apply(stamp(1, 2), 2, nil) != second {
		t.Error("replay gave other versions")
	}
	restored.expect(3, third)

	view := original.View()
	if original.Reset(0); image.Save(&saved) == nil || view.Read(table, []row.Key{1}, func(int, row.Row) {}) {
		t.Error("an image or a view outlived its rows")
	}
}

func FuzzApply(f *testing.F) {
	seeds := newFixture(f)
	f.Add(seeds.entry(stamp(1, 1), 1))
	f.Add(seeds.entry(stamp(1, 0), 0))
	f.Add(entry.WithFlags(seeds.entry(stamp(1, 1), 1), entry.SkipUnchanged))
	f.Add(entry.AppendNote(nil, 1, []byte("note")))
	f.Add(seeds.BeginDigest(1))
	f.Fuzz(func(t *testing.T, data []byte) {
		l := newFixture(t)
		l.Confirm(0)
		defer l.stepDigest()
		l.apply(stamp(1, 0), 0, nil)
		if before := l.version; len(data) > 0 {
			if _, err := l.Apply(0, data); err != nil && l.version != before {
				t.Error("a refused entry took a version")
			}
		}
	})
}

func FuzzLoad(f *testing.F) {
	l := newFixture(f)
	l.apply(stamp(1, 0), 0, nil)
	l.apply(stamp(1, 1), 1, nil)
	var saved bytes.Buffer
	if err := l.Freeze().Save(&saved); err != nil {
		f.Fatal(err)
	}
	f.Add(saved.Bytes())
	f.Fuzz(func(t *testing.T, image []byte) { _ = newFixture(t).Load(0, bytes.NewReader(image)) })
}

// FuzzPublish takes a trainer's bytes all the way: what is accepted must be read back as it was sent.
func FuzzPublish(f *testing.F) {
	f.Add(uint8(row.FP16), uint8(2), []byte{1, 2}, []byte{3}, []byte{1, 0, 2, 0, 3, 0, 4, 0}, []byte{})
	f.Add(uint8(row.FP32), uint8(0), []byte{1}, []byte{}, []byte{1, 0, 2, 0}, []byte{7})
	f.Fuzz(func(t *testing.T, format, dimension uint8, ids, deletes, values, importance []byte) {
		formats := []row.Format{row.FP32, row.FP16, row.BF16, row.Int8}
		b := batch.Batch{Table: row.NewTable("items", formats[format%4], int(dimension)), Values: values}
		for _, id := range ids {
			b.IDs = append(b.IDs, uint64(id))
		}
		for _, id := range deletes {
			b.Deletes = append(b.Deletes, uint64(id))
		}
		for _, top := range importance {
			b.Importance = append(b.Importance, math.Float32frombits(uint32(top)*0x01010101))
		}
		data, err := entry.EncodePublish(noon, entry.Stamp{}, b, shape, 0)
		if err != nil || !b.Table.Valid() {
			return
		}
		l := newFixture(t)
		if _, err := l.Apply(0, data); err != nil {
			t.Fatalf("a batch that passed its checks was refused in the log: %v", err)
		}
		for i := range b.Len() {
			l.View().Read(b.Table, []row.Key{b.Table.Key(b.ID(i))}, func(_ int, got row.Row) {
				if !bytes.Equal(got.Value, b.Value(i)) {
					t.Errorf("id %d was sent as %x, and is %x", b.ID(i), b.Value(i), got.Value)
				}
			})
		}
	})
}

func TestAVersionThatHasFlippedIsGivenToNoRow(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	published := f.apply(stamp(1, 1), 1, nil)
	f.version ^= 1 << 60
	f.apply(stamp(1, 2), 2, group.ErrNotLeader)
	f.expect(1, published)
	if err := f.Freeze().Save(new(bytes.Buffer)); !errors.Is(err, group.ErrMemory) || !f.Poll(0).Damaged {
		t.Errorf("saving gave %v, and the ledger says %+v", err, f.Poll(0))
	}
}

func TestAViewHasNoOtherModel(t *testing.T) {
	view := newFixture(t).View()
	for model, want := range map[partition.Model]bool{partition.BaseModel: true, "ads": false} {
		used := view.Use(model.Copy(0), func(*exporter.Copy) {})
		if used != want {
			t.Errorf("model %s: Use says %v, want %v", model, used, want)
		}
	}
}
