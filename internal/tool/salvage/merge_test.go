package salvage

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

var table = row.NewTable("items", row.FP16, 2)

// copyOf returns a set that has every change up to its frontier, some later ones, and no tombstone up to its horizon.
// It raises newest to what that set knows of each key.
func copyOf(random *rand.Rand, changes []row.Row, newest map[row.Key]row.Row) *rowset.Set {
	set := rowset.New()
	set.Advance(row.Version(random.IntN(len(changes))))
	set.RaiseHorizon(row.Version(random.IntN(int(set.Frontier) + 1)))
	held := map[row.Key]row.Row{}
	for _, change := range changes {
		if change.Version <= set.Frontier || random.IntN(3) == 0 {
			held[change.Key] = change
		}
	}
	for key, r := range held {
		if r.Version > newest[key].Version {
			newest[key] = r
		}
		if !r.Deleted() || r.Version > set.Horizon {
			set.RaiseCeiling(r.Version)
			set.Table(table).Set(set.Table(table).Insert(key), r.Version, r.Value)
		}
	}
	return set
}

func TestMergedCopiesHaveTheNewestStateThatAnyKnows(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		changes := make([]row.Row, 60)
		for i := range changes {
			changes[i] = row.Row{Key: table.Key(random.Uint64N(20)), Version: row.Version(i + 1)}
			if random.IntN(3) > 0 {
				changes[i].Value = []byte{byte(i), 0, 0, 0}
			}
		}
		newest := map[row.Key]row.Row{}
		merged := copyOf(random, changes, newest)
		for range 2 {
			other := copyOf(random, changes, newest)
			merge(merged, other, map[row.Table][]uint64{})
			other.Close()
		}
		got, want := map[row.Key]string{}, map[row.Key]string{}
		for key, r := range newest {
			got[key], want[key] = string(merged.Get(merged.Existing(table), key).Value), string(r.Value)
		}
		if !maps.Equal(got, want) || merged.Damaged() {
			t.Fatalf("seed %d: got %x, want %x", seed, got, want)
		}
		merged.Close()
	}
}

// The origin lost all after version 100, and was overridden at 200.
func TestOnlyCopiesOfOneHistoryAreMerged(t *testing.T) {
	first := history.History{}.Begin(history.Term{ID: 1})
	second := first.Begin(history.Term{ID: 2, After: 100})
	second.Restamped = 200
	at := func(h history.History, frontier, ceiling row.Version) held {
		rows := rowset.New()
		rows.History = h
		rows.Advance(frontier)
		rows.RaiseCeiling(ceiling)
		return describe(nil, rows)
	}
	for name, c := range map[string]struct {
		other held
		want  bool
	}{
		"behind":                       {at(first, 80, 90), true},
		"on its first load":            {at(second, 0, 210), true},
		"of the lost history":          {at(first, 80, 150), false},
		"half way through an override": {at(second, 150, 210), false},
	} {
		if got := at(second, 220, 230).comparable(c.other); got != c.want {
			t.Errorf("a copy that is %s: got %v", name, got)
		}
	}
}

// The copy has some rows that are newer than the export's, and some that are older. The export is in two files.
func TestAnExportIsMergedByVersion(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		changes := make([]row.Row, 60)
		for i := range changes {
			changes[i] = row.Row{Key: table.Key(random.Uint64N(20)), Version: row.Version(i + 1)}
			if random.IntN(3) > 0 {
				changes[i].Value = []byte{byte(i), 0, 0, 0}
			}
		}
		newest := map[row.Key]row.Row{}
		merged := copyOf(random, changes, newest)
		for _, piece := range []snapshot.Piece{{Next: 1 << 63}, {From: 1 << 63}} {
			piece.First = random.Uint64N(uint64(len(changes)))
			piece.Last = piece.First
			held := map[row.Key]row.Row{}
			for _, change := range changes[:piece.First] {
				if piece.From <= uint64(change.Key) && uint64(change.Key) <= piece.Next-1 {
					held[change.Key] = change
				}
			}
			var rows []row.Row
			for key, r := range held {
				if r.Version > newest[key].Version {
					newest[key] = r
				}
				if !r.Deleted() {
					rows = append(rows, r)
				}
			}
			mergePiece(merged, table, piece, rows)
		}
		for key, want := range newest {
			if got := merged.Get(merged.Existing(table), key); string(got.Value) != string(want.Value) || merged.Damaged() {
				t.Fatalf("seed %d: got %v, want %v", seed, got, want)
			}
		}
		merged.Close()
	}
}
