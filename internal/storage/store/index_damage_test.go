package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

// watched is a table that is held to a map of what it should have, for as long as it has reported no damage.
type watched struct {
	*Table
	t        *testing.T
	want     map[row.Key]row.Version
	reported bool
}

func newWatched(t *testing.T, rows uint64) *watched {
	w := &watched{Table: NewTable(row.NewTable("items", row.FP16, 1)), t: t, want: map[row.Key]row.Version{}}
	w.OnDamage(func(Slot) { w.reported = true })
	for n := range rows {
		w.put(w.id.Key(n), 1)
	}
	return w
}

func (w *watched) find(key row.Key) (Slot, bool) {
	slot, found := w.Find(key)
	if _, wanted := w.want[key]; !w.reported && (found != wanted || found && w.Row(slot).Key != key) {
		w.t.Fatalf("a search for %x says %t, and no damage was reported", key, found)
	}
	return slot, found
}

func (w *watched) put(key row.Key, version row.Version) {
	slot, found := w.find(key)
	if !found {
		slot = w.Insert(key)
	}
	w.Set(slot, version, []byte{1, 2})
	w.want[key] = version
}

func (w *watched) remove(key row.Key) {
	if slot, found := w.find(key); found && !w.reported {
		w.Remove(slot)
		delete(w.want, key)
	}
}

func (w *watched) findAll() {
	for key := range w.want {
		w.find(key)
	}
}

func (w *watched) scanAll() {
	listed := slices.Collect(w.Scan(0, ^row.Key(0)))
	wrong := func(slot Slot) bool { return w.want[w.Row(slot).Key] != w.Row(slot).Version }
	if !w.reported && (len(listed) != len(w.want) || slices.ContainsFunc(listed, wrong)) {
		w.t.Fatalf("a scan lists %d rows of %d, or wrong ones, and no damage was reported", len(listed), len(w.want))
	}
}

// checkRepair expects every row back, and room for more.
func (w *watched) checkRepair() {
	w.Discard(nil)
	w.reported = false
	for n := range uint64(10) {
		w.put(w.id.Key(1<<40+n), 3)
	}
	w.findAll()
	w.scanAll()
	if w.reported || w.Len() != len(w.want) || w.Tombstones() != 0 {
		w.t.Fatalf("after the repair, damaged is %t, with %d rows of %d, and %d tombstones", w.reported, w.Len(), len(w.want), w.Tombstones())
	}
	w.Close()
}

func TestNoFlippedBitOfAnIndexHidesARow(t *testing.T) {
	const rows = 40
	for bit := range 64 * len(newWatched(t, rows).index.directory[0].entries) {
		w := newWatched(t, rows)
		w.index.directory[0].entries[bit/64] ^= 1 << (bit % 64)
		w.findAll()
		w.reported = false
		w.scanAll()
		if !w.reported {
			t.Fatalf("a scan passed bit %d", bit)
		}
		w.checkRepair()
	}
}

// Inserts and removals move entries by what their neighbours say, and may overwrite the flipped one.
func TestChangesBesideAFlippedEntryHideNoRow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		w := newWatched(t, 40)
		entries := w.index.directory[0].entries
		entries[random.IntN(len(entries))] ^= 1 << random.IntN(64)
		for version := range row.Version(random.IntN(60)) {
			if key := w.id.Key(random.Uint64N(120)); random.IntN(3) == 0 {
				w.remove(key)
			} else {
				w.put(key, 2+version)
			}
		}
		w.findAll()
		w.scanAll()
		w.checkRepair()
	}
}

func TestNoFlippedBitOfASegmentHidesARow(t *testing.T) {
	for name, flip := range map[string]func(x *index){
		"homes":     func(x *index) { x.directory[0].homes ^= 1 << 9 },
		"depth":     func(x *index) { x.directory[0].depth ^= 1 },
		"length":    func(x *index) { x.directory[0].entries = x.directory[0].entries[:100] },
		"bound":     func(x *index) { x.directory[0].last ^= 1 << 63 },
		"directory": func(x *index) { x.directory[0] = x.directory[1] },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWatched(t, splitAt+100)
			flip(&w.index)
			w.findAll()
			w.reported = false
			w.scanAll()
			w.checkRepair()
		})
	}
}

func TestARowWhoseSlotIsHandedOutAgainIsNotSimplyGone(t *testing.T) {
	w := newWatched(t, 40)
	w.remove(w.id.Key(4))
	w.records.nextFree ^= 1
	w.put(w.id.Key(100), 2)
	w.findAll()
	w.reported = false
	w.scanAll()
	delete(w.want, w.id.Key(5)) // a copy fetches it again
	w.checkRepair()
}
