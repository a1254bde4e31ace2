package snapshot

// An import reads the origin's rows in order to publish only those that differ. A first load has nothing to compare
// with, and skips the reads. If a trainer writes a row meanwhile, the import replaces it either way, but counts it as added.

import (
	"context"
	"errors"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// rowsWorthAListing is about how many rows can be read for the cost of asking whether one partition is empty.
const rowsWorthAListing = 1 << 10

var errHasRows = errors.New("the table has rows")

// findEmptyTables fills wasEmpty for the files' larger tables. It must follow the opening
// of the writer, after which no publish of an earlier run can arrive.
func (m *importer) findEmptyTables(ctx context.Context, files *contents) error {
	m.wasEmpty = map[client.Table]bool{}
	for table, count := range files.rowsByTable() {
		if table.Dimension == 0 || count < int64(m.ids.partitions)*rowsWorthAListing {
			continue
		}
		err := eachSlice(ctx, []client.Table{table}, m.ids.partitions, m.checkEmpty)
		if err != nil && !errors.Is(err, errHasRows) {
			return err
		}
		m.wasEmpty[table] = err == nil
	}
	return nil
}

func (c *contents) rowsByTable() map[client.Table]int64 {
	rows := map[client.Table]int64{}
	for _, s := range c.sources {
		for _, b := range s.blocks {
			rows[b.table] += b.rows
		}
	}
	return rows
}

// checkEmpty returns errHasRows unless a slice's first page is empty, and is also its last.
func (m *importer) checkEmpty(ctx context.Context, s slice) error {
	request := &freshetv1.ListRequest{Table: s.table.Name, Partition: uint32(s.partition), WithoutValues: true}
	page, err := callWithTimeout(ctx, m.Origin.List, request)
	if err == nil && (len(page.Ids) > 0 || page.Next != 0) {
		return errHasRows
	}
	return err
}

// liveRows returns what the origin has for a chunk's ids.
func (m *importer) liveRows(ctx context.Context, rows fileRows) ([]client.PublishedRow, error) {
	if m.wasEmpty[rows.table] {
		return make([]client.PublishedRow, len(rows.IDs)), nil
	}
	return m.readRows(ctx, rows)
}

func (m *importer) readRows(ctx context.Context, rows fileRows) ([]client.PublishedRow, error) {
	return callWithTimeout(ctx, func(ctx context.Context, ids []uint64) ([]client.PublishedRow, error) {
		return m.Origin.Read(ctx, rows.table.Name, ids)
	}, rows.IDs)
}

// compare returns what the origin has for a chunk's ids, and the rows to publish over that.
func (m *importer) compare(ctx context.Context, rows fileRows) (live []client.PublishedRow, differing client.Batch, err error) {
	if live, err = m.liveRows(ctx, rows); err != nil {
		return nil, differing, err
	}
	grid, err := m.gridFor(ctx, rows.chunk)
	if err != nil {
		return nil, differing, err
	}
	differing, err = rows.differing(live, grid)
	return live, differing, err
}
