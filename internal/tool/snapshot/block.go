package snapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/tower"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// A chunk is the rows that are read, compared and published together.
const chunkBytes, chunkRows = 8 << 20, 64 << 10

// block is a tensor of one table's rows, or one dense layer.
type block struct {
	source  *source
	table   client.Table
	weights *tensor
	// ids is nil if the rows are numbered from zero, as PyTorch's are.
	ids   *tensor
	layer uint64
	// hasSlots says that the ids are the raw ones of managed collisions.
	hasSlots bool
	// module is the tensors that weights stands for, if it is not itself in the file.
	module []moduleTensor
	// state is all that module's tensors, whatever their types.
	state []moduleTensor
	// givenLayout is the layout that the operator has given a layer 0, if any.
	givenLayout []tower.Layout

	// These are worked out by fit. width is a row's bytes in format.
	format      client.Format
	int8Layout  Int8Layout
	rows, width int64
}

// errorf returns an error that names the weights and their file.
func (b *block) errorf(format string, args ...any) error {
	return fmt.Errorf("%s: %s %w", b.source.path, b.weights.Name, fmt.Errorf(format, args...))
}

// fit checks that the tensors' types and shapes suit the table. int8Layout is empty unless the operator has stated it.
func (b *block) fit(int8Layout Int8Layout) error {
	b.format = formatOf(b.weights.Type)
	if b.format == 0 || b.format == client.Int8 && b.table.Format != client.Int8 {
		return b.errorf("of type %s cannot become %s: save it as F32, F16 or BF16, with any scales multiplied in", b.weights.Type, b.table.Format)
	}
	b.int8Layout = int8Layout
	if b.source.isExported() {
		b.int8Layout = FBGEMM
	}
	if b.table.Dimension == 0 {
		return b.fitLayer()
	}
	return b.fitRows()
}

func (b *block) hasTorchRecRows() bool {
	return b.format == client.Int8 && b.int8Layout == TorchRec && b.table.Dimension > 0
}

func (b *block) fitLayer() error {
	b.rows, b.width = 1, b.weights.Bytes
	count := weight.Count(row.Format(b.format), int(b.width))
	if count == 0 || row.Format(b.table.Format).Bytes(count) > row.MaxDenseBytes {
		return b.errorf("has %d weights, and a dense layer takes from one up to %d bytes of them", count, row.MaxDenseBytes)
	}
	return nil
}

func (b *block) fitRows() error {
	b.width = int64(row.Format(b.format).Bytes(b.table.Dimension))
	shape, columns := b.weights.Shape, elements(b.format, int(b.width))
	switch {
	case b.hasTorchRecRows():
		if len(shape) != 2 || !fitsTorchRec(b.table.Dimension, shape[1]) {
			return b.errorf("has the shape %v, which is not that of TorchRec's int8 rows of %d weights: %s", shape, b.table.Dimension, quantisedRemedy)
		}
	case len(shape) == 2 && shape[1] == columns:
		// It fits.
	case b.format == client.Int8:
		return b.errorf("has the shape %v, and table %s needs [ROWS %d]: %s", shape, b.table.Name, columns, quantisedRemedy)
	default:
		return b.errorf("has the shape %v, and table %s needs [ROWS %d]: import it into a table of its own dimension", shape, b.table.Name, columns)
	}
	b.rows = shape[0]
	if b.ids == nil {
		return nil
	}
	isColumn := slices.Equal(b.ids.Shape, []int64{b.rows}) || slices.Equal(b.ids.Shape, []int64{b.rows, 1})
	if !holdsIDs(b.ids) || !isColumn {
		return b.errorf("has %d rows, and its ids, %s, are %s%v: give I64[%[1]d]", b.rows, b.ids.Name, b.ids.Type, b.ids.Shape)
	}
	return nil
}

// chunk is some consecutive rows of a block.
type chunk struct {
	*block
	first, count int64
}

func (b *block) chunks() (all []chunk) {
	step := max(1, min(chunkRows, chunkBytes/b.width))
	for first := int64(0); first < b.rows; first += step {
		all = append(all, chunk{b, first, min(step, b.rows-first)})
	}
	return all
}

// fileRows is a chunk that has been read.
type fileRows struct {
	chunk
	IDs []uint64
	// Values has the rows in the table's format, and stored as the file has them. They may be one slice.
	Values, stored []byte
	// versions are those of a salvage's rows.
	versions []uint64
	// sum is the checksum as they were read. Nothing changes them afterwards.
	sum uint64
}

func (r fileRows) checksum() uint64 {
	sum := xxh3.New()
	_ = binary.Write(sum, binary.LittleEndian, r.IDs)
	_, _ = sum.Write(r.stored)
	_ = binary.Write(sum, binary.LittleEndian, r.versions)
	return sum.Sum64()
}

// check fails unless the rows are as they were read. Call it once whatever was made of them has a checksum of its own.
func (r fileRows) check() error {
	if !bytes.Equal(r.Values, r.onGrid(client.Grid{})) || r.checksum() != r.sum {
		return errRotted
	}
	return nil
}

// read returns the rows, if they can be published.
func (c chunk) read() (rows fileRows, err error) {
	rows.chunk = c
	rows.stored, err = c.readValues()
	if err != nil {
		return rows, err
	}
	rows.IDs, err = c.readIDs()
	if err != nil {
		return rows, err
	}
	rows.sum = rows.checksum()
	rows.Values = rows.onGrid(client.Grid{})
	err = weight.Check(row.Format(c.table.Format), c.table.Dimension, rows.Values)
	if bad, ok := errors.AsType[*weight.NotFiniteError](err); ok {
		err = fmt.Errorf("%s: as %s, weight %d of id %d is %v: only finite weights can be published", c.weights.Name, c.table.Format, bad.Weight, rows.IDs[bad.Row], bad.Value)
	}
	return rows, err
}

// readValues returns the chunk's rows in the block's format.
func (c chunk) readValues() (values []byte, err error) {
	switch {
	case c.module != nil:
		return c.readModule()
	case c.table.Dimension == 0:
		values, err = c.weights.readAll()
	default:
		values, err = c.weights.readRows(c.first, c.count)
	}
	switch {
	case err != nil || c.format != client.Int8 || c.int8Layout == FBGEMM:
		return values, err
	case c.hasTorchRecRows():
		return c.fromTorchRec(values)
	default:
		return values, c.checkLooksLikeFBGEMM(values)
	}
}

func (c chunk) readIDs() ([]uint64, error) {
	if c.ids != nil {
		packed, err := c.ids.readRows(c.first, c.count)
		return widen(c.ids.Type, packed), err
	}
	ids := make([]uint64, c.count)
	for i := range ids {
		ids[i] = c.layer + uint64(c.first) + uint64(i)
	}
	return ids, nil
}

// widen returns integers of any type with the bits that the same numbers have in I64.
func widen(tensorType string, packed []byte) []uint64 {
	size := int(safetensors.ElementBytes(tensorType))
	signed, spareBits := strings.HasPrefix(tensorType, "I"), 64-8*size
	numbers := make([]uint64, len(packed)/size)
	for i := range numbers {
		var wide [8]byte
		copy(wide[:], packed[i*size:][:size])
		numbers[i] = binary.LittleEndian.Uint64(wide[:])
		if signed {
			numbers[i] = uint64(int64(numbers[i]) << spareBits >> spareBits)
		}
	}
	return numbers
}
