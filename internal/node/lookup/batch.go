package lookup

import (
	"bytes"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/answer"
)

// columnBytes is what a row takes in an answer's versions and found.
const columnBytes = answer.WordBytes + 1

// batch is what one lookup works with. Batches are used again.
type batch struct {
	reader *serving.Reader
	clock  callClock
	// model is that of all its rows.
	model partition.Model
	// keys and tableOf have an entry for each id.
	keys    []row.Key
	tableOf []row.Table
	// rowBytes is the size of the values, without dense layers, whose sizes are known only once they have been read.
	rowBytes  int
	hasLayers bool
	// counter is told of tables and totals, which have an entry for each table that has ids.
	counter *tally.Totals
	tables  []row.Table
	totals  []tally.Total
}

func (b *batch) reset(clock callClock) {
	*b = batch{
		reader: b.reader, clock: clock, keys: b.keys[:0], tableOf: b.tableOf[:0],
		counter: b.counter, tables: b.tables[:0], totals: b.totals[:0],
	}
}

// count records for status how many ids each table was asked for, and how many of them had no row.
func (b *batch) count(counts []uint32, found []byte) {
	first := uint32(0)
	for _, count := range counts {
		if count == 0 {
			continue
		}
		missing := bytes.Count(found[first:first+count], []byte{0})
		b.tables = append(b.tables, b.tableOf[first])
		b.totals = append(b.totals, tally.Total{Count: float64(count), Sum: float64(missing)})
		first += count
	}
	b.counter.AddAll(b.tables, b.totals)
}

// read fills in an answer's columns.
func (b *batch) read(ctx context.Context, sum *answer.Sum, response *freshetv1.LookupManyResponse) (err error) {
	if b.hasLayers {
		return b.readWithLayers(ctx, sum, response)
	}
	var columns []byte
	response.Values, columns, err = answerBufferWithScratch(ctx, len(b.keys), b.rowBytes, len(b.keys)*columnBytes)
	if err != nil {
		return err
	}
	_, err = b.readInto(response.Values, columns, sum, response)
	return err
}

// readInto copies the rows into values, and the answer's versions and found into columns. It returns the dense
// layers without copying them. That can wait until the locks are gone, since a layer is replaced and never written to.
func (b *batch) readInto(values, columns []byte, sum *answer.Sum, response *freshetv1.LookupManyResponse) (layers [][]byte, err error) {
	response.Found = columns[:len(b.keys)]
	clear(response.Found) // an earlier answer was here
	response.Versions = columns[len(b.keys):]
	err = b.reader.LookupMany(b.clock.now, b.model, b.tableOf, b.keys, func(i int, r row.Row) {
		table := b.tableOf[i]
		answer.SetWord(response.Versions, i, uint64(r.Version))
		if !r.Deleted() {
			response.Found[i] = 1
		}
		sum.Add(table, r)
		if table.Dense() {
			layers = append(layers, r.Value)
			return
		}
		into := values[:table.Width()]
		clear(into[copy(into, r.Value):])
		sum.Pad(len(into) - len(r.Value))
		values = values[len(into):]
	})
	return layers, err
}

// readWithLayers takes the answer's buffer only after reading, when its size is known.
func (b *batch) readWithLayers(ctx context.Context, sum *answer.Sum, response *freshetv1.LookupManyResponse) error {
	rows := make([]byte, b.rowBytes)
	layers, err := b.readInto(rows, make([]byte, len(b.keys)*columnBytes), sum, response)
	if err != nil {
		return err
	}
	values := make([][]byte, len(b.keys))
	size := 0
	for i, table := range b.tableOf {
		if table.Dense() {
			values[i], layers = layers[0], layers[1:]
			response.Lengths = append(response.Lengths, uint32(len(values[i])))
		} else {
			values[i], rows = rows[:table.Width()], rows[table.Width():]
		}
		size += len(values[i])
	}
	if size > freshetv1.MaxLookupBytes {
		return status.Errorf(codes.InvalidArgument, "ids: these layers come to %d bytes, and an answer holds %d: ask for fewer at a time",
			size, freshetv1.MaxLookupBytes)
	}
	response.Values, err = joinLayers(ctx, values)
	return err
}

// joinLayers copies layers into an answer's buffer.
func joinLayers(ctx context.Context, layers [][]byte) ([]byte, error) {
	size := 0
	for _, layer := range layers {
		size += len(layer)
	}
	values, err := answerBuffer(ctx, len(layers), size)
	if err != nil {
		return nil, err
	}
	values = values[:0]
	for _, layer := range layers {
		values = append(values, layer...)
	}
	return values, nil
}
