package batch

import (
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
