package feed

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// mostRestores covers 4 GB of a group's restored rows. Any before those are sent as ordinary rows by a feed that begins later.
const mostRestores = 4096

// restores lists, in order, the latest versions that came to a copy marked as a rollback's. A feed that begins
// after those rows have arrived finds them by comparing, and must still send them first. The list is not saved.
type restores []row.Version

func (r *restores) add(rows []row.Row) {
	for i := range rows {
		if at, found := slices.BinarySearch(*r, rows[i].Version); !found {
			*r = slices.Insert(*r, at, rows[i].Version)
			*r = (*r)[max(len(*r)-mostRestores, 0):]
		}
	}
}

func (r restores) has(version row.Version) bool {
	_, found := slices.BinarySearch(r, version)
	return found
}
