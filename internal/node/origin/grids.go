package origin

import (
	"sync"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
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
