package ledger

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/expiry"
)

// ticking returns the entry that adds training to a clock with a ttl of an hour.
func (f fixture) ticking(table row.Table, trained time.Duration) []byte {
	return TickEntry(table, expiry.Tick{After: f.ExpiryClock(table).Ticks, Trained: trained, TTL: time.Hour})
}

func (f fixture) allowing(table row.Table) []byte {
	return AllowExpiryEntry(table, f.ExpiryClock(table).Cutoff())
}

func (f fixture) expiring(table row.Table, keys ...row.Key) []byte {
	data, err := ExpireEntry(noon, table, keys, shape, 0)
	if err != nil {
		f.t.Fatal(err)
	}
	return data
}

func (f fixture) log(data []byte) {
	f.t.Helper()
	if _, err := f.Apply(0, data); err != nil {
		f.t.Fatal(err)
	}
}

func (f fixture) liveKeys(table row.Table, pageRows int) (keys []row.Key) {
	for at := (expiry.Cursor{}); ; {
		at, _ = f.View().ScanVersions(table, at, pageRows, func(key row.Key, _ row.Version) { keys = append(keys, key) })
		if at == (expiry.Cursor{}) {
			return keys
		}
	}
}

func TestExpirySparesRowsThatWerePublishedAfterTheyWereChosen(t *testing.T) {
	f := newFixture(t)
	f.log(f.writing(entry.Stamp{}, 5, 6, 7))
	f.log(f.ticking(table, 0))
	f.log(f.ticking(table, time.Hour))
	expire := f.expiring(table, f.liveKeys(table, 1)...)
	f.log(expire)
	if live := f.liveKeys(table, 1); len(live) != 3 {
		t.Fatalf("%d rows are left, though none was allowed to expire", len(live))
	}

	f.log(f.allowing(table))
	f.log(entry.WithFlags(f.writing(entry.Stamp{}, 9, 6), entry.SkipUnchanged)) // one row changes, and one keeps its bytes
	f.log(expire)
	if live := f.liveKeys(table, 1); len(live) != 2 || slices.Contains(live, table.Key(2)) {
		t.Errorf("the keys %v are left, want all but %v", live, table.Key(2))
	}
}

func TestAnUnchangedRowIsRenewedOnceForEachMarkerAndNotByARetry(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	write := func(sequence uint64) []byte {
		return entry.WithFlags(f.writing(stamp(1, sequence), 5), entry.SkipUnchanged)
	}
	first := f.expectUnchanged(write(1), nil)
	f.expectUnchanged(write(2), map[uint32]uint64{0: first})
	f.log(f.ticking(table, 0))
	f.expectUnchanged(write(2), map[uint32]uint64{0: first})
	renewed := f.expectUnchanged(write(3), nil)
	f.expectUnchanged(write(4), map[uint32]uint64{0: renewed})
}

func TestReplayOverAnImageThatRanAheadExpiresTheSameRows(t *testing.T) {
	expired := 0
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		original, restored := newFixture(t), newFixture(t)
		var log [][]byte
		add := func(data []byte) {
			original.log(data)
			log = append(log, data)
		}
		step := func() {
			chosen := original.liveKeys(table, 5)
			add(original.ticking(table, 20*time.Minute))
			add(original.allowing(table))
			write := batch.Batch{Table: table, IDs: []uint64{random.Uint64N(8)}, Values: []byte{byte(random.IntN(2)), 0, 0, 0}}
			add(entry.WithFlags(original.entryOf(entry.Stamp{}, write), entry.SkipUnchanged))
			before := len(original.liveKeys(table, 5))
			add(original.expiring(table, chosen...))
			expired += before - len(original.liveKeys(table, 5))
		}
		for range 10 {
			step()
		}
		image, frozenAt := original.Freeze(), len(log)
		saved := &afterEachWrite{call: step}
		if err := errors.Join(image.Save(saved), restored.Load(0, saved)); err != nil {
			t.Fatal(err)
		}
		for _, data := range log[frozenAt:] {
			restored.log(data)
		}
		for i := range original.copies {
			if original.copies[i].Digest(row.Range{}) != restored.copies[i].Digest(row.Range{}) {
				t.Fatalf("seed %d: partition %d differs after the replay", seed, i)
			}
		}
		if !reflect.DeepEqual(original.ExpiryClocks(), restored.ExpiryClocks()) {
			t.Fatalf("seed %d: the clocks differ after the replay", seed)
		}
	}
	if expired == 0 {
		t.Error("no row expired")
	}
}

// BenchmarkExpiry gives a member's time for each row of a table of 512 MB, all of which expires.
func BenchmarkExpiry(b *testing.B) {
	const model, rows = 2 << 20, 4096
	items := row.NewTable("items", row.FP16, 128)
	var counting, deleting time.Duration
	for b.Loop() {
		f := newFixture(b)
		load := batch.Batch{Table: items, IDs: make([]uint64, rows), Values: make([]byte, rows*items.Width())}
		for first := 0; first < model; first += rows {
			for i := range load.IDs {
				load.IDs[i] = uint64(first + i)
			}
			f.log(f.entryOf(entry.Stamp{}, load))
		}
		f.log(f.ticking(items, 0))
		f.log(f.ticking(items, time.Hour))

		sweeper, began := expiry.Sweeper{Table: items}, time.Now()
		for action := expiry.Continue; action != expiry.Rest; action = sweeper.Step(f.View(), f.ExpiryClock(items), 1) {
			switch action {
			case expiry.Allow:
				counting, began = counting+time.Since(began), time.Now()
				f.log(f.allowing(items))
			case expiry.Delete:
				f.log(f.expiring(items, sweeper.Batch()...))
				sweeper.Deleted(len(sweeper.Batch()))
			}
		}
		deleting += time.Since(began)
		if left := f.liveKeys(items, rows); len(left) > 0 {
			b.Fatalf("%d rows are left", len(left))
		}
	}
	b.ReportMetric(float64(counting.Nanoseconds())/float64(b.N*model), "ns/counted-row")
	b.ReportMetric(float64(deleting.Nanoseconds())/float64(b.N*model), "ns/deleted-row")
}
