package regional

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	// saveCatalogEvery is how often a node looks for a change to save.
	saveCatalogEvery = 250 * time.Millisecond
	// checkSignatureEvery is how often it looks whether the authority behind the catalog's signature has been retired.
	checkSignatureEvery = time.Second
)

// CatalogConfirmed reports whether the node knows all that the origin had recorded when the node started, whatever disk it started on.
// One copy that has caught up since proves that, for the catalog travels ahead of the rows. Call it before reading the catalog.
func (n *Node) CatalogConfirmed() bool {
	if n.catalogConfirmed.Load() {
		return true
	}
	if !n.loaded.Load() {
		return false // a copy that is being loaded holds its lock for long
	}
	for c := range n.Replica.Node.Copies {
		c.RLock()
		caughtUp := !c.Closed() && c.AsOf() >= n.started
		c.RUnlock()
		if caughtUp {
			n.catalogConfirmed.Store(true)
			return true
		}
	}
	return false
}

// CatalogIsRecent reports whether the node has had word of the origin lately, and so would know of a switch. Call it before reading the catalog.
func (n *Node) CatalogIsRecent() bool {
	return n.CatalogConfirmed() && n.Replica.HasRecentWord(clock.Now())
}

// catalogCache keeps the signed catalog on disk. A relay that restarts while it is cut off from the origin can then
// still describe the cluster, and a host that restarts does not believe a relay whose removal it had heard of.
//
// The catalog gets to the disk ahead of the rows, as it does to a peer. Otherwise a relay could restart with rows
// that are newer than its catalog, and feed them to a relay that is leaving, without the news. That one
// would go on importing; see rule 1 in model/placement/change.go.
type catalogCache struct {
	node   *replica.Node
	folder disk.FS
	// label names the cluster, so that another's file is not read.
	label func() string
	log   *slog.Logger

	mu         sync.Mutex
	saved      *wire.SignedCatalog
	savedLabel string
}

func (c *catalogCache) load() {
	err := checkpoint.Read(c.folder, checkpoint.CatalogFile, c.label(), c.node.LoadCatalog)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.log.Warn("cannot read the saved catalog; waiting for the origin's", "error", err)
	}
	c.saved, c.savedLabel = c.node.SignedCatalog(), c.label()
}

// forget removes the saved catalog unread, so that no later start finds it either.
func (c *catalogCache) forget() {
	if err := c.folder.Remove(checkpoint.CatalogFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.log.Warn("cannot remove the saved catalog", "error", err)
	}
	_ = c.folder.SyncFolder() // the checkpoints report a disk that fails
}

// keepSaved saves each change until ctx ends. It keeps trying on a full disk, which the checkpoints report.
func (c *catalogCache) keepSaved(ctx context.Context) {
	for running := true; running; {
		running = clock.Sleep(ctx, clock.UntilTick(saveCatalogEvery))
		_ = c.save()
	}
}

func (c *catalogCache) keepSigned(ctx context.Context) {
	for range clock.Ticks(ctx, checkSignatureEvery) {
		c.node.ReplaceVoidSignature()
	}
}

// awaitDamage returns an error, which stops the node, once its catalog is no longer the one that it learned.
// The file is sound all the same, since it has the origin's own bytes.
func (c *catalogCache) awaitDamage(ctx context.Context) error {
	for range clock.Ticks(ctx, catalog.CheckEvery) {
		if c.node.CatalogDamaged() {
			return catalog.ErrDamaged
		}
	}
	return nil
}

// save returns once the disk has a catalog that is as new as the node's was at the call.
func (c *catalogCache) save() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	known := c.node.SignedCatalog()
	if known == nil {
		return nil
	}
	label := c.label()
	if known == c.saved && label == c.savedLabel {
		return nil
	}
	err := checkpoint.Write(c.folder, checkpoint.CatalogFile, label, func(w io.Writer) error {
		encoded, err := proto.Marshal(known)
		if err == nil {
			_, err = w.Write(encoded)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("saving the catalog: %w", err)
	}
	c.saved, c.savedLabel = known, label
	return nil
}

// catalogFirst is a folder to which nothing is written before the catalog has been saved.
type catalogFirst struct {
	disk.FS
	catalog *catalogCache
}

func (f catalogFirst) Create(name string) (disk.File, error) { return f.guard(f.FS.Create(name)) }
func (f catalogFirst) Open(name string) (disk.File, error)   { return f.guard(f.FS.Open(name)) }

func (f catalogFirst) guard(file disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return catalogFirstFile{File: file, catalog: f.catalog}, nil
}

type catalogFirstFile struct {
	disk.File
	catalog *catalogCache
}

func (f catalogFirstFile) Write(data []byte) (int, error) {
	if err := f.catalog.save(); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f catalogFirstFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.catalog.save(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}
