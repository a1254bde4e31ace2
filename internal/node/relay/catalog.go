package relay

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	catalogFile = "catalog"
	// saveCatalogEvery is how often a relay looks for a change to save.
	saveCatalogEvery = 250 * time.Millisecond
)

var errNoCatalog = errors.New("this relay has not heard of the cluster's tables yet: check its link to the origin")

// catalogCache keeps the catalog on disk, so that a relay that restarts while it is cut off
// from the origin can still describe the cluster to readers. No promise rests on it: whatever
// proves a relay fresh comes from the origin, along with the catalog as it then is.
type catalogCache struct {
	node   *replica.Node
	folder disk.FS
	// label names the cluster, so that another's file is not read.
	label func() string
	log   *slog.Logger
}

func (c catalogCache) load() {
	var encoded []byte
	err := checkpoint.Read(c.folder, catalogFile, c.label(), func(r io.Reader) (err error) {
		encoded, err = io.ReadAll(r)
		return err
	})
	var saved *catalog.Catalog
	if err == nil {
		saved, err = catalog.Decode(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.log.Warn("cannot read the saved catalog; waiting for the origin's", "error", err)
	}
	c.node.Learn(saved)
}

// keepSaved saves each change until ctx ends. It keeps trying on a full disk, which the checkpoints report.
func (c catalogCache) keepSaved(ctx context.Context) {
	var saved *catalog.Catalog
	var savedLabel string
	for running := true; running; {
		running = clock.Sleep(ctx, saveCatalogEvery)
		known, label := c.node.Catalog(), c.label()
		if known == nil || known == saved && label == savedLabel {
			continue
		}
		err := checkpoint.Write(c.folder, catalogFile, label, func(w io.Writer) error {
			_, err := w.Write(known.Encode())
			return err
		})
		if err == nil {
			saved, savedLabel = known, label
		}
	}
}
