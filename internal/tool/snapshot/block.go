package snapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// A chunk is the rows that are read, compared and published together.
const chunkBytes, chunkRows = 8 << 20, 64 << 10

// block is a tensor of one table's rows, or one dense layer.
type block struct {
	source  *source
	table   client.Table
	weights safetensors.Tensor
	// ids is nil if the rows are numbered from zero, as PyTorch's are.
	ids   *safetensors.Tensor
	layer uint64
	// module is the tensors that weights stands for, if it is not itself in the file.
	module []safetensors.Tensor
	// state is all that module's tensors, whatever their types.
	state []moduleTensor

	// These are worked out by fit.
	format      client.Format
	rows, width int64
}

// fit checks that the tensors' types and shapes suit the table.
func (b *block) fit() error {
	b.format = formatOf(b.weights.Type)
	if b.format == 0 || b.format == client.Int8 && b.table.Format != client.Int8 {
		return fmt.Errorf("%s cannot become %s: save it as F32, F16 or BF16", b.weights.Type, b.table.Format)
	}
	from, to, shape := row.Format(b.format), row.Format(b.table.Format), b.weights.Shape
	if b.table.Dimension == 0 {
		b.rows, b.width = 1, b.weights.Bytes
		if count := weight.Count(from, int(b.width)); count == 0 || to.Bytes(count) > row.MaxDenseBytes {
			return fmt.Errorf("it has %d weights, and a dense layer takes from one up to %d bytes of them", count, row.MaxDenseBytes)
		}
		return nil
	}
	b.width = int64(from.Bytes(b.table.Dimension))
	if columns := elements(b.format, int(b.width)); len(shape) != 2 || shape[1] != columns {
		return fmt.Errorf("its shape is %v, and table %s needs [ROWS %d]", shape, b.table.Name, columns)
	}
	b.rows = shape[0]
	if b.ids != nil && (!slices.Equal(b.ids.Shape, shape[:1]) || !slices.Contains([]string{"I64", "U64", "I32"}, b.ids.Type)) {
		return fmt.Errorf("its ids are %s%v: give I64[%d]", b.ids.Type, b.ids.Shape, b.rows)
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
	file, err := c.source.open()
	if err != nil {
		return rows, err
	}
	defer file.Close()
	rows.chunk = c
	rows.stored, err = c.readValues(file)
	if err != nil {
		return rows, err
	}
	rows.IDs, err = c.readIDs(file)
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

func (c chunk) readValues(file io.ReaderAt) ([]byte, error) {
	if c.module != nil {
		return c.readModule(file)
	}
	values := make([]byte, c.count*c.width)
	_, err := file.ReadAt(values, c.weights.Offset+c.first*c.width)
	return values, err
}

func (c chunk) readIDs(file io.ReaderAt) ([]uint64, error) {
	ids := make([]uint64, c.count)
	if c.ids == nil {
		for i := range ids {
			ids[i] = c.layer + uint64(c.first) + uint64(i)
		}
		return ids, nil
	}
	size := c.ids.Bytes / c.rows
	packed := make([]byte, c.count*size)
	_, err := file.ReadAt(packed, c.ids.Offset+c.first*size)
	for i := range ids {
		if size == 8 {
			ids[i] = binary.LittleEndian.Uint64(packed[8*i:])
		} else {
			ids[i] = uint64(int32(binary.LittleEndian.Uint32(packed[4*i:]))) // as the same number in I64 would
		}
	}
	return ids, err
}
