package client

import (
	"context"
	"errors"
	"fmt"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// Precision is how a table's [Grid] is chosen, as its configuration says.
type Precision uint8

// The precisions.
const (
	// PrecisionExact rounds weights only to the table's format.
	PrecisionExact Precision = iota
	// PrecisionFixed rounds them to a step that the configuration gives.
	PrecisionFixed
	// PrecisionAuto rounds them to a step that the origin steers.
	PrecisionAuto
)

func precisionOf(table *freshetv1.Table) Precision {
	switch table.Precision {
	case freshetv1.Precision_PRECISION_FIXED:
		return PrecisionFixed
	case freshetv1.Precision_PRECISION_AUTO:
		return PrecisionAuto
	default:
		return PrecisionExact
	}
}

// Grid is what a [Publisher] rounds a table's weights to, so that rows cost the
// links less. The zero Grid does not round. docs/api.md has the exact rule.
type Grid struct {
	// Step is a power of two, or zero. No row gets a coarser step, so a published weight
	// is within half of it from the true one, besides the format's own rounding.
	Step float64
	// FinerShare, from 0 up to but not including 1, is the share of the rows that get half of Step.
	FinerShare float64
}

// Encode is [Encode] for a row of a table that has this grid. It gives the bytes that a Publisher would publish.
func (g Grid) Encode(dst []byte, format Format, id uint64, weights []float32) []byte {
	return grid.Grid(g).Pack(dst, row.Format(format), id, weights)
}

// RowStep returns the step to which Encode rounds a row. For a small row it is finer than Step.
func (g Grid) RowStep(format Format, id uint64, weights []float32) float64 {
	return grid.Grid(g).RowStep(row.Format(format), id, weights)
}

// Grid returns the grid to which a batch of the table would be rounded now.
func (p *Publisher) Grid(ctx context.Context, table string) (Grid, error) {
	return p.origin.Grid(ctx, table)
}

// Grid returns a table's grid, as last heard.
func (o *Origin) Grid(ctx context.Context, table string) (Grid, error) {
	if _, err := o.table(ctx, table); err != nil {
		return Grid{}, err
	}
	return o.grid(table), nil
}

// Round checks and rounds a batch as Submit would, but sends nothing. It is for callers
// that must know the bytes before any host can serve them. The batch that it
// returns has those bytes in Values, and RoundedTo set, so that submitting it publishes
// exactly them. It shares b's other slices, and b's Values if there was nothing to round.
func (p *Publisher) Round(ctx context.Context, b Batch) (Batch, error) {
	checked, used, err := p.prepare(ctx, b)
	if err != nil {
		return Batch{}, err
	}
	rounded := b
	rounded.Weights, rounded.Values, rounded.RoundedTo = nil, checked.Values, &used
	if b.sum != 0 {
		if rounded = rounded.Summed(); !checked.AsRounded() || b.sum != b.checksum() {
			return Batch{}, errOwnCopyDamaged
		}
	}
	return rounded, nil
}

// prepare returns b rounded and checked, and the grid that it is on.
func (p *Publisher) prepare(ctx context.Context, b Batch) (batch.Batch, Grid, error) {
	table, err := p.origin.table(ctx, b.Table)
	if err != nil {
		return batch.Batch{}, Grid{}, err
	}
	whole, used := b.in(table), p.origin.grid(b.Table)
	switch {
	case len(b.Weights) > 0 && (len(b.Values) > 0 || b.RoundedTo != nil):
		err = errors.New("weights: they take the place of Values and RoundedTo: leave those empty, or give no Weights")
	case len(b.Weights) > 0:
		whole, err = whole.WithWeights(b.Weights, grid.Grid(used))
	case b.RoundedTo != nil:
		used = *b.RoundedTo
	default:
		whole, err = whole.Rounded(grid.Grid(used))
	}
	if err == nil {
		err = whole.Check()
	}
	if err != nil {
		return batch.Batch{}, Grid{}, fmt.Errorf("publish to %s: %w", b.Table, err)
	}
	return whole, used, nil
}

func (b Batch) in(table Table) batch.Batch {
	return batch.Batch{Table: table.id(), IDs: b.IDs, Values: b.Values, Deletes: b.Deletes, Importance: b.Importance, Bulk: b.Bulk, Paced: b.Paced, Rollback: b.Rollback}
}

// grid believes the leader of group 0, and falls back on the description for a table that
// was added too lately for that node to have listed it. An invalid grid is taken for exact.
func (o *Origin) grid(table string) Grid {
	table = catalog.Recorded(table)
	told, isListed := o.leaders.Grid(table)
	if !isListed {
		for _, described := range o.description.Load().Tables {
			if described.Name == table {
				told = described.Grid
			}
		}
	}
	if g := (grid.Grid{Step: told.GetStep(), FinerShare: told.GetFinerShare()}); g.Valid() {
		return Grid(g)
	}
	return Grid{}
}
