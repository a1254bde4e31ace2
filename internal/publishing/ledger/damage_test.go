package ledger

import (
	"errors"
	"io"
	"testing"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

func TestALedgerThatMissedAnEntryVouchesForNothing(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	f.MarkDamaged()
	f.apply(stamp(1, 1), 1, group.ErrNotLeader)
	if f.Confirm(0); f.copies[0].Partition.Timeline.Newest() != 0 {
		t.Error("it has made a mark")
	}
	if f.View().Read(table, []row.Key{table.Key(1)}, func(int, row.Row) {}) {
		t.Error("it can be read")
	}
	if err := f.Freeze().Save(io.Discard); !errors.Is(err, group.ErrMemory) {
		t.Errorf("saving it gives %v", err)
	}
	if !f.Poll(0).Damaged {
		t.Error("it does not ask to be reloaded")
	}
	if f.Reset(0); f.Poll(0).Damaged {
		t.Error("it is still damaged after a reset")
	}
}

// A member that took such a flip for the truth would skip publishes that the others apply, and go on as if it were whole.
func TestAFlipInTheRecordOfWritersHasALedgerReload(t *testing.T) {
	flips := map[string]func(ws *writers, w *writer){
		"epoch":       func(_ *writers, w *writer) { w.Epoch ^= 2 },
		"name":        func(_ *writers, w *writer) { w.Name[0] ^= 1 },
		"overridden":  func(_ *writers, w *writer) { w.Overridden = true },
		"sequence":    func(_ *writers, w *writer) { w.Recent[0].Sequence ^= 64 },
		"fingerprint": func(_ *writers, w *writer) { w.Recent[0].Fingerprint ^= 1 },
		"version":     func(_ *writers, w *writer) { w.Recent[0].Version ^= 1 },
		"forgotten":   func(ws *writers, _ *writer) { ws.forgottenEpoch ^= 1 << 62 },
		"key":         func(ws *writers, w *writer) { delete(ws.byName, "trainer"); ws.byName["urainer"] = w },
	}
	uses := map[string]func(f fixture){
		"a publish": func(f fixture) { f.apply(stamp(1, 2), 2, group.ErrNotLeader) },
		"an open":   func(f fixture) { f.apply(stamp(2, 0), 0, group.ErrNotLeader) },
	}
	for where, flip := range flips {
		if where != "key" { // an image holds no keys
			uses["an image"] = func(f fixture) { _ = f.Freeze().Save(io.Discard) }
		}
		for what, use := range uses {
			t.Run(where+" before "+what, func(t *testing.T) {
				f := newFixture(t)
				f.apply(stamp(1, 0), 0, nil)
				f.apply(stamp(1, 1), 1, nil)
				flip(f.writers, f.writers.byName["trainer"])
				if use(f); !f.Poll(0).Damaged {
					t.Error("it does not ask to be reloaded")
				}
			})
		}
		delete(uses, "an image")
	}
}

// An ordinary publish reads only its writer's last receipt, and checks no other.
func TestAFlipInAnOlderReceiptDecidesNothing(t *testing.T) {
	flips := map[string]func(r *receipt){
		"sequence": func(r *receipt) { r.Sequence ^= 1 << 40 }, "fingerprint": func(r *receipt) { r.Fingerprint ^= 1 }, "version": func(r *receipt) { r.Version ^= 1 },
	}
	next := func(f fixture, after uint64, flags entry.Flags) []byte {
		return entry.WithFlags(f.entry(entry.Stamp{Writer: "trainer", Epoch: 1, Sequence: 6, After: after}, 1), flags)
	}
	uses := map[string]func(f fixture){
		"a retry":          func(f fixture) { _, _ = f.Apply(0, f.entry(stamp(1, 2), 1)) },
		"a query":          func(f fixture) { _, _ = f.Apply(0, entry.RetryQuery(f.entry(stamp(1, 2), 1))) },
		"an earlier after": func(f fixture) { _, _ = f.Apply(0, next(f, 2, entry.ExactAfter)) },
		"a yield":          func(f fixture) { _, _ = f.Apply(0, yielding(f.entry(stamp(1, 6), 1), 1)) },
		"an image":         func(f fixture) { _ = f.Freeze().Save(io.Discard) },
	}
	for where, flip := range flips {
		for what, use := range uses {
			t.Run(where+" before "+what, func(t *testing.T) {
				f := newFixture(t)
				for sequence := range uint64(5) {
					f.apply(stamp(1, sequence), 1, nil)
				}
				flip(&f.writers.byName["trainer"].Recent[1])
				f.expect(7, f.apply(stamp(1, 5), 7, nil))
				if use(f); !f.Poll(0).Damaged {
					t.Error("it does not ask to be reloaded")
				}
			})
		}
	}
}

func TestACatalogWithAFlippedBitIsNotSaved(t *testing.T) {
	f := newFixture(t)
	recorded := catalog.Catalog{Revision: 1 << 40}
	f.record(0, new(recorded))
	if err := f.Freeze().Save(io.Discard); err != nil || f.CatalogDamaged() {
		t.Fatalf("a sound catalog passes for a damaged one, or saving it gives %v", err)
	}
	f.Catalog().Bound ^= 1 << 50
	f.record(0, new(recorded)) // as when a leader proposes it twice
	if err := f.Freeze().Save(io.Discard); !errors.Is(err, group.ErrMemory) || !f.CatalogDamaged() {
		t.Errorf("the damage is not seen, or saving it gives %v", err)
	}
}
