package ledger

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// writing returns an entry that sets rows 0, 1 and so on to the given values.
func (f fixture) writing(stamp entry.Stamp, values ...byte) []byte {
	b := batch.Batch{Table: table}
	for id, value := range values {
		b.IDs, b.Values = append(b.IDs, uint64(id)), append(b.Values, value, 0, 0, 0)
	}
	return f.entryOf(stamp, b)
}

func (f fixture) entryOf(stamp entry.Stamp, b batch.Batch) []byte {
	data, err := entry.EncodePublish(noon, stamp, b, shape, 0)
	if err != nil {
		f.t.Fatal(err)
	}
	return data
}

// expectUnchanged applies an entry, checks the versions of the rows that it leaves alone, and returns its own.
func (f fixture) expectUnchanged(data []byte, want map[uint32]uint64) uint64 {
	f.t.Helper()
	version, err := f.Apply(0, data)
	got := map[uint32]uint64{}
	for i, position := range f.Unchanged().Positions {
		got[position] = f.Unchanged().Versions[i]
	}
	if err != nil || !maps.Equal(got, want) {
		f.t.Fatalf("unchanged rows are %v, want %v; error %v", got, want, err)
	}
	return version
}

func TestAnUnchangedRowKeepsItsVersionAlsoForARetry(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	first := f.expectUnchanged(entry.WithFlags(f.writing(stamp(1, 1), 5, 6, 7), entry.SkipUnchanged), nil)
	repeat := entry.WithFlags(f.writing(stamp(1, 2), 9, 6, 7, 0), entry.SkipUnchanged|entry.Bulk)
	second := f.expectUnchanged(repeat, map[uint32]uint64{1: first, 2: first})
	f.expect(6, first)

	f.expectUnchanged(repeat, map[uint32]uint64{1: first, 2: first})
	// The table has become exact, so the retry's entry has no flags.
	f.expectUnchanged(f.writing(stamp(1, 2), 9, 6, 7, 0), map[uint32]uint64{1: first, 2: first})

	exact := f.expectUnchanged(f.writing(stamp(1, 3), 9, 6), nil)
	f.expect(6, exact)
	if again := f.expectUnchanged(repeat, map[uint32]uint64{2: first}); again != second {
		t.Errorf("a retry got version %d, and the original %d", again, second)
	}
}

func TestAWriteAfterADeleteIsAChange(t *testing.T) {
	f := newFixture(t)
	write := entry.WithFlags(f.writing(entry.Stamp{}, 5, 6), entry.SkipUnchanged)
	first := f.expectUnchanged(write, nil)
	remove := entry.WithFlags(f.entryOf(entry.Stamp{}, batch.Batch{Table: table, Deletes: []uint64{1}}), entry.SkipUnchanged)
	f.expectUnchanged(remove, nil)
	f.expectUnchanged(remove, nil)
	f.expect(6, f.expectUnchanged(write, map[uint32]uint64{0: first}))
}

// afterEachWrite calls a function whenever an image has written something.
type afterEachWrite struct {
	bytes.Buffer
	call func()
}

func (w *afterEachWrite) Write(piece []byte) (int, error) {
	defer w.call()
	return w.Buffer.Write(piece)
}

func TestReplayOverAnImageThatRanAheadLeavesTheSameRowsUnchanged(t *testing.T) {
	const rows = 12
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		original, restored := newFixture(t), newFixture(t)
		var log [][]byte
		publish := func() {
			b := batch.Batch{Table: table}
			for _, id := range random.Perm(rows)[:3] {
				if random.IntN(8) == 0 {
					b.Deletes = append(b.Deletes, uint64(id))
				} else {
					b.IDs, b.Values = append(b.IDs, uint64(id)), append(b.Values, byte(random.IntN(2)), 0, 0, 0)
				}
			}
			data := entry.WithFlags(original.entryOf(entry.Stamp{}, b), entry.SkipUnchanged)
			if _, err := original.Apply(0, data); err != nil {
				t.Fatal(err)
			}
			log = append(log, data)
		}
		for range 20 {
			publish()
		}
		image, frozenAt := original.Freeze(), len(log)
		saved := &afterEachWrite{call: publish}
		if err := errors.Join(image.Save(saved), restored.Load(0, saved)); err != nil {
			t.Fatal(err)
		}
		for _, data := range log[frozenAt:] {
			if _, err := restored.Apply(0, data); err != nil {
				t.Fatal(err)
			}
		}
		for i := range original.copies {
			if original.copies[i].Digest(row.Range{}) != restored.copies[i].Digest(row.Range{}) {
				t.Fatalf("seed %d: partition %d differs after the replay", seed, i)
			}
		}
	}
}

func TestAMemberWithADamagedRowDoesNotSayWhichRowsAreUnchanged(t *testing.T) {
	f := newFixture(t)
	write := entry.WithFlags(f.writing(entry.Stamp{}, 5, 6), entry.SkipUnchanged)
	f.expectUnchanged(write, nil)
	f.View().Read(table, []row.Key{table.Key(1)}, func(_ int, r row.Row) { r.Value[0] ^= 1 })
	if version, err := f.Apply(0, write); !errors.Is(err, group.ErrNotLeader) {
		t.Errorf("it answered with version %d, under which the other members hold no row; error %v", version, err)
	}
}
