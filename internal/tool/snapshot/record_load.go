package snapshot

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/tool/paths"
)

// recordLoad tells the origin that the import begins, or has finished, so that no release goes live with a part of its rows.
func (m *importer) recordLoad(ctx context.Context, files *contents, finished bool) (err error) {
	// The salvage of a cluster's own rows is proved by `freshet reopen`, and may come while the origin can record nothing.
	loadsNewCluster := files.salvage != nil && m.isForeign(files.salvage) && !m.DryRun && !m.Redelete
	if m.publisher == nil && !loadsNewCluster {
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
	// Other rows may come from the same path, as on another machine. Their end must not strike this import out.
	// Nor must that of another writer, which has not fenced this one.
	var keys uint64
	for _, table := range files.tables {
		for p := range m.ids.partitions {
			keys += m.ids.total(slice{table, p})
		}
	}
	request.Name += fmt.Sprintf(" (ids %08x, writer %s)", keys>>32, m.Name)
	var partial []string
	if finished {
		var served []string
		for _, table := range files.partialTables() {
			if m.needsNoCompletion(files, catalog.ReleaseOf(table)) {
				served = append(served, table)
			} else {
				partial = append(partial, table)
			}
		}
		m.note("these tables were exported during an import, so run that import again if you want the rest of it", served)
		m.note("these tables were exported while their release was loading, so import the rest of it before you complete it", partial)
	}
	rows := files.rowsByTable()
	for _, table := range files.tables {
		if rows[table] == 0 {
			request.WithoutRows = append(request.WithoutRows, table.Name)
		}
		if !table.Retired && !slices.Contains(partial, table.Name) {
			request.Tables = append(request.Tables, table.Name)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return m.Origin.RecordLoad(ctx, request)
}

// needsNoCompletion reports whether a release is the only live one of its model. It is
// served as it is, and no later step would end the record of its import.
// But a new cluster has its first release live by default, though that may have been waiting beside the others in the old one.
func (m *importer) needsNoCompletion(files *contents, name string) bool {
	return !slices.ContainsFunc(m.Origin.Releases(), func(other *freshetv1.Release) bool {
		if other.Name == name {
			return len(other.LiveIn) == 0 || catalog.ReleaseState(other.State) != catalog.Complete
		}
		mayBeLive := len(other.LiveIn) > 0 || files.ofAnotherCluster && !catalog.ReleaseState(other.State).Ended()
		return mayBeLive && m.Origin.ModelOf(other.Name) == m.Origin.ModelOf(name)
	})
}
