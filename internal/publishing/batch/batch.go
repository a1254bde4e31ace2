// Package batch checks a trainer's rows and splits them by group. Clients and
// origin nodes share it, so a batch is refused whole before any part is sent.
package batch

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"math/bits"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

const (
	// MaxRows is the most writes and deletes in one request.
	MaxRows = 1 << 18
	// MaxBytes is the most bytes of values in one request.
	MaxBytes = row.MaxDenseBytes
)

// Batch is a set of changes to one table. Its rows are numbered through IDs
// and then through Deletes.
type Batch struct {
	Table      row.Table
	IDs        []uint64
	Values     []byte
	Deletes    []uint64
	Importance []float32 // empty, or one for each of IDs
	// Bulk marks an import or a first load, which says nothing about the pace of training.
	Bulk bool
	// Paced says that the cluster has granted room for the rows. It is not logged.
	Paced bool
	// Rollback exempts the rows from their table's guards. It is not logged.
	Rollback bool
	// roundedSum is the XXH3 that Values had as they were rounded, or zero.
	roundedSum uint64
}

// Len returns the number of writes and deletes.
func (b Batch) Len() int { return len(b.IDs) + len(b.Deletes) }

// ID returns the id of the i'th row.
func (b Batch) ID(i int) uint64 {
	if i < len(b.IDs) {
		return b.IDs[i]
	}
	return b.Deletes[i-len(b.IDs)]
}

// Value returns the value of the i'th row, or nil for a delete.
func (b Batch) Value(i int) []byte {
	if i >= len(b.IDs) {
		return nil
	}
	width := len(b.Values) / len(b.IDs)
	return b.Values[i*width : (i+1)*width]
}

// CheckSize returns an error if b is too large for one request.
func (b Batch) CheckSize() error {
	if b.Len() > MaxRows {
		return fmt.Errorf("ids: %d rows are over the limit of %d: split the batch", b.Len(), MaxRows)
	}
	if len(b.Values) > MaxBytes {
		return fmt.Errorf("values: %d bytes are over the limit of %d: split the batch", len(b.Values), MaxBytes)
	}
	return nil
}

// Check returns the first reason why b cannot be published, whatever its size.
func (b Batch) Check() error {
	for _, check := range []func() error{b.checkLengths, b.checkImportance, b.checkWeights, b.CheckDistinct} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

func (b Batch) checkLengths() error {
	if b.Table.Dense() && len(b.IDs) > 0 {
		return b.checkLayer()
	}
	if want := len(b.IDs) * b.Table.Width(); len(b.Values) != want {
		return fmt.Errorf("values: got %d bytes for %d ids: send %d, as a row of %d %s weights takes %d",
			len(b.Values), len(b.IDs), want, b.Table.Dimension(), b.Table.Format(), b.Table.Width())
	}
	return nil
}

func (b Batch) checkLayer() error {
	format := b.Table.Format()
	switch {
	case len(b.IDs) > 1:
		return fmt.Errorf("ids: got %d for a table of dense layers: publish one layer at a time", len(b.IDs))
	case len(b.Values) > row.MaxDenseBytes:
		return fmt.Errorf("values: %d bytes are over a dense layer's limit of %d: publish it as several layers",
			len(b.Values), row.MaxDenseBytes)
	case len(b.Values) < format.Bytes(1) || len(b.Values)%format.WeightBytes() != 0:
		return fmt.Errorf("values: %d bytes are not a layer of %s: send one or more whole weights", len(b.Values), format)
	}
	return nil
}

func (b Batch) checkImportance() error {
	if len(b.Importance) != 0 && len(b.Importance) != len(b.IDs) {
		return fmt.Errorf("importance: got %d for %d ids: give one for each id, or none", len(b.Importance), len(b.IDs))
	}
	for i, importance := range b.Importance {
		if !(importance >= 0 && importance <= math.MaxFloat32) {
			return fmt.Errorf("importance: id %d has %v: use a finite number from 0 up", b.IDs[i], importance)
		}
	}
	return nil
}

func (b Batch) checkWeights() error {
	err := weight.Check(b.Table.Format(), b.Table.Dimension(), b.Values)
	if bad, ok := errors.AsType[*weight.NotFiniteError](err); ok {
		return fmt.Errorf("values: id %d: %w", b.IDs[bad.Row], err)
	}
	return err
}

// distinctSeed is secret, so that nobody can choose ids that collide in CheckDistinct. No answer depends on it.
var distinctSeed = maphash.MakeSeed()

// CheckDistinct refuses an id that appears twice. It uses an open-addressed set of row numbers, because a Go map
// would cost more than all the other checks together.
func (b Batch) CheckDistinct() error {
	size := bits.Len(uint(2 * b.Len()))
	seen := make([]uint32, 1<<size)
	for i := range b.Len() {
		id := b.ID(i)
		at := maphash.Comparable(distinctSeed, id) >> (64 - size)
		for ; seen[at] != 0; at = (at + 1) & (1<<size - 1) {
			if b.ID(int(seen[at]-1)) == id {
				return fmt.Errorf("ids: %d appears twice among ids and deletes: keep only its last change", id)
			}
		}
		seen[at] = uint32(i + 1)
	}
	return nil
}
