package snapshot

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/tool/paths"
)

// recordLoad tells the origin that the import begins, or has finished, so that no release goes live with a part of its rows.
func (m *importer) recordLoad(ctx context.Context, files *contents, finished bool) (err error) {
	if m.publisher == nil {
		return nil
	}
	request := &freshetv1.RecordLoadRequest{Name: strings.TrimRight(slices.Min(m.Paths), "/"), Finished: finished}
	if !paths.InBucket(request.Name) {
		if request.Name, err = filepath.Abs(request.Name); err != nil {
			return err
		}
	}
	if others := len(m.Paths) - 1; others > 0 {
		request.Name += fmt.Sprintf(" and %d more", others)
	}
	for _, table := range files.tables {
		request.Tables = append(request.Tables, table.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return m.Origin.RecordLoad(ctx, request)
}
