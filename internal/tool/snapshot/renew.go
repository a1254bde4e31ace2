package snapshot

// A row that an import finds right needs no publish, unless its old version would let it expire.
// Nor may a salvage take that version for a sign that nobody wants the row, so the origin is told of the comparison.

import (
	"context"

	"github.com/larkfeed/freshet/client"
)

// settleUnchanged deals with the rows of a chunk that were found right. differing has the others, in the same order.
func (m *importer) settleUnchanged(ctx context.Context, rows fileRows, live []client.PublishedRow, differing []uint64) error {
	if m.publisher == nil || !m.Origin.HasTTL(rows.table.Name) {
		return nil
	}
	var places []int
	for i, id := range rows.IDs {
		if len(differing) > 0 && differing[0] == id {
			differing = differing[1:]
		} else {
			places = append(places, i)
		}
	}
	return m.renew(ctx, rows.table, rows.IDs, live, places) // they could expire a moment after they were imported
}

// noteComparison comes before an import's rows, in case it is killed, and after them, in case the origin was restored meanwhile.
func (m *importer) noteComparison(ctx context.Context, files *contents) error {
	if m.publisher == nil {
		return nil
	}
	var names []string
	for _, table := range files.tables {
		names = append(names, table.Name)
	}
	_, err := callWithTimeout(ctx, func(ctx context.Context, names []string) (struct{}, error) {
		return struct{}{}, m.Origin.NoteComparison(ctx, names)
	}, names)
	return err
}

// renew publishes the origin's own bytes of the rows at some places. No guard applies, since they are being served already.
func (m *importer) renew(ctx context.Context, table client.Table, ids []uint64, live []client.PublishedRow, places []int) error {
	same := client.Batch{Table: table.Name, RoundedTo: &client.Grid{}, Bulk: true, Rollback: true}
	for _, i := range places {
		same.IDs = append(same.IDs, ids[i])
		same.Values = append(same.Values, live[i].Value...)
	}
	return m.publishPaced(ctx, same.Summed())
}
