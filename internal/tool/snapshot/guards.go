package snapshot

import (
	"context"
	"fmt"
	"slices"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/guard"
)

// checkGuards finds a row that the origin would refuse part way through the import. An export's or a salvage's are not guarded.
func (m Import) checkGuards(ctx context.Context, files *contents) error {
	if files.whole || files.salvage != nil {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	guards, err := m.Origin.Guards(limited)
	if err != nil || !slices.ContainsFunc(files.tables, func(table client.Table) bool { return guards[table.Name] != nil }) {
		return err
	}
	m.Progress.begin("checking the guards")
	comparing := &importer{Import: m}
	return files.eachChunk(ctx, m.Progress, func(*source) error { return nil }, func(ctx context.Context, rows fileRows) error {
		if told := guards[rows.table.Name]; told != nil {
			return comparing.checkLimits(ctx, rows, guard.Limits{MaxNorm: told.MaxNorm, MaxMove: told.MaxMove})
		}
		return nil
	})
}

func (m *importer) checkLimits(ctx context.Context, rows fileRows, limits guard.Limits) error {
	live, differing, err := m.compare(ctx, rows)
	if err != nil {
		return err
	}
	table, published := idOf(rows.table), map[row.Key][]byte{}
	for i, id := range rows.IDs {
		published[table.Key(id)] = live[i].Value
	}
	violation, _ := limits.Check(batch.Batch{Table: table, IDs: differing.IDs, Values: differing.Values}, func(_ row.Table, keys []row.Key, found func(int, []byte)) bool {
		for i, key := range keys {
			found(i, published[key])
		}
		return true
	})
	if violation != nil {
		return fmt.Errorf("table %q: %v: check the checkpoint, or raise %s in the configuration", rows.table.Name, violation, violation.Setting)
	}
	return nil
}
