package snapshot

import (
	"context"

	"github.com/larkfeed/freshet/client"
)

// renew publishes the rows that an import has found right, if their table has a ttl. Otherwise they
// could expire a moment after they were imported. differing has the others among ids, in the same order.
func (m *importer) renew(ctx context.Context, table client.Table, ids []uint64, live []client.PublishedRow, differing []uint64) error {
	if m.publisher == nil || !m.Origin.HasTTL(table.Name) {
		return nil
	}
	same := client.Batch{Table: table.Name, RoundedTo: &client.Grid{}, Bulk: true}
	for i, id := range ids {
		if len(differing) > 0 && differing[0] == id {
			differing = differing[1:]
			continue
		}
		same.IDs = append(same.IDs, id)
		same.Values = append(same.Values, live[i].Value...)
	}
	return m.publishPaced(ctx, same.Summed())
}
