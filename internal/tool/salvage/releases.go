package salvage

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// No configuration names the tables of a release, and not every folder has a catalog. But stored rows carry
// their table's shape and a hash of its name. So the operator names the releases, and the rows show the rest.

// releaseTableNames lists the names that such tables may have. Each of releases is a release's name, or one table's full name.
func releaseTableNames(cluster *config.Config, releases []string) (names []string) {
	for _, given := range releases {
		if catalog.ReleaseOf(given) != catalog.BaseRelease {
			names = append(names, given)
			continue
		}
		for _, table := range cluster.Tables {
			names = append(names, catalog.NameIn(given, table.Name))
		}
	}
	return names
}

// addReleaseTables adds to the configuration those of which a copy has rows or tombstones.
func (f *Folders) addReleaseTables(rows *rowset.Set) {
	for _, table := range rows.Tables() {
		i := slices.IndexFunc(f.releaseTables, table.ID().Named)
		if i < 0 || table.Len() == 0 {
			continue
		}
		if _, err := f.cluster.Table(f.releaseTables[i]); err != nil {
			extended := *f.cluster
			extended.Tables = append(slices.Clip(extended.Tables), f.cluster.ReleaseTable(f.releaseTables[i], table.ID()))
			f.cluster = &extended
		}
	}
}
