package ledger

import (
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/expiry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

// HadRows reports whether a query's tables had any row at its restore point. It stops at the first, so it is slow only if they had few.
// It may miss a row that changes after the query's last version.
func (v View) HadRows(source undo.Source, query undo.Query) (had bool, _ error) {
	const rowsUnderLock = 1024
	for _, table := range query.Tables {
		for cursor, more := (expiry.Cursor{}), true; more && !had; more = cursor != (expiry.Cursor{}) {
			var readable bool
			cursor, readable = v.ScanVersions(table, cursor, rowsUnderLock, func(_ row.Key, version row.Version) { had = had || version < query.Point })
			if !readable {
				return false, group.ErrNotLeader
			}
		}
	}
	for !had && query.After < query.Through {
		page, err := source(query)
		if err == nil {
			err = undo.Decode(page.Runs, func(r undo.Record) { had = had || !r.Deleted() })
		}
		if err != nil {
			return false, err
		}
		query = query.Beyond(page)
	}
	return had, nil
}
