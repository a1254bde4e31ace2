package salvage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// No configuration names the tables of a release, and stored rows carry only their table's shape and a hash of its name.
// The names come from the folders' catalogs, or else from the operator. Rows for which there is none stop the salvage.

// readCatalog learns from a relay's or host's folder. Quarantined rows have no catalog, but lie within a folder that has.
func (f *Folders) readCatalog(folder disk.FS) {
	node := f.newNode()
	defer node.Close()
	label := checkpoint.CatalogLabel(f.cluster.Fingerprint(), f.id)
	err := checkpoint.Read(folder, checkpoint.CatalogFile, label, node.LoadCatalog)
	if errors.Is(err, fs.ErrNotExist) {
		if parent, err := disk.ReadOnly(filepath.Join(folder.String(), "..")); err == nil {
			_ = checkpoint.Read(parent, checkpoint.CatalogFile, label, node.LoadCatalog) // consider reports rows that are left without a name
		}
	}
	f.noteCatalog(node.Catalog())
}

func (f *Folders) noteCatalog(known *catalog.Catalog) {
	for _, name := range known.Names() {
		if catalog.ReleaseOf(name) != catalog.BaseRelease && !slices.Contains(f.releaseTables, name) {
			f.releaseTables = append(f.releaseTables, name)
		}
		if known.ModelOfTable(name) != f.model {
			f.foreignTables = append(f.foreignTables, name)
		}
		if known.StateOfTable(name).Ended() {
			f.retired[catalog.ReleaseOf(name)] = true
		}
	}
}

// addExportedTables adds to the configuration those of which only the export has rows.
func (f *Folders) addExportedTables() error {
	for _, name := range f.export.TablesWithRows() {
		if _, err := f.cluster.Table(name); err == nil || slices.Contains(f.foreignTables, name) {
			continue
		}
		if f.retired[catalog.ReleaseOf(name)] {
			f.log.Warn("leaving out a table of the export, since its release has been retired", "table", name)
			continue
		}
		id, err := f.export.TableID(name)
		if err != nil {
			return fmt.Errorf("table %s: %w", name, err)
		}
		f.addTable(name, id)
	}
	return nil
}

func (f *Folders) addTable(name string, id row.Table) {
	extended := *f.cluster
	extended.Tables = append(slices.Clip(extended.Tables), f.cluster.ReleaseTable(f.model, name, id))
	f.cluster = &extended
}

// releaseTableNames lists the names that such tables may have. Each of releases is a release's name, or one table's full name.
func releaseTableNames(cluster *config.Config, releases []string) (names []string) {
	for _, given := range releases {
		if catalog.ReleaseOf(given) != catalog.BaseRelease {
			names = append(names, given)
			continue
		}
		for _, table := range cluster.Tables {
			short, _ := catalog.SplitName(table.Name)
			names = append(names, catalog.NameIn(given, short))
		}
	}
	return names
}

// addReleaseTables adds to the configuration those of which a copy has rows or tombstones.
func (f *Folders) addReleaseTables(rows *rowset.Set) {
	for _, table := range rows.Tables() {
		if table.Len() > 0 {
			f.withRows[table.ID()] = true
		}
		i := slices.IndexFunc(f.releaseTables, table.ID().Named)
		if i < 0 || table.Len() == 0 {
			continue
		}
		if _, err := f.cluster.Table(f.releaseTables[i]); err != nil {
			f.addTable(f.releaseTables[i], table.ID())
		}
	}
}
