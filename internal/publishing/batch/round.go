package batch

import (
	"fmt"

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
	if want := len(b.IDs) * dimension; len(weights) != want {
		return b, fmt.Errorf("weights: got %d for %d ids: send %d, as a row has %d", len(weights), len(b.IDs), want, dimension)
	}
	b.Values = make([]byte, 0, len(b.IDs)*format.Bytes(dimension))
	for i, id := range b.IDs {
		b.Values = g.Pack(b.Values, format, id, weights[i*dimension:(i+1)*dimension])
	}
	return b, nil
}

// Rounded returns b with its Values rounded to a grid. It leaves the bytes of b's own as they are.
func (b Batch) Rounded(g grid.Grid) (Batch, error) {
	if g.Exact() {
		return b, nil
	}
	if err := b.checkLengths(); err != nil {
		return b, err
	}
	values := make([]byte, 0, len(b.Values))
	for i, id := range b.IDs {
		values = g.Repack(values, b.Table.Format(), id, b.Value(i))
	}
	b.Values = values
	return b, nil
}
