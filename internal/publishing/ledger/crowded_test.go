package ledger

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/knownbug"
)

// A group applies no publish during a step. The scramble from id to key has no secret, so keys may share their leading bits.
func TestChosenIDsMakeNoLongStepOfADigest(t *testing.T) {
	if knownbug.StillFails(t, `with chosen ids, one step digests \d+ bytes`) {
		return
	}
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
			entry, err := PublishEntry(noon, stamp(1, sequence+1), b, shape, 0)
			if err == nil {
				_, err = f.Apply(0, entry)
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
			_, err = f.Apply(0, []byte{kindStepDigest})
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
