package snapshot

import (
	"context"
	"fmt"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
)

// checkOptions refuses an export whose embeddings were trained with other options than the tables that it would fill.
func (m Import) checkOptions(ctx context.Context, files *contents) error {
	exported := files.exportedDetails()
	var names []string
	for _, table := range files.tables {
		if len(exported[table].GetOptions()) > 0 && !table.Retired {
			names = append(names, table.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	receipts, err := m.Origin.Receipts(ctx, time.Time{}, names...)
	if err != nil {
		return err
	}
	for _, table := range files.tables {
		if option := catalog.OtherScoring(receipts[table.Name].GetOptions(), exported[table].GetOptions()); option != "" {
			return fmt.Errorf("the export's rows for table %s were trained with %s, so running rankers would score them wrongly: "+
				"import it into a new release", table.Name, option)
		}
	}
	return nil
}
