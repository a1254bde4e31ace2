package feed

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

var benchRows = flag.Int("rows", 4<<20, "rows in the table of BenchmarkReceive")

// BenchmarkReceive measures what a host spends on one row of 128 fp16 weights, from
// a block in memory to the row in its table. The table is far larger than any cache.
func BenchmarkReceive(b *testing.B) {
	for _, each := range []struct {
		name      string
		grid      float64
		step      float64
		blockRows int
		withBases bool
		// local has a relay turn each block into its local form first, and times only the host. relay times only that relay.
		local, relay bool
	}{
		{name: "exact", step: 0.0025, blockRows: 50, withBases: true},
		{name: "exact-large-blocks", step: 0.0025, blockRows: 500, withBases: true},
		{name: "rounded", grid: 0x1p-10, step: 0.0005, blockRows: 150, withBases: true},
		{name: "rounded-relay", grid: 0x1p-10, step: 0.0005, blockRows: 150, withBases: true, relay: true},
		{name: "rounded-local", grid: 0x1p-10, step: 0.0005, blockRows: 150, withBases: true, local: true},
		{name: "raw", step: 0.0025, blockRows: 60},
	} {
		b.Run(each.name, func(b *testing.B) {
			h := newBenchHost(b, each.grid, each.step)
			h.context.Local = !each.relay
			h.load()
			var relay *benchHost
			if each.local {
				relay = newBenchHost(b, each.grid, each.step)
				relay.load()
			}
			const roundRows = 300_000 // so many that encoding leaves little of the table in the cache
			bytes, best := 0, time.Hour
			for b.Loop() {
				b.StopTimer()
				var blocks []*wire.Message
				for range roundRows / each.blockRows {
					block := h.encode(h.train(each.blockRows, each.withBases))
					if relay != nil {
						relay.receive(b, block)
						block.Body = &wire.Message_Rows{Rows: InOneForm(relay.receiver.toPassOn(relay.context, block.GetRows()), false)}
					}
					blocks, bytes = append(blocks, block), bytes+len(block.GetRows().Block)
				}
				b.StartTimer()
				began := time.Now()
				h.receive(b, blocks...)
				best = min(best, time.Since(began))
			}
			b.ReportMetric(float64(best)/roundRows, "best-ns/row")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*roundRows), "ns/row")
			b.ReportMetric(float64(bytes)/float64(b.N*roundRows), "bytes/row")
		})
	}
}

// BenchmarkFill is the same for a host that starts empty, and is sent raw rows in order of key.
func BenchmarkFill(b *testing.B) { benchmarkInserts(b, false) }

// BenchmarkInsert is the same for new rows that come in no order, as from a trainer.
func BenchmarkInsert(b *testing.B) { benchmarkInserts(b, true) }

func benchmarkInserts(b *testing.B, shuffled bool) {
	for b.Loop() {
		b.StopTimer()
		h := newBenchHost(b, 0, 0)
		all := h.firstLoad()
		if shuffled {
			h.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		}
		for round := range slices.Chunk(all, 1<<12) {
			var blocks []*wire.Message
			for changes := range slices.Chunk(round, 240) {
				block := h.encode(changes)
				if !shuffled {
					block.GetRows().TableRows = uint32(len(all))
				}
				blocks = append(blocks, block)
			}
			b.StartTimer()
			h.receive(b, blocks...)
			b.StopTimer()
		}
		h.partition.Rows.Close()
		b.StartTimer()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N**benchRows), "ns/row")
}

// benchHost is a partition in session. Each of its rows moves back and forth between a pair of values.
type benchHost struct {
	partition *Partition
	receiver  *Receiver
	context   Context
	encoder   coding.Encoder
	random    *rand.Rand

	pairs   [][2][]byte
	side    []uint8 // by id: which of its pair the row has
	nextID  int
	version row.Version
}

func newBenchHost(b *testing.B, grid, step float64) *benchHost {
	h := &benchHost{random: rand.New(rand.NewPCG(1, 2)), side: make([]uint8, *benchRows), version: 1_800_000_000 * row.PerSecond}
	h.partition = NewPartition(rowset.New(), frontier.NewTimeline(time.Second), priority.NewPlanner(time.Minute, 0), &Memory{Fixed: 1 << 30})
	b.Cleanup(h.partition.Close)
	h.receiver, _ = h.partition.Subscribe()
	h.context.Decoder = new(coding.Decoder)
	h.receive(b, Summed(&wire.Message{Body: &wire.Message_Start{Start: &wire.Start{}}}))
	for range 1 << 14 {
		deviation := step * math.Exp(0.8*h.random.NormFloat64())
		var before, after []float32
		for range deltaTable.Dimension() {
			w := 0.1 * h.random.NormFloat64()
			before = append(before, onGrid(w, grid))
			after = append(after, onGrid(w+deviation*h.random.NormFloat64(), grid))
		}
		h.pairs = append(h.pairs, [2][]byte{weight.Pack(nil, row.FP16, before), weight.Pack(nil, row.FP16, after)})
	}
	return h
}

func onGrid(w, grid float64) float32 {
	if grid == 0 {
		return float32(w)
	}
	return float32(math.RoundToEven(w/grid)*grid) + 0
}

func (h *benchHost) firstLoad() []coding.Change {
	keys := make([]row.Key, len(h.side))
	for id := range keys {
		keys[id] = deltaTable.Key(uint64(id))
	}
	slices.Sort(keys)
	changes := make([]coding.Change, len(keys))
	for i, key := range keys {
		changes[i].Row = row.Row{Key: key, Version: h.version, Value: h.pairs[int(deltaTable.ID(key))%len(h.pairs)][0]}
	}
	return changes
}

func (h *benchHost) load() {
	table := h.partition.Rows.Table(deltaTable)
	for _, change := range h.firstLoad() {
		h.partition.Merge(table, change.Row, Arrival{})
	}
}

// train changes the next few ids, whose keys are scattered over the table.
func (h *benchHost) train(rows int, withBases bool) []coding.Change {
	table := h.partition.Rows.Table(deltaTable)
	h.version += row.PerSecond
	changes := make([]coding.Change, rows)
	for i := range changes {
		id, change := h.nextID, &changes[i]
		h.nextID = (id + 1) % len(h.side)
		pair := h.pairs[id%len(h.pairs)]
		h.side[id] ^= 1
		change.Row = row.Row{Key: deltaTable.Key(uint64(id)), Version: h.version + row.Version(h.random.IntN(10)), Value: pair[h.side[id]]}
		if withBases {
			change.Base = pair[h.side[id]^1]
			change.Prefix = max(row.RangeBits(table.Len(), 2), table.TellingBits(change.Key))
		}
	}
	return changes
}

func (h *benchHost) encode(changes []coding.Change) *wire.Message {
	block := h.encoder.Append(nil, deltaTable, changes)
	return &wire.Message{Body: &wire.Message_Rows{Rows: &wire.Rows{Table: uint64(deltaTable), Block: block, UpperSum: h.encoder.UpperSum()}}}
}

func (h *benchHost) receive(b *testing.B, messages ...*wire.Message) {
	for _, message := range messages {
		if _, err := h.receiver.Handle(h.context, message); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkDelete is BenchmarkReceive for blocks that delete every row, in no order.
func BenchmarkDelete(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		h := newBenchHost(b, 0, 0)
		h.load()
		var blocks []*wire.Message
		for left := *benchRows; left > 0; left -= 400 {
			changes := h.train(min(left, 400), false)
			for i := range changes {
				changes[i].Value = nil
			}
			blocks = append(blocks, h.encode(changes))
		}
		b.StartTimer()
		h.receive(b, blocks...)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N**benchRows), "ns/row")
}
