package origin

import (
	"slices"
	"sync"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// grids returns the grid that publishers should round each table to, by the table's name.
// Publishers believe only the node that leads group 0.
func (o *origin) grids() map[string]grid.Grid {
	tables := o.watcher.Current().Tables
	grids := make(map[string]grid.Grid, len(tables))
	for _, table := range tables {
		grids[table.Name] = o.steering.record(table).Grid
	}
	return grids
}

func (o *origin) describeGrids(grids map[string]grid.Grid) map[string]*freshetv1.Grid {
	described := make(map[string]*freshetv1.Grid, len(grids))
	for name, g := range grids {
		described[name] = &freshetv1.Grid{Step: g.Step, FinerShare: g.FinerShare}
	}
	for _, table := range o.watcher.Current().Tables {
		if g := described[table.Name]; g != nil {
			g.HasTtl = o.expirer.mayExpire(table)
		}
	}
	return described
}

// withFlags marks the entry of a publish to a table whose precision is not exact, or that has a ttl. Where any table's
// is auto, it marks every bulk publish too, since all tables count as load on the links.
func (o *origin) withFlags(data []byte, request *freshetv1.PublishToGroupRequest) []byte {
	cluster, rows := o.watcher.Current(), request.Rows
	var flags entry.Flags
	if request.After != 0 {
		flags |= entry.ExactAfter
	}
	if table, err := cluster.Table(rows.Table); err == nil && (!table.Precision.Exact() || table.ExpiryPolicy().TTL > 0) {
		flags |= entry.SkipUnchanged
	}
	if rows.Bulk && slices.ContainsFunc(cluster.Tables, isSteered) {
		flags |= entry.Bulk
	}
	if flags == 0 {
		return data
	}
	return entry.WithFlags(data, flags)
}

// fixedSteps remembers the coarsest step that the configuration has given each table. It is safe for concurrent use.
type fixedSteps struct {
	mu    sync.Mutex
	steps map[row.Table]float64
}

func (f *fixedSteps) add(tables []config.Table) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.steps == nil {
		f.steps = map[row.Table]float64{}
	}
	for _, table := range tables {
		f.steps[table.ID()] = max(f.steps[table.ID()], table.Precision.Step)
	}
}

func (f *fixedSteps) coarsest(table row.Table) float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.steps[table]
}
