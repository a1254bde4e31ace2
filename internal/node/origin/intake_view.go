package origin

import (
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/intake"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// view is the intake.View of one configuration and one catalog, neither of which ever changes.
type view struct {
	file     *config.Config
	recorded *catalog.Catalog
	reserved *reservations
	memory   *memoryStop
	// tables has an *intake.Table for each name that has been asked for, so a new catalog costs nothing for tables that nobody publishes to.
	tables sync.Map
}

// intakeView returns the view of the present configuration and catalog.
func (o *origin) intakeView() *view {
	for {
		recorded, file := o.replica.Catalog(), o.watcher.Current()
		if last := o.view.Load(); last != nil && last.file == file && last.recorded == recorded {
			return last
		}
		if recorded == o.replica.Catalog() { // or the file may have the releases of a later one
			next := &view{file: file, recorded: recorded, reserved: &o.reserved, memory: &o.memory}
			o.view.Store(next)
			return next
		}
	}
}

// Table is part of intake.View.
func (v *view) Table(name string) *intake.Table {
	if table, found := v.tables.Load(name); found {
		return table.(*intake.Table)
	}
	if _, isRecorded := v.recorded.Table(name); !isRecorded {
		return nil
	}
	settings, _ := v.file.RecordedTable(v.recorded, name) // it fails only for a table that is not recorded
	table := &intake.Table{
		Config: settings, ID: settings.ID(), Admit: v.memory.admit,
		TakesAnyRows: !v.recorded.HasReleases() || v.recorded.IsLive(catalog.ReleaseOf(name)) && !v.recorded.StateOfTable(name).Ended(),
	}
	if !table.ID.Dense() { // a tower and its layout are a few rows, which every ranker needs
		table.IsShortOfMemory = func(now time.Duration, group int, writer string) bool {
			return v.memory.refusesNewIDs(now, group, writer, v.reserved)
		}
	}
	if capacity := capacityFor(v.file.Origin.Capacity, v.recorded, name); capacity > 0 && !table.ID.Dense() {
		table.GroupCapacity = func(now time.Duration, group int, writer string) int64 {
			return groupShare(v.file.Shape(), group, v.reserved.leftOf(capacity, now, writer))
		}
	}
	if inFile, err := v.file.Table(name); err == nil && (!inFile.Precision.Exact() || inFile.ExpiryPolicy().TTL > 0) {
		table.Flags = entry.SkipUnchanged
	}
	// Where any table's precision is auto, all bulk publishes are marked, since all tables count as load on the links.
	if slices.ContainsFunc(v.file.Tables, isSteered) {
		table.BulkFlags = entry.Bulk
	}
	v.tables.Store(name, table)
	return table
}
