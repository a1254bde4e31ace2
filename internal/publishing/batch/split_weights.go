package batch

import (
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// SplitWeights does the work of WithWeights, Check and Split, but rounds each row straight into its part, so that it is never copied.
// Ask each part's AsRounded once it has a checksum, and then HasIDsOf. It is not for dense layers.
func (b Batch) SplitWeights(weights []float32, g grid.Grid, shape partition.Shape, maxRows int) ([]Part, error) {
	format, dimension := b.Table.Format(), b.Table.Dimension()
	for _, err := range []error{b.checkWeightCount(weights, dimension), b.checkImportance(), b.CheckDistinct()} {
		if err != nil {
			return nil, err
		}
	}
	b.Values = nil
	parts := b.Split(shape, maxRows)
	for n := range parts {
		p := &parts[n]
		p.Batch = p.withValues(len(p.IDs)*b.Table.Width(), func(values []byte, i int) []byte {
			return g.Pack(values, format, p.IDs[i], weights[p.Rows[i]*dimension:][:dimension])
		})
		if err := p.checkWeights(); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// HasIDsOf is Matches for a part from SplitWeights, whose values the whole batch never had.
func (p Part) HasIDsOf(whole Batch) bool {
	for i, place := range p.Rows {
		if p.ID(i) != whole.ID(place) {
			return false
		}
	}
	return true
}
