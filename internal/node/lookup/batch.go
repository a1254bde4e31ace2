package lookup

import (
	"bytes"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/admission"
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
	// rowBytes is the size of the values, without dense layers, whose sizes only the store knows.
	rowBytes  int
	hasLayers bool
	// knownLayers is the version up to which the caller wants no layer's value.
	knownLayers row.Version
	// validUntil is when the rows that were read may pass the bound.
	validUntil time.Duration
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

// errLayerGrew says that a layer was replaced by a larger one after the answer had been sized.
var errLayerGrew = errors.New("a dense layer keeps changing its size")

// read fills in an answer's columns. Nothing is read or hashed before the answer has been sized and admitted.
func (b *batch) read(ctx context.Context, sum *answer.Sum, response *freshetv1.LookupManyResponse) error {
	for {
		size := b.rowBytes
		if b.hasLayers {
			size += b.reader.LayerBytes(b.model, b.tableOf, b.keys, b.knownLayers)
		}
		if size > freshetv1.MaxLookupBytes {
			return status.Errorf(codes.InvalidArgument, "ids: these layers come to %d bytes, and an answer holds %d: ask for fewer at a time",
				size, freshetv1.MaxLookupBytes)
		}
		values, columns, err := answerBufferWithScratch(ctx, len(b.keys), size, len(b.keys)*columnBytes)
		if err != nil {
			return err
		}
		err = b.readInto(values, columns, sum, response)
		if !errors.Is(err, errLayerGrew) || ctx.Err() != nil {
			return err
		}
		call := admission.From(ctx)
		call.Buffer.Put(nil)
		call.Buffer = nil
		sum.Reset()
	}
}

// readInto copies the rows into values, and the answer's versions and found into columns.
// A dense layer is copied once the locks are gone, since it is replaced and never written to.
func (b *batch) readInto(values, columns []byte, sum *answer.Sum, response *freshetv1.LookupManyResponse) error {
	response.Found = columns[:len(b.keys)]
	clear(response.Found) // an earlier answer was here
	response.Versions = columns[len(b.keys):]
	response.Lengths = nil
	b.validUntil = serving.Forever
	free := values
	for first := 0; first < len(b.keys); {
		end, rowBytes := b.stretchFrom(first)
		if rowBytes > len(free) {
			return errLayerGrew
		}
		var layer []byte
		err := b.reader.LookupMany(b.clock.now, b.model, b.tableOf[first:end], b.keys[first:end], func(i int, r *row.Row) {
			i += first
			table := b.tableOf[i]
			answer.SetWord(response.Versions, i, uint64(r.Version))
			if r.Value != nil {
				response.Found[i] = 1
			}
			if table.Dense() && !r.Deleted() && r.Version <= b.knownLayers {
				sum.AddWithoutValue(table, *r)
				response.Lengths = append(response.Lengths, 0)
				return
			}
			sum.AddFields(table, r.Key, r.Version, r.Value)
			if table.Dense() {
				layer = r.Value
				response.Lengths = append(response.Lengths, uint32(len(layer)))
				return
			}
			into := free[:table.Width()]
			clear(into[copy(into, r.Value):])
			sum.Pad(len(into) - len(r.Value))
			free = free[len(into):]
		})
		if err != nil {
			return err
		}
		if len(layer) > len(free) {
			return errLayerGrew
		}
		free = free[copy(free, layer):]
		b.validUntil = min(b.validUntil, b.reader.ValidUntil())
		first = end
	}
	response.Values = values[:len(values)-len(free)]
	return nil
}

// stretchFrom returns where the keys that are read together end, and the size of their values without a layer's.
// A layer ends its stretch, so at most one is hashed that the answer has no room for.
func (b *batch) stretchFrom(first int) (end, rowBytes int) {
	if !b.hasLayers {
		return len(b.keys), b.rowBytes
	}
	for i, table := range b.tableOf[first:] {
		if table.Dense() {
			return first + i + 1, rowBytes
		}
		rowBytes += table.Width()
	}
	return len(b.keys), rowBytes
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
