package ledger

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/undo"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func processCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkHistory has two members apply the same minutes of training in turn, one with a history on a real disk and one without.
// As in the reference workload, a row has 256 bytes, and half of the writes are a row's first in their minute.
func BenchmarkHistory(b *testing.B) {
	const rows, batchRows, batchesInMinute = 200_000, 500, 620
	wide, random := row.NewTable("wide", row.FP16, 128), rand.New(rand.NewPCG(1, 2))
	folder, err := disk.OS(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	store, err := undo.Open(folder, 1)
	if err != nil {
		b.Fatal(err)
	}
	store.SetLength(30 * time.Minute)
	without, with := undoFixture{fixture: newFixture(b)}, undoFixture{fixture: newFixture(b)}
	with.SetUndoLog(store.Log(0))
	with.Reset(0)
	store.Log(0).Keep(0)

	now, ids := noon, make([]uint64, rows)
	for i := range ids {
		ids[i] = uint64(i)
	}
	entryAt := func(first int) []byte {
		data, _ := entry.EncodePublish(now, entry.Stamp{}, batch.Batch{Table: wide, IDs: ids[first:][:batchRows], Values: make([]byte, batchRows*wide.Width())}, shape, 0)
		return data
	}
	for first := 0; first < rows; first += batchRows {
		without.take(entryAt(first), nil)
		with.take(entryAt(first), nil)
	}
	store.Log(0).Sync()
	random.Shuffle(rows, func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })

	var spent [2]time.Duration
	for b.Loop() {
		now = now.Add(time.Minute)
		var entries [][]byte
		for range batchesInMinute {
			entries = append(entries, entryAt(random.IntN(rows-batchRows)))
		}
		for member, f := range []undoFixture{without, with} {
			before := processCPU(b)
			for i, data := range entries {
				f.take(data, nil)
				if f.undo != nil && i%8 == 0 {
					store.Maintain(now.Add(31*time.Minute), 0) // so that files are deleted too
				}
			}
			f.undo.Sync()
			spent[member] += processCPU(b) - before
		}
	}
	written := float64(b.N * batchesInMinute * batchRows)
	b.ReportMetric(float64(spent[0])/written, "cpu-ns/row-without")
	b.ReportMetric(float64(spent[1])/written, "cpu-ns/row-with")
}
