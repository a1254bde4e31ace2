package snapshot

import (
	"bytes"
	"context"
	"slices"

	"github.com/larkfeed/freshet/client"
)

// gridFor returns the grid to which a chunk is rounded.
//
// Rounding must start from a trainer's true weights, or its errors would add up. So rows
// that were exported from a rounded table are not rounded again, and come back bit for bit.
func (m *importer) gridFor(ctx context.Context, c chunk) (client.Grid, error) {
	switch {
	case m.Exact || c.source.header.Metadata[roundedKey] != "":
		return client.Grid{}, nil
	case m.publisher != nil:
		return m.publisher.Grid(ctx, c.table.Name)
	default:
		return m.Origin.Grid(ctx, c.table.Name)
	}
}

// onGrid returns the rows in the table's format, rounded to a grid from the file's own type.
// It rounds as a trainer's client does, so a row that a trainer published does not differ.
func (r fileRows) onGrid(grid client.Grid) []byte {
	if grid.Step == 0 && r.format == r.table.Format {
		return r.stored
	}
	var weights []float32
	values := make([]byte, 0, len(r.IDs)*r.table.Width())
	for i, id := range r.IDs {
		weights = client.Decode(weights[:0], r.format, r.stored[int64(i)*r.width:][:r.width])
		values = grid.Encode(values, r.table.Format, id, weights)
	}
	return values
}

// differing returns the rows that must be published to make the live ones those of the file, under a checksum.
// Once it has made that, it picks them a second time, from rows that are still as they were read.
func (r fileRows) differing(live []client.PublishedRow, grid client.Grid) (client.Batch, error) {
	differing := r.pick(live, grid).Summed()
	again := r.pick(live, grid)
	if !slices.Equal(differing.IDs, again.IDs) || !bytes.Equal(differing.Values, again.Values) || r.check() != nil {
		return client.Batch{}, errRotted
	}
	return differing, nil
}

func (r fileRows) pick(live []client.PublishedRow, grid client.Grid) client.Batch {
	rounded := r.Values
	if grid.Step != 0 {
		rounded = r.onGrid(grid)
	}
	// A snapshot from before a table was rounded has cold rows that are still live as they
	// were. Rounding them would cost the links the whole table, and make no row better.
	isSnapshot := r.source.header.Metadata[pieceKey] != ""

	width := len(rounded) / len(r.IDs)
	places := make([]int, 0, len(r.IDs))
	for i := range r.IDs {
		value, unrounded := rounded[i*width:][:width], r.Values[i*width:][:width]
		if !bytes.Equal(value, live[i].Value) && !(isSnapshot && bytes.Equal(unrounded, live[i].Value)) {
			places = append(places, i)
		}
	}
	differing := client.Batch{Table: r.table.Name, RoundedTo: &grid, Bulk: true}
	if len(places) == len(r.IDs) { // as in a first load, which then copies nothing
		differing.IDs, differing.Values = r.IDs, rounded
		return differing
	}
	differing.Values = make([]byte, 0, len(places)*width)
	for _, i := range places {
		differing.IDs = append(differing.IDs, r.IDs[i])
		differing.Values = append(differing.Values, rounded[i*width:][:width]...)
	}
	return differing
}
