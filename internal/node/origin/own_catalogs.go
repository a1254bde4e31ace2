package origin

import (
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// ownCatalogs is what a node knows to be recorded, and what its file would have recorded. Both seldom change,
// are asked about many times a second, and may have 10,000 tables. So they are hashed and compared only once.
type ownCatalogs struct {
	config         *config.Config
	recorded, file hashedCatalog
	// disagreement is from [config.Config.Disagreement].
	disagreement error
}

type hashedCatalog struct {
	catalog *catalog.Catalog
	hash    uint64
}

func hashCatalog(c *catalog.Catalog) hashedCatalog {
	return hashedCatalog{c, xxh3.Hash(c.Encode())}
}

func (o *origin) ownCatalogs() *ownCatalogs {
	cluster, recorded := o.watcher.Current(), o.replica.Catalog()
	own := o.catalogs.Load()
	if own != nil && own.config == cluster && own.recorded.catalog == recorded {
		return own
	}
	own = &ownCatalogs{cluster, hashCatalog(recorded), hashCatalog(cluster.Catalog()), cluster.Disagreement(recorded)}
	o.catalogs.Store(own)
	return own
}

func (own *ownCatalogs) request() *report.CatalogRequest {
	return &report.CatalogRequest{RecordedHash: own.recorded.hash, FileHash: own.file.hash}
}

// describe puts into a response those of the two that its caller does not have.
func (own *ownCatalogs) describe(request *report.CatalogRequest, response *report.CatalogResponse) {
	response.SameRecorded = request.RecordedHash == own.recorded.hash
	if !response.SameRecorded {
		response.Recorded = own.recorded.catalog.Encode()
	}
	response.SameFile = request.FileHash == own.file.hash
	if !response.SameFile {
		response.File = own.file.catalog.Encode()
	}
}

// read returns the catalogs of the node that has answered own.request().
func (own *ownCatalogs) read(answer *report.CatalogResponse) (recorded, file *catalog.Catalog, err error) {
	recorded, recordedErr := catalog.Decode(answer.Recorded)
	if answer.SameRecorded {
		recorded = own.recorded.catalog
	}
	file, fileErr := catalog.Decode(answer.File)
	if answer.SameFile {
		file = own.file.catalog
	}
	return recorded, file, errors.Join(recordedErr, fileErr)
}
