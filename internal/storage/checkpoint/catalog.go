package checkpoint

import "github.com/larkfeed/freshet/internal/model/clusterid"

// CatalogFile is where a relay or host keeps the origin's catalog.
const CatalogFile = "catalog"

// CatalogLabel names the cluster, so that another's file is not read.
func CatalogLabel(fingerprint string, id clusterid.ID) string {
	return fingerprint + ", " + id.Describe()
}
