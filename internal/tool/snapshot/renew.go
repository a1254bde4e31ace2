package snapshot

// A row that an import finds right needs no publish, unless its old version would let it be taken away again: by expiry, or by a salvage.

import (
	"context"
	"math"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// settleUnchanged deals with the rows of a chunk that were found right. differing has the others, in the same order.
func (m *importer) settleUnchanged(ctx context.Context, rows fileRows, live []client.PublishedRow, differing []uint64) error {
	if m.publisher == nil {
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
	if m.Origin.HasTTL(rows.table.Name) { // they could expire a moment after they were imported
		return m.renew(ctx, rows.table, rows.IDs, live, places)
	}
	table := idOf(rows.table)
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, i := range places {
		oldest := &m.oldestUnchanged[partition.Of(table.Key(rows.IDs[i]), m.ids.partitions)]
		*oldest = min(*oldest, live[i].Version)
	}
	return nil
}

// renewSinceRestart publishes the rows that are as they were before a cold start or an override. The origin may be on a backup,
// and a salvage would take them for rows that nobody has written since. It comes last, so that no row which differs waits for it.
func (m *importer) renewSinceRestart(ctx context.Context, files *contents) error {
	if m.publisher == nil {
		return nil
	}
	restartedAt := make([]uint64, m.ids.partitions)
	if err := eachSlice(ctx, files.tables[:1], m.ids.partitions, func(ctx context.Context, s slice) error {
		lastPage := &freshetv1.ListRequest{Table: s.table.Name, Partition: uint32(s.partition), From: math.MaxUint64, WithoutValues: true}
		page, err := callWithTimeout(ctx, m.Origin.List, lastPage)
		restartedAt[s.partition] = page.GetRestartedAt()
		return err
	}); err != nil {
		return err
	}
	needed := false
	for p, oldest := range m.oldestUnchanged {
		needed = needed || oldest <= restartedAt[p]
	}
	if !needed {
		return nil
	}
	m.Progress.begin(renewing)
	return files.eachChunk(ctx, m.Progress, func(*source) error { return nil }, func(ctx context.Context, rows fileRows) error {
		live, err := m.readRows(ctx, rows)
		if err != nil {
			return err
		}
		var places []int
		table := idOf(rows.table)
		for i, id := range rows.IDs {
			if live[i].Value != nil && live[i].Version <= restartedAt[partition.Of(table.Key(id), m.ids.partitions)] {
				places = append(places, i)
			}
		}
		return m.renew(ctx, rows.table, rows.IDs, live, places)
	})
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
