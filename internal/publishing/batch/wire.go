package batch

import (
	"errors"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/row"
)

// FromRows views a request's rows as a batch of the given table.
func FromRows(table row.Table, rows *freshetv1.Rows) Batch {
	return Batch{Table: table, IDs: rows.Ids, Values: rows.Values, Deletes: rows.Deletes, Importance: rows.Importance, Bulk: rows.Bulk}
}

// ToRows views b as a request's rows, for the table of that name.
func (b Batch) ToRows(table string) *freshetv1.Rows {
	return &freshetv1.Rows{Table: table, Ids: b.IDs, Values: b.Values, Deletes: b.Deletes, Importance: b.Importance, Bulk: b.Bulk}
}

// PlaceVersions copies the versions in a leader's answer to p into those of the whole batch.
func (p Part) PlaceVersions(versions []uint64, answer *freshetv1.PublishToGroupResponse) error {
	isNoWrite := func(position uint32) bool { return uint64(position) >= uint64(len(p.IDs)) }
	if len(answer.Unchanged) != len(answer.UnchangedVersions) || slices.ContainsFunc(answer.Unchanged, isNoWrite) {
		return errors.New("the origin's answer does not fit the rows that were sent")
	}
	for _, place := range p.Rows {
		versions[place] = answer.Version
	}
	for i, position := range answer.Unchanged {
		versions[p.Rows[position]] = answer.UnchangedVersions[i]
	}
	return nil
}
