package batch

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/grid"
)

// WithWeights returns b with new Values: the true weights of its rows, given end to end, rounded to a grid.
func (b Batch) WithWeights(weights []float32, g grid.Grid) (Batch, error) {
	format, dimension := b.Table.Format(), b.Table.Dimension()
	if b.Table.Dense() {
		if len(b.IDs) != 1 {
			return b, fmt.Errorf("ids: got %d for a table of dense layers: publish one layer at a time", len(b.IDs))
		}
		dimension = len(weights)
	}
	if err := b.checkWeightCount(weights, dimension); err != nil {
		return b, err
	}
	return b.withValues(len(b.IDs)*format.Bytes(dimension), func(values []byte, i int) []byte {
		return g.Pack(values, format, b.IDs[i], weights[i*dimension:(i+1)*dimension])
	}), nil
}

func (b Batch) checkWeightCount(weights []float32, dimension int) error {
	if want := len(b.IDs) * dimension; len(weights) != want {
		return fmt.Errorf("weights: got %d for %d ids: send %d, as a row has %d", len(weights), len(b.IDs), want, dimension)
	}
	return nil
}

// Rounded returns b with its Values rounded to a grid. It leaves the bytes of b's own as they are.
func (b Batch) Rounded(g grid.Grid) (Batch, error) {
	if g.Exact() {
		return b, nil
	}
	if err := b.checkLengths(); err != nil {
		return b, err
	}
	return b.withValues(len(b.Values), func(values []byte, i int) []byte {
		return g.Repack(values, b.Table.Format(), b.IDs[i], b.Value(i))
	}), nil
}

// withValues sums each row as soon as it has been made.
func (b Batch) withValues(bytes int, appendRow func(values []byte, i int) []byte) Batch {
	var sum xxh3.Hasher
	values := make([]byte, 0, bytes)
	for i := range b.IDs {
		start := len(values)
		values = appendRow(values, i)
		_, _ = sum.Write(values[start:]) // a hash cannot fail
	}
	b.Values, b.roundedSum = values, sum.Sum64()
	return b
}

// AsRounded reports whether Values are still those that WithWeights or Rounded made, if either did.
// Ask once the parts have checksums of their own.
func (b Batch) AsRounded() bool { return b.roundedSum == 0 || b.roundedSum == xxh3.Hash(b.Values) }
