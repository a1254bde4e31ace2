package precision

import (
	"bytes"
	"math"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/publishing/tradeoff"
)

const (
	// messageBytes is what the feed's message adds to a block.
	messageBytes = 20
	// A feed puts about mostBlockRows in a block, when it has that many.
	mostBlockRows = 128
)

// write is what is kept of a Sample.
type write struct {
	feed.Usage
	// change is the mean square by which the trainer's weights moved, and rms the row's size afterwards.
	change, rms float64
}

// traffic is one table's part of a period, scaled to the whole cluster.
type traffic struct {
	// rewrites and creations add up to all writes, and bytes is the size of their values.
	rewrites, creations, deletes, bytes float64
	// rewritten and created are the samples of each.
	rewritten, created []write
	coded              codedBytes
}

// codedBytes compares the real coder with the ideal one, as sums over some rows.
type codedBytes struct{ rows, keys, values, idealValues float64 }

func (c *codedBytes) add(other codedBytes) {
	c.rows += other.rows
	c.keys += other.keys
	c.values += other.values
	c.idealValues += other.idealValues
}

// measure works out a table's traffic. The tally covers one part in scale of the cluster,
// and a block would hold blockRows of the rows.
func measure(record Record, tally Tally, scale float64, blockRows int) traffic {
	t := traffic{rewrites: scale * float64(tally.Writes), deletes: scale * float64(tally.Deletes), bytes: scale * float64(tally.Bytes)}
	var changes []coding.Change
	for _, sample := range tally.Samples {
		w := write{Usage: sample.Usage, rms: math.Sqrt(meanSquare(record.Table.Format(), nil, sample.New))}
		if sample.Old == nil {
			t.created = append(t.created, w)
			continue
		}
		lattice, change, settled := trueChange(record, sample, w.rms)
		w.change = change
		t.rewritten = append(t.rewritten, w)
		if settled && !bytes.Equal(sample.Old, sample.New) {
			ideal, _ := lattice.Bytes(change)
			t.coded.idealValues += ideal
			changes = append(changes, coding.Change{Row: row.Row{Key: sample.Key, Version: 1, Value: sample.New}, Base: sample.Old, Prefix: sample.KeyBits})
		}
	}
	if len(t.created) > 0 {
		t.creations = t.rewrites * float64(len(t.created)) / float64(len(tally.Samples))
		t.rewrites -= t.creations
	}
	t.coded.add(encode(record.Table, changes, blockRows))
	return t
}

// trueChange estimates how far the trainer moved a row, of which the origin sees only rounded values.
// A write is not settled if it brings the row to a finer grid, which costs more bytes, but only once.
func trueChange(record Record, sample Sample, rms float64) (_ tradeoff.Lattice, change float64, settled bool) {
	format := record.Table.Format()
	// The rows say what they were rounded to, since a publisher may be late to hear of a grid, or ignore it.
	// A short row may lie on a coarse grid by chance, so it is believed only as far as is possible.
	step := min(grid.StepOf(format, sample.New), record.Grid.Step)
	oldStep := min(grid.StepOf(format, sample.Old), record.Coarsest)
	lattice := tradeoff.NewLattice(record.Table, rms, step)
	seen := meanSquare(format, sample.Old, sample.New)
	switch {
	case oldStep > lattice.Spacing():
		return lattice, lattice.TrueChange(seen - oldStep*oldStep/12), false
	case oldStep < step:
		rounded := grid.Grid{Step: step}.Repack(nil, format, 0, sample.Old)
		seen = meanSquare(format, rounded, sample.New)
	}
	return lattice, lattice.TrueChange(seen), true
}

// meanSquare returns that of the differences between two rows' weights. A nil row is all zeros.
func meanSquare(format row.Format, from, to []byte) float64 {
	squares := min(weight.Compare(format, from, to).Squares, math.MaxFloat32) // the sum may have overflowed
	return float64(squares) / float64(max(weight.Count(format, len(to)), 1))
}

// encode runs the real coder over the changes. It then runs it as if no value had changed, which leaves the keys and headers.
func encode(table row.Table, changes []coding.Change, blockRows int) (coded codedBytes) {
	var encoder coding.Encoder
	var block []byte
	blockRows = min(max(blockRows, 1), mostBlockRows, coding.MaxRows(table))
	for rows := range slices.Chunk(changes, blockRows) {
		block = encoder.Append(block[:0], table, rows)
		whole := len(block)
		for i := range rows {
			rows[i].Base = rows[i].Value
		}
		block = encoder.Append(block[:0], table, rows)
		coded.values += float64(whole - len(block))
		// A block that is short only for want of samples would overstate the headers.
		if len(rows) == blockRows || len(changes) < blockRows {
			coded.rows += float64(len(rows))
			coded.keys += float64(len(block) + messageBytes)
		}
	}
	return coded
}
