package weight

import (
	"encoding/binary"
	"fmt"

	"github.com/larkfeed/freshet/internal/model/row"
)

// NotFiniteError names the first weight of a batch that is NaN or infinite.
type NotFiniteError struct {
	Row, Weight int // positions in the batch and in the row, from zero
	Value       float32
}

func (e *NotFiniteError) Error() string {
	return fmt.Sprintf("row %d, weight %d is %v: publish only finite weights that the format can hold",
		e.Row, e.Weight, e.Value)
}

// Check returns a *NotFiniteError if packed, a run of rows of the given
// dimension, holds a NaN or an infinity, and another error if it is not a
// whole number of rows. Dimension zero means one dense layer of any length.
func Check(format row.Format, dimension int, packed []byte) error {
	if dimension == 0 {
		dimension = max(Count(format, len(packed)), 1)
	}
	width := format.Bytes(dimension)
	if len(packed)%width != 0 {
		return fmt.Errorf("%d bytes is not a whole number of %s rows of %d weights: each takes %d bytes",
			len(packed), format, dimension, width)
	}
	for i := range len(packed) / width {
		value := packed[i*width : (i+1)*width]
		if !suspect(format, value) {
			continue
		}
		for j, w := range Unpack(nil, format, value) {
			if !finite(w) {
				return &NotFiniteError{Row: i, Weight: j, Value: w}
			}
		}
	}
	return nil
}

// suspect is true of every row with a weight that is not finite, and of few others.
func suspect(format row.Format, value []byte) bool {
	const twoLanes, fourLanes = 0x0000_0001_0000_0001, 0x0001_0001_0001_0001
	switch format {
	case row.FP32:
		return anyFull(value, fp32Exponent*twoLanes)
	case row.FP16:
		return anyFull(value, fp16Exponent*fourLanes)
	case row.BF16:
		return anyFull(value, bf16Exponent*fourLanes)
	default:
		_, grid := SplitInt8(value)
		return !finite(grid.At(0)) || !finite(grid.At(255))
	}
}

// anyFull reports whether any of the fields that the mask picks from each
// eight bytes is all ones. Adding one to such a field carries out of it.
func anyFull(value []byte, fields uint64) bool {
	ones := fields &^ (fields << 1)
	var sums uint64
	for ; len(value) >= 8; value = value[8:] {
		sums |= binary.LittleEndian.Uint64(value)&fields + ones
	}
	var tail [8]byte
	copy(tail[:], value)
	sums |= binary.LittleEndian.Uint64(tail[:])&fields + ones
	return sums&^fields != 0
}
