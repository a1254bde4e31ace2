package serving

import (
	"fmt"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// reachedPoint names a point that all of the shard's copies of some model have passed.
type reachedPoint struct {
	model partition.Model
	point catalog.PointID
}

// checkFirstLoad returns an error while a table's first load is unfinished, or the shard lacks some of its rows.
// A node learns that a table is open before it gets any row of that load.
func (s *Shard) checkFirstLoad(known *catalog.Catalog, table string) error {
	first, served := known.Serving(table)
	if !served {
		loads, release := known.LoadsOf(known.Tables[table]), catalog.ReleaseOf(table)
		if len(loads) == 0 {
			return fmt.Errorf("table %s is still being loaded", table)
		}
		return fmt.Errorf("table %s is still being loaded, since %s", table, loads[0].Reason(release))
	}
	if first == 0 {
		return nil
	}
	model := known.ModelOfTable(table)
	if _, found := s.arrived.Load(reachedPoint{model, first}); found {
		return nil
	}
	versions := known.Point(first).Versions
	for _, p := range s.holds {
		c, err := s.Copy(model, p)
		if err != nil {
			return err
		}
		c.RLock()
		frontier := c.Partition.Rows.Frontier
		c.RUnlock()
		if len(versions) > 0 && frontier < versions[p.Group(len(versions))] {
			return fmt.Errorf("table %s is still being loaded: some of its first rows are on their way here", table)
		}
	}
	s.arrived.Store(reachedPoint{model, first}, true)
	return nil
}
