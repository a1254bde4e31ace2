package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// A group applies no publish during a step. The scramble from id to key has no secret, so keys may share their leading bits.
func TestChosenIDsMakeNoLongStepOfADigest(t *testing.T) {
	const rows, rowsInBatch = 4096, 256
	wide := row.NewTable("wide", row.FP32, 1024)
	longestStep := func(idOf func(i uint64) uint64) (longest int) {
		f := newFixture(t)
		f.Confirm(0)
		f.apply(stamp(1, 0), 0, nil)
		for sequence := range uint64(rows / rowsInBatch) {
			b := batch.Batch{Table: wide, Values: make([]byte, rowsInBatch*wide.Width())}
			for i := range uint64(rowsInBatch) {
				b.IDs = append(b.IDs, idOf(sequence*rowsInBatch+i))
			}
			data, err := entry.EncodePublish(noon, stamp(1, sequence+1), b, shape, 0)
			if err == nil {
				_, err = f.Apply(0, data)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		_, err := f.Apply(0, f.BeginDigest(7))
		for err == nil && f.Poll(0).Digesting {
			bytes := 0
			for range f.copies[f.at].Partition.Rows.Table(wide).Scan(f.keys.Keys()) {
				bytes += wide.Width()
			}
			longest = max(longest, bytes)
			_, err = f.Apply(0, []byte{entry.KindStepDigest})
		}
		if err != nil {
			t.Fatal(err)
		}
		return longest
	}
	if bytes := longestStep(func(i uint64) uint64 { return i }); bytes > 2*stepBytes {
		t.Fatalf("even ordinary ids make a step of %d bytes", bytes)
	}
	if bytes := longestStep(func(i uint64) uint64 { return wide.ID(row.Key(6 * i)) }); bytes > 2*stepBytes {
		t.Errorf("with chosen ids, one step digests %d bytes, and should about %d", bytes, stepBytes)
	}
}

// An earlier version of Freshet reads each range whole at its step, and stops proposing steps when it has had the last.
func TestADigestThatIsReadInPiecesIsThatOfAnEarlierFreshet(t *testing.T) {
	wide := row.NewTable("wide", row.FP32, 16<<10)
	for seed := range uint64(4) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t)
		// Two crowds, at the ends of one partition's keys, and some rows anywhere.
		anyID := func(table row.Table) uint64 {
			near := row.Key(6 * random.IntN(400))
			return table.ID([]row.Key{near, near, ^row.Key(0) - near, row.Key(random.Uint64())}[random.IntN(4)])
		}
		publish := func(table row.Table) {
			b := batch.Batch{Table: table, Values: make([]byte, 20*table.Width())}
			for len(b.IDs) < 20 {
				if id := anyID(table); !slices.Contains(b.IDs, id) {
					b.IDs = append(b.IDs, id)
				}
			}
			if id := anyID(table); !slices.Contains(b.IDs, id) {
				b.Deletes = []uint64{id}
			}
			data, err := entry.EncodePublish(noon, entry.Stamp{}, b, shape, 0)
			if err != nil {
				t.Fatal(err)
			}
			f.applyAll(data)
		}
		f.Confirm(0)
		for range 40 {
			publish(wide)
		}
		const bits = 2
		begin := f.BeginDigest(7)
		begin[9] = bits
		f.applyAll(begin)
		want, fellBehind := f.running, false
		for at := range f.copies {
			for keys := (row.Range{Bits: bits}); keys.Valid(); keys.Prefix++ {
				want.Sum += f.copies[at].Partition.Rows.Digest(keys)
				f.applyAll([]byte{entry.KindStepDigest})
				fellBehind = fellBehind || f.behind()
				publish(wide)
				publish(table)
			}
		}
		switch seed {
		case 0:
			f.applyAll(OverrideEntry(noon, 3, 0))
		case 1:
			drop, err := DropEntry(noon, wide)
			if err != nil {
				t.Fatal(err)
			}
			f.applyAll(drop)
		case 2:
			f.applyAll(f.BeginDigest(8))
		}
		for polls := 0; f.Poll(0).Digest.Comparison == 0 && polls < 100; polls++ {
			publish(wide)
		}
		if got := f.Poll(0).Digest; got != want || !fellBehind {
			t.Errorf("seed %d: the digest is %v, and should be %v; that it fell behind is %v", seed, got, want, fellBehind)
		}
	}
}

// A table of dense layers has no width, so only the layers themselves tell how much a step reads.
func TestLayersWithChosenIDsMakeNoLongStepOfADigest(t *testing.T) {
	dense := row.NewTable("towers", row.FP32, 0)
	sizes := []int{pieceBytes + 4, 3 << 20, 4, 3 << 20, 3 << 20, pieceBytes + 4, 3 << 20}
	f := newFixture(t)
	f.Confirm(0)
	for i, size := range sizes {
		b := batch.Batch{Table: dense, IDs: []uint64{dense.ID(row.Key(6 * i))}, Values: make([]byte, size)}
		data, err := entry.EncodePublish(noon, entry.Stamp{}, b, shape, 0)
		if err != nil {
			t.Fatal(err)
		}
		f.applyAll(data)
	}
	f.applyAll(f.BeginDigest(7))
	want := f.running
	for _, held := range f.copies {
		want.Sum += held.Digest(row.Range{})
	}
	for f.running.Comparison != 0 {
		held, layers, bytes := f.copies[f.at].Partition.Rows.Table(dense), 0, 0
		for slot := range held.Scan(f.keys.Keys()) {
			layers, bytes = layers+1, bytes+len(held.Row(slot).Value)
		}
		if layers > 1 && bytes > pieceBytes {
			t.Errorf("one step digests %d layers of %d bytes, and should at most %d", layers, bytes, pieceBytes)
		}
		f.applyAll([]byte{entry.KindStepDigest})
	}
	if f.finished != want {
		t.Errorf("the digest is %v, and should be %v", f.finished, want)
	}
}
