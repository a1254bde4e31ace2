// Package salvage reads a model out of the data folders of stopped nodes, for when
// the origin has lost data and they hold the last copies. It changes nothing in them.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

// pageBytes is about the size of a page of a listing.
const pageBytes = 1 << 20

var errDamaged = errors.New("a row was damaged in this machine's memory: salvage again, into a new folder")

// Folders lists the rows in some stopped nodes' folders, as an origin would
// list its own. It is a snapshot.Source, and is safe for concurrent use.
type Folders struct {
	cluster *config.Config
	// chosen has the models whose tables are listed.
	chosen []partition.Model
	// foundIn has the tables of which some copy has rows or tombstones, and that copy's model.
	foundIn map[row.Table]partition.Model
	id      clusterid.ID
	log     *slog.Logger
	locks   []io.Closer
	// newest is the latest of the folders' catalogs.
	newest *catalog.Catalog
	// releaseTables has the names that tables outside the configuration may have.
	releaseTables []string
	// recorded has the tables of created releases in the folders' catalogs, and releaseModels each release's model, as far as that is known.
	recorded      map[string]row.Table
	releaseModels map[string]partition.Model
	// retired has the releases that some folder knows to have ended.
	retired map[string]bool
	// export is nil unless one of the folders is one; see export.go.
	export *snapshot.Exported
	// scratch is a temporary folder, once one has been needed; see origin.go.
	scratch string
	// copies has, for each partition of each model, the folders that hold it.
	copies map[partition.CopyID][]held

	mu sync.Mutex
	// loaded has the partitions that are in memory, the one that was last asked for at the end. See loaded.go.
	loaded []*mergedPartition
	// open has the listings that have begun, and have yet to end.
	open map[listing]*openListing
	// deletes holds those of a listing that has ended, until they are taken.
	deletes map[listing]snapshot.Deletes
}

// held is what a first reading found of one folder's copy of a partition.
type held struct {
	folder disk.FS
	// frontier is a version up to which the copy has every change. It is zero during a first load.
	frontier row.Version
	position history.Position
	// mixed says that the copy was stopped while it followed an override. It has taken on the new history,
	// and may still hold rows of the lost one. So its position is left empty, and the origin assumes nothing of its rows.
	mixed bool
	from  ledger.Provenance
}

func describe(folder disk.FS, rows *rowset.Set) held {
	position := rows.History.At(rows.Ceiling())
	if 0 < rows.Frontier && rows.Frontier < position.Restamped {
		return held{folder: folder, frontier: rows.Frontier, mixed: true}
	}
	return held{folder: folder, frontier: rows.Frontier, position: position}
}

// comparable reports whether the higher of two copies' versions of a row is the newer. It is unless they may have followed different logs.
func (h held) comparable(other held) bool {
	shared := min(h.position.Highest, other.position.Highest)
	ours, theirs := h.position.TermOf(shared), other.position.TermOf(shared)
	return !h.mixed && !other.mixed && !h.from.Guessed() && !other.from.Guessed() && (ours == theirs || ours == history.Term{} || theirs == history.Term{})
}

type listing struct {
	table     string
	partition partition.ID
	model     partition.Model
}

func (l listing) copyID() partition.CopyID { return l.model.Copy(l.partition) }

// open locks the folders, and reads them through to find the copies in them.
func open(cluster *config.Config, folders []disk.FS, log *slog.Logger, releases []string) (*Folders, error) {
	f := &Folders{
		cluster: cluster, log: log, releaseTables: releaseTableNames(cluster, releases),
		foundIn: map[row.Table]partition.Model{}, recorded: map[string]row.Table{}, releaseModels: map[string]partition.Model{}, retired: map[string]bool{},
		copies: map[partition.CopyID][]held{}, open: map[listing]*openListing{}, deletes: map[listing]snapshot.Deletes{},
	}
	var origins []disk.FS
	for _, folder := range folders {
		if export, err := snapshot.OpenExported(folder.String()); err != nil || export != nil {
			if err == nil && f.export != nil {
				err = errors.New("it is a second export: give only the newest")
			}
			if f.export = export; err != nil {
				return nil, errors.Join(fmt.Errorf("%s: %w", folder, err), f.Close())
			}
			continue
		}
		ofOrigin, err := isOrigins(folder)
		if err == nil {
			err = f.admit(folder)
		}
		if ofOrigin {
			origins = append(origins, folder)
		} else if err == nil {
			err = f.add(folder)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", folder, err), f.Close())
		}
	}
	if err := f.addOrigins(origins); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	f.addRecordedTables()
	if f.export != nil {
		err := f.checkExport()
		if err == nil {
			err = f.addExportedTables()
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", f.export, err), f.Close())
		}
	}
	return f, nil
}

// Missing lists the partitions of which no folder has a whole copy. They have only the rows of first loads, if any.
func (f *Folders) Missing() (missing []int) {
	for p := range f.cluster.Partitions {
		isMissing := func(table config.Table) bool {
			return f.covers(table) && f.describePartition(f.modelOf(table).Copy(partition.ID(p))).Frontier() == 0
		}
		if slices.ContainsFunc(f.cluster.Tables, isMissing) {
			missing = append(missing, p)
		}
	}
	return missing
}

// admit locks a folder, and checks its cluster.
func (f *Folders) admit(folder disk.FS) error {
	lock, err := folder.Lock()
	if errors.Is(err, disk.ErrLocked) {
		return errors.New("its node is running: stop it with SIGTERM, which has it save all its rows")
	} else if err != nil {
		return err
	}
	f.locks = append(f.locks, lock)

	id, err := disk.ReadClusterID(folder)
	switch {
	case err != nil:
		return err
	case id == clusterid.None:
		return errors.New("it belongs to no cluster: give the --data folder of a node that has had rows")
	case f.id == clusterid.None || f.id.MayBecome(id):
		f.id = id
	case !f.id.Matches(id):
		return fmt.Errorf("it belongs to %s, and an earlier folder to %s: give one cluster's folders", id.Describe(), f.id.Describe())
	}
	return nil
}

func (f *Folders) add(folder disk.FS) error {
	f.readCatalog(folder)
	copies, err := checkpoint.CopiesIn(folder)
	if err != nil {
		return err
	}
	for _, id := range copies {
		if int(id.Partition) >= f.cluster.Partitions {
			continue // the folder's other files fail their labels
		}
		switch err := f.consider(folder, id); {
		case errors.Is(err, disk.ErrDamaged):
			f.log.Warn("passing over a file that is damaged, or was written under another configuration", "folder", folder, "error", err)
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		}
	}
	return nil
}

func (f *Folders) consider(folder disk.FS, p partition.CopyID) error {
	node, err := f.load(folder, p)
	if err != nil {
		return err
	}
	defer node.Close()
	if err := f.addTablesOf(p.Model, node.Copy(p).Partition.Rows); err != nil {
		return err
	}
	tables, _ := node.TablesHeld()
	for _, table := range tables {
		if !slices.ContainsFunc(f.cluster.Tables, func(listed config.Table) bool { return listed.ID() == table }) {
			return fmt.Errorf("it has rows of table %s, which the configuration does not list in that shape: give the one that the cluster ran with, "+
				"and if the folder has no catalog, --release for each of its releases", table)
		}
	}
	found := describe(folder, node.Copy(p).Partition.Rows)
	if found.from, err = ledger.ReadProvenance(folder); err != nil {
		return err
	}
	if found.from.Guessed() {
		found.frontier = 0 // it has only the rows that one stretch of a log changed
	}
	for _, earlier := range f.copies[p] {
		if !found.comparable(earlier) {
			return fmt.Errorf("its partition %v may have publishes of another history than that of %s, so their versions cannot be compared: "+
				"salvage the two into different folders, and import both", p, earlier.folder)
		}
	}
	f.copies[p] = append(f.copies[p], found)
	return nil
}

// Close unlocks the folders.
func (f *Folders) Close() (err error) {
	for _, merged := range f.loaded {
		merged.close()
	}
	for _, lock := range f.locks {
		err = errors.Join(err, lock.Close())
	}
	return errors.Join(err, os.RemoveAll(f.scratch))
}

// Salvage says where each partition's rows are from.
func (f *Folders) Salvage() *snapshot.Salvage {
	salvage := &snapshot.Salvage{ClusterID: f.id, HasDeletes: true, HasExport: f.export != nil, TakeDeletes: f.takeDeletes}
	for _, model := range f.models() {
		salvaged := snapshot.SalvagedModel{Name: model.String()}
		for _, p := range partition.All(f.cluster.Partitions) {
			salvaged.Partitions = append(salvaged.Partitions, f.describePartition(model.Copy(p)))
		}
		for _, table := range f.cluster.Tables {
			if f.modelOf(table) == model {
				salvaged.Tables = append(salvaged.Tables, table.Name)
			}
		}
		if model == partition.BaseModel {
			salvage.Partitions = salvaged.Partitions
		} else {
			salvage.Models = append(salvage.Models, salvaged)
		}
	}
	return salvage
}

func (f *Folders) describePartition(id partition.CopyID) (salvaged snapshot.SalvagedPartition) {
	for _, c := range f.copies[id] {
		salvaged.Guessed = c.from.Guessed()
		if c.position.Highest > salvaged.Position.Highest {
			salvaged.Position = c.position
		}
		salvaged.Copies = append(salvaged.Copies, snapshot.SalvagedCopy{Folder: c.folder.String(), Frontier: c.frontier})
	}
	if exported, _ := f.exportedPosition(int(id.Partition), salvaged.Position); exported.Highest > salvaged.Position.Highest {
		salvaged.Position = exported
	}
	return salvaged
}

// Partitions is part of snapshot.Source.
func (f *Folders) Partitions() int { return f.cluster.Partitions }

// Fingerprint is part of snapshot.Source.
func (f *Folders) Fingerprint() string { return f.cluster.Fingerprint() }

// ClusterID is part of snapshot.Source.
func (f *Folders) ClusterID() string { return string(f.id) }

// ConfirmedTables is part of snapshot.Source. Open has checked that no folder has rows of any other.
func (f *Folders) ConfirmedTables(context.Context) ([]client.Table, error) { return f.Tables(), nil }

func (f *Folders) covers(table config.Table) bool {
	return slices.Contains(f.chosen, table.Model) || slices.Contains(f.chosen, f.modelOf(table))
}

// Tables returns those of the chosen models.
func (f *Folders) Tables() (tables []client.Table) {
	for _, table := range f.cluster.Tables {
		if !f.covers(table) {
			continue
		}
		described := client.Table{Name: table.Name, Format: client.Format(table.Format), Dimension: table.Dimension}
		if !table.Precision.Exact() {
			described.Precision = client.PrecisionAuto // all that an export asks is whether rows were rounded
		}
		tables = append(tables, described)
	}
	return tables
}

// List is part of snapshot.Source. One table's pages of one partition must be asked for one at a time.
func (f *Folders) List(ctx context.Context, request *freshetv1.ListRequest) (*freshetv1.ListResponse, error) {
	table, err := f.cluster.Table(request.Table)
	err = errors.Join(err, ctx.Err())
	if err != nil {
		return nil, err
	}
	id, at := table.ID(), listing{request.Table, partition.ID(request.Partition), f.modelOf(table)}
	if !f.holds(at.copyID()) {
		empty := &freshetv1.ListResponse{}
		empty.Checksum = new(answer.Sum).OfList(request, empty)
		return empty, nil
	}
	open, err := f.take(at, id)
	if err != nil {
		return nil, err
	}
	node := open.mergedPartition
	node.using.Lock()
	defer node.using.Unlock()
	limit := 1
	if !id.Dense() {
		limit = max(1, pageBytes/id.Width())
	}
	page := &freshetv1.ListResponse{}
	var sum answer.Sum
	next, frontier := node.Copy(at.copyID()).List(id, row.Key(request.From), limit, func(r row.Row) {
		if !r.Deleted() {
			page.Ids, page.Versions = append(page.Ids, id.ID(r.Key)), append(page.Versions, uint64(r.Version))
			page.Values = append(page.Values, r.Value...)
			sum.Add(id, r)
		}
	})
	page.Next, page.AsOf = uint64(next), uint64(frontier)
	page.Checksum = sum.OfList(request, page)
	var deletes snapshot.Deletes
	if next == 0 {
		deletes = deletesOf(node.Copy(at.copyID()).Partition.Rows, id, node.outlived[id])
		deletes.Forgotten, deletes.Exported = max(deletes.Forgotten, f.exportedUpTo(at)), open.exported
	}
	if node.Copy(at.copyID()).Damaged() {
		return nil, errDamaged
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if next == 0 {
		node.listings--
		delete(f.open, at)
		f.deletes[at] = deletes
	}
	return page, nil
}

func (f *Folders) takeDeletes(name string, p int) snapshot.Deletes {
	f.mu.Lock()
	defer f.mu.Unlock()
	table, _ := f.cluster.Table(name) // it has been listed
	at := listing{name, partition.ID(p), f.modelOf(table)}
	defer delete(f.deletes, at)
	return f.deletes[at]
}
