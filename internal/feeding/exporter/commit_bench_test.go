package exporter

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// BenchmarkFollower measures what a rounded row costs a follower whose four regions are on shared blocks.
// Rows are drawn evenly from 256 MB, so each misses the cache.
func BenchmarkFollower(b *testing.B) {
	const rows, perCommit, commitsPerNote = 1 << 20, 512, 10
	table := row.NewTable("items", row.FP16, 128)
	regions := []string{"a", "b", "c", "d"}
	node := New(Options{Regions: regions, Options: replica.Options{
		Partitions: 1, Target: 10 * time.Minute, Delta: true, Log: slog.New(slog.DiscardHandler),
	}})
	held := node.Hold(0, partition.BaseModel.Copy(0))
	defer node.CloseCopy(held.ID)

	ids := rand.New(rand.NewPCG(1, 2)).Perm(rows)
	writes, value := make([]Write, perCommit), make([]byte, table.Width())
	var version row.Version
	commit := func() {
		first := int(version) * perCommit
		value[0] = byte(first / rows)
		for i := range writes {
			writes[i] = Write{Table: table, Key: table.Key(uint64(ids[(first+i)%rows])), Value: value}
		}
		version++
		held.Commit(0, version, held.RemoveUnchangedLocked(version, 0, writes, func(Write, row.Version) { b.Fatal("a row is unchanged") }))
		if version%commitsPerNote != 1 {
			return
		}
		note := &wire.Note{Author: 1}
		for _, region := range regions {
			note.Deliveries = append(note.Deliveries, &wire.Delivery{Region: region, Frontier: uint64(version), SentUpTo: uint64(version), Sharing: true})
		}
		encoded, err := proto.Marshal(note)
		if err != nil {
			b.Fatal(err)
		}
		held.ApplyNote(0, encoded)
	}
	for range rows / perCommit {
		commit()
	}
	ids = rand.New(rand.NewPCG(3, 4)).Perm(rows) // so that rows are not written in the order of their slots
	for b.Loop() {
		commit()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*perCommit), "ns/row")
}
