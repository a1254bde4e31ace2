// Package salvage reads a model out of the data folders of relays and hosts, for when
// the origin's data is gone and they hold the last copies. It changes nothing in them.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// pageBytes is about the size of a page of a listing.
const pageBytes = 1 << 20

// Folders lists the rows in some stopped nodes' folders, as an origin would
// list its own. It is a snapshot.Source, and is safe for concurrent use.
type Folders struct {
	cluster *config.Config
	id      clusterid.ID
	log     *slog.Logger
	locks   []io.Closer
	// best has, for each partition, the copy with the highest frontier.
	best []Choice

	mu sync.Mutex
	// open holds a partition in memory while one of its tables is being listed.
	open map[listing]*exporter.Node
}

// Choice is the copy from which a partition is taken.
type Choice struct {
	// Folder is nil if there is none.
	Folder disk.FS
	// Frontier is a version up to which the copy has every change. It may have later ones too.
	Frontier row.Version
}

type listing struct {
	table     string
	partition partition.ID
}

// Open locks the folders, and reads them through to choose a copy of each partition.
// It fails unless they are of one cluster.
func Open(cluster *config.Config, folders []disk.FS, log *slog.Logger) (*Folders, error) {
	f := &Folders{cluster: cluster, log: log, best: make([]Choice, cluster.Partitions), open: map[listing]*exporter.Node{}}
	for _, folder := range folders {
		if err := f.add(folder); err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", folder, err), f.Close())
		}
	}
	return f, nil
}

// Missing lists the partitions of which no folder has a whole copy. They are listed as empty.
func (f *Folders) Missing() (missing []int) {
	for p, choice := range f.best {
		if choice.Folder == nil {
			missing = append(missing, p)
		}
	}
	return missing
}

func (f *Folders) add(folder disk.FS) error {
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
		return errors.New("it belongs to no cluster: give the --data folder of a relay or host")
	case f.id == clusterid.None || f.id.MayBecome(id):
		f.id = id
	case !f.id.Matches(id):
		return fmt.Errorf("it belongs to %s, and an earlier folder to %s: give one cluster's folders", id.Describe(), f.id.Describe())
	}
	for _, p := range partition.All(f.cluster.Partitions) {
		switch err := f.consider(folder, p); {
		case errors.Is(err, disk.ErrDamaged):
			f.log.Warn("passing over a file that is damaged, or was written under another configuration", "folder", folder, "error", err)
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		}
	}
	return nil
}

func (f *Folders) consider(folder disk.FS, p partition.ID) error {
	node, err := f.load(folder, p)
	if err != nil {
		return err
	}
	defer node.Close()
	held, _ := node.TablesHeld()
	for _, table := range held {
		if !slices.ContainsFunc(f.cluster.Tables, func(listed config.Table) bool { return listed.ID() == table }) {
			return fmt.Errorf("it has rows of table %s, which the configuration does not list in that shape: give the one that the cluster ran with", table)
		}
	}
	// A copy without a frontier was still on its first load, and would pass for a model with rows missing.
	if frontier := node.Status(0).Copies[0].Frontier; frontier > f.best[p].Frontier {
		f.best[p] = Choice{Folder: folder, Frontier: frontier}
	}
	return nil
}

// load returns a node that holds one partition. The caller closes it.
func (f *Folders) load(folder disk.FS, p partition.ID) (*exporter.Node, error) {
	owner := disk.Identity{Cluster: f.cluster.Cluster, Partitions: f.cluster.Partitions, Groups: f.cluster.Groups}
	node := exporter.New(exporter.Options{Options: replica.Options{Self: replica.Identity{Role: replica.Origin}, Partitions: f.cluster.Partitions, Target: time.Minute}})
	held := node.Hold(0, p)
	if err := checkpoint.ReadPartition(folder, owner, f.id, p, func(r io.Reader) error { return held.Load(0, r) }); err != nil {
		node.Close()
		return nil, err
	}
	// A relay that was killed has its latest rows in its log. If a part of that is bad, what came before is still good.
	if err := checkpoint.ReplayPartition(folder, p, held.Replay); err != nil {
		f.log.Warn("passing over the rest of a log", "folder", folder, "error", err)
	}
	return node, nil
}

// Close unlocks the folders.
func (f *Folders) Close() (err error) {
	for _, node := range f.open {
		node.Close()
	}
	for _, lock := range f.locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}

// Choices returns where each partition is taken from.
func (f *Folders) Choices() []Choice { return f.best }

// Partitions is part of snapshot.Source.
func (f *Folders) Partitions() int { return f.cluster.Partitions }

// Fingerprint is part of snapshot.Source.
func (f *Folders) Fingerprint() string { return f.cluster.Fingerprint() }

// ClusterID is part of snapshot.Source.
func (f *Folders) ClusterID() string { return string(f.id) }

// Tables is part of snapshot.Source.
func (f *Folders) Tables() (tables []client.Table) {
	for _, table := range f.cluster.Tables {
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
	id, at := table.ID(), listing{request.Table, partition.ID(request.Partition)}
	if f.best[at.partition].Folder == nil {
		return &freshetv1.ListResponse{}, nil
	}
	node, err := f.take(at)
	if err != nil {
		return nil, err
	}
	limit := 1
	if !id.Dense() {
		limit = max(1, pageBytes/id.Width())
	}
	page := &freshetv1.ListResponse{}
	next, frontier := node.Copy(at.partition).List(id, row.Key(request.From), limit, func(r row.Row) {
		if !r.Deleted() {
			page.Ids, page.Versions = append(page.Ids, id.ID(r.Key)), append(page.Versions, uint64(r.Version))
			page.Values = append(page.Values, r.Value...)
		}
	})
	page.Next, page.AsOf = uint64(next), uint64(frontier)
	if next == 0 {
		node.Close()
		return page, nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.open[at] = node
	return page, nil
}

// take returns the partition as the listing's last page left it, or else loads it.
func (f *Folders) take(at listing) (*exporter.Node, error) {
	f.mu.Lock()
	node := f.open[at]
	delete(f.open, at)
	f.mu.Unlock()
	if node != nil {
		return node, nil
	}
	return f.load(f.best[at.partition].Folder, at.partition)
}
