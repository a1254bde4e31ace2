package origin

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

// ownCatalogs is what a node knows to be recorded, and what its file would have recorded. Both seldom change,
// are asked about many times a second, and may have 10,000 tables. So they are hashed and compared only once.
type ownCatalogs struct {
	config         *config.Config
	recorded, file *catalog.Summed
	// disagreement is from [config.Config.Disagreement].
	disagreement error
}

func (o *origin) ownCatalogs() *ownCatalogs {
	cluster, recorded := o.watcher.Current(), o.replica.SummedCatalog()
	own := o.catalogs.Load()
	if own != nil && own.config == cluster && own.recorded.Catalog == recorded.Catalog {
		return own
	}
	own = &ownCatalogs{cluster, recorded, cluster.Catalog().Summed(), cluster.Disagreement(recorded.Catalog)}
	o.catalogs.Store(own)
	return own
}

func (own *ownCatalogs) request() *report.CatalogRequest {
	return &report.CatalogRequest{RecordedHash: own.recorded.Sum, FileHash: own.file.Sum}
}

// describe puts into a response those of the two that its caller does not have.
func (own *ownCatalogs) describe(request *report.CatalogRequest, response *report.CatalogResponse) error {
	var recordedErr, fileErr error
	response.SameRecorded = request.RecordedHash == own.recorded.Sum
	if !response.SameRecorded {
		response.Recorded, recordedErr = own.recorded.Encode()
	}
	response.SameFile = request.FileHash == own.file.Sum
	if !response.SameFile {
		response.File, fileErr = own.file.Encode()
	}
	return errors.Join(recordedErr, fileErr)
}

// read returns the catalogs of the node that has answered own.request().
func (own *ownCatalogs) read(answer *report.CatalogResponse) (recorded, file *catalog.Catalog, err error) {
	recorded, recordedErr := catalog.Decode(answer.Recorded)
	if answer.SameRecorded {
		recorded = own.recorded.Catalog
	}
	file, fileErr := catalog.Decode(answer.File)
	if answer.SameFile {
		file = own.file.Catalog
	}
	return recorded, file, errors.Join(recordedErr, fileErr)
}

// catalogEntry returns the entry that proposes a catalog, unless a bit has flipped in one from which that may have been made.
// The flip would get a good checksum in every log. The check comes last, since a catalog shares memory with its parent.
func (o *origin) catalogEntry(proposed *catalog.Catalog) ([]byte, error) {
	entry := ledger.CatalogEntry(proposed)
	if o.isCatalogDamaged(0) {
		return nil, status.Error(codes.Unavailable, catalog.ErrDamaged.Error())
	}
	return entry, nil
}

// isCatalogDamaged looks at the node's catalog and at a group's, which is usually the same.
func (o *origin) isCatalogDamaged(group int) bool {
	l := o.ledgers[group]
	return o.replica.CatalogDamaged() || l.Catalog() != o.replica.Catalog() && l.CatalogDamaged()
}

// awaitCatalogDamage returns an error, which stops the node, once a bit has flipped in its catalog or in a group's.
// The groups take turns, since each may have 10,000 tables.
func (o *origin) awaitCatalogDamage(ctx context.Context) error {
	turn := 0
	for range clock.Ticks(ctx, catalog.CheckEvery) {
		if o.isCatalogDamaged(turn) {
			return catalog.ErrDamaged
		}
		turn = (turn + 1) % len(o.ledgers)
	}
	return nil
}
