package ledger

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

// follower is a ledger of four partitions whose four regions are on shared blocks. Its trainers publish rounded rows of 256 bytes.
type follower struct {
	*Ledger
	t       testing.TB
	regions []string
	table   row.Table
	stamps  []entry.Stamp
	parts   int
}

func newFollower(t testing.TB, trainers, terms int) *follower {
	f := &follower{t: t, regions: []string{"a", "b", "c", "d"}, table: row.NewTable("items", row.FP16, 128)}
	shape := partition.Shape{Partitions: 4, Groups: 1}
	node := exporter.New(exporter.Options{Regions: f.regions, Options: replica.Options{
		Partitions: shape.Partitions, Target: 10 * time.Minute, Delta: true, Log: slog.New(slog.DiscardHandler),
	}})
	t.Cleanup(node.Close)
	f.Ledger = New(node, shape, 0)
	f.Reset(0)
	f.refusals.AddKey(lineage.Key{1})
	for term := range terms {
		f.take(TermEntry(TermID(uint64(2*term), false)), nil)
		f.take(entry.EncodeOpen(noon, entry.Stamp{}))
	}
	for number := range trainers {
		f.stamps = append(f.stamps, entry.Stamp{Writer: fmt.Sprint("trainer", number), Epoch: 1})
		f.take(entry.EncodeOpen(noon, f.stamps[number]))
	}
	return f
}

func (f *follower) take(data []byte, err error) {
	if err == nil {
		_, err = f.Apply(0, data)
	}
	if err != nil {
		f.t.Fatal(err)
	}
}

// merged returns an entry that gives the rows new values, in parts of so many rows from the trainers in turn.
func (f *follower) merged(ids []uint64, partRows int) []byte {
	var parts [][]byte
	values := make([]byte, partRows*f.table.Width())
	for ; len(ids) >= partRows; ids = ids[partRows:] {
		f.parts++
		for i := range partRows {
			copy(values[i*f.table.Width():], fmt.Sprint(f.parts))
		}
		stamp := &f.stamps[f.parts%len(f.stamps)]
		stamp.Sequence++
		part, err := entry.EncodePublish(noon, *stamp, batch.Batch{Table: f.table, IDs: ids[:partRows], Values: values}, f.shape, 0)
		if err != nil {
			f.t.Fatal(err)
		}
		parts = append(parts, entry.WithFlags(part, entry.SkipUnchanged))
	}
	return entry.Merge(0, parts)
}

// notes returns the entry in which the leader says that it has sent everything.
func (f *follower) notes() (data []byte, err error) {
	note := &wire.Note{Author: 1}
	for _, region := range f.regions {
		note.Deliveries = append(note.Deliveries, &wire.Delivery{Region: region, Frontier: uint64(f.version), SentUpTo: uint64(f.version), Sharing: true})
	}
	encoded, err := proto.Marshal(note)
	for i := range f.copies {
		data = entry.AppendNote(data, f.notedAddress(i), encoded)
	}
	return data, err
}

// BenchmarkApply measures what a rounded row costs a follower. Rows are drawn evenly from 512 MB, so each misses the cache.
func BenchmarkApply(b *testing.B) {
	const rows, entryRows, entriesPerNote = 2 << 20, 2000, 4
	for _, c := range []struct{ partRows, terms int }{{500, 1}, {50, 1}, {25, 1}, {10, 1}, {6, 1}, {50, history.MaxTerms}} {
		b.Run(fmt.Sprintf("part=%d/terms=%d", c.partRows, c.terms), func(b *testing.B) {
			f, random := newFollower(b, 400, c.terms), rand.New(rand.NewPCG(1, 2))
			ids := make([]uint64, entryRows)
			for first := 0; first < rows; first += entryRows {
				for i := range ids {
					ids[i] = uint64(first + i)
				}
				f.take(f.notes())
				f.take(f.merged(ids, entryRows), nil)
			}
			var spent time.Duration
			for entries := 0; b.Loop(); entries++ {
				for i := range ids {
					ids[i] = uint64(random.IntN(rows/entryRows)*entryRows + i)
				}
				data := f.merged(ids, c.partRows)
				began := time.Now()
				f.take(data, nil)
				if entries%entriesPerNote == 0 {
					f.take(f.notes())
				}
				spent += time.Since(began)
			}
			b.ReportMetric(float64(spent)/float64(b.N*entryRows), "ns/row")
		})
	}
}
