package salvage

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// No configuration names the tables of a release, and stored rows carry only their table's shape and a hash of its name.
// The names come from the folders' catalogs, or else from the operator. Rows for which there is none stop the salvage.

// readCatalog learns from a relay's or host's folder. Rows that 4783cbfe has set aside have no catalog, but may still lie within a folder that has.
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

// Catalog returns the latest that the folders have, or nil. By its receipts a snapshot says which tables were not whole.
func (f *Folders) Catalog() *catalog.Catalog { return f.newest }

func (f *Folders) noteCatalog(known *catalog.Catalog) {
	if f.newest == nil || known != nil && known.Revision > f.newest.Revision {
		f.newest = known
	}
	for _, name := range known.Names() {
		if catalog.ReleaseOf(name) != catalog.BaseRelease && !slices.Contains(f.releaseTables, name) {
			f.releaseTables = append(f.releaseTables, name)
		}
		if !known.IsFirstRelease(catalog.ReleaseOf(name)) {
			f.recorded[name] = known.Tables[name]
		}
		f.releaseModels[catalog.ReleaseOf(name)] = known.ModelOfTable(name)
		if known.StateOfTable(name).Ended() {
			f.retired[catalog.ReleaseOf(name)] = true
		}
	}
}

// addExportedTables adds to the configuration those of which only the export has rows.
func (f *Folders) addExportedTables() error {
	for _, name := range f.export.TablesWithRows() {
		if _, err := f.cluster.Table(name); err == nil {
			continue
		}
		if f.retired[catalog.ReleaseOf(name)] {
			f.log.Warn("leaving out a table of the export, since its release has been retired", "table", name)
			continue
		}
		if err := f.learnModelOf(name); err != nil {
			return err
		}
		id, err := f.export.TableID(name)
		if err != nil {
			return fmt.Errorf("table %s: %w", name, err)
		}
		f.addTable(name, id)
	}
	return nil
}

// learnModelOf never guesses: beside another model's copies, which lack them, the table's rows would pass for deleted.
func (f *Folders) learnModelOf(name string) error {
	release := catalog.ReleaseOf(name)
	if _, known := f.releaseModels[release]; known {
		return nil
	}
	model, known := f.export.ModelOf(name)
	if !known && len(f.models()) > 1 {
		return fmt.Errorf("nothing says which model its table %s belongs to: copy the file %q from a relay's data folder into one of the other folders", name, checkpoint.CatalogFile)
	}
	f.releaseModels[release] = model
	return nil
}

func (f *Folders) addTable(name string, id row.Table) {
	if _, err := f.cluster.Table(name); err == nil {
		return
	}
	extended := *f.cluster
	extended.Tables = append(slices.Clip(extended.Tables), f.cluster.ReleaseTable(f.releaseModels[catalog.ReleaseOf(name)], name, id))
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

// addTablesOf adds to the configuration those that one of a model's copies has had. One that has been emptied
// counts too, since only the salvage can show that its rows were deleted.
func (f *Folders) addTablesOf(model partition.Model, rows *rowset.Set) error {
	for _, table := range rows.Tables() {
		if table.Len() > 0 {
			if other, found := f.foundIn[table.ID()]; found && other != model {
				return fmt.Errorf("it has table %s in model %s, and an earlier folder in %s: salvage the two into different folders, and import both", table.ID(), model, other)
			}
			f.foundIn[table.ID()] = model
		}
		i := slices.IndexFunc(f.releaseTables, table.ID().Named)
		if i < 0 {
			continue
		}
		name := f.releaseTables[i]
		if _, known := f.releaseModels[catalog.ReleaseOf(name)]; !known {
			f.releaseModels[catalog.ReleaseOf(name)] = model
		}
		if table.Len() > 0 {
			f.addTable(name, table.ID())
		} else {
			f.recorded[name] = table.ID()
		}
	}
	return nil
}

// addRecordedTables adds those that are left, which have no rows. `freshet reopen` drops those of releases that have ended.
func (f *Folders) addRecordedTables() {
	for _, name := range slices.Sorted(maps.Keys(f.recorded)) {
		if !f.retired[catalog.ReleaseOf(name)] {
			f.addTable(name, f.recorded[name])
		}
	}
}
