package snapshot

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// intoRelease returns the tables that an import may write. For an import into a release,
// it also has the tables' short names stand for that release's, in the files and in the flags.
func (m *Import) intoRelease(ctx context.Context) ([]client.Table, error) {
	if m.Release == "" {
		return m.Origin.Tables(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	tables, err := m.Origin.ConfirmedTables(ctx)
	if err != nil {
		return nil, err
	}
	tables = slices.DeleteFunc(tables, func(table client.Table) bool { return table.Release() != m.Release })
	if len(tables) == 0 {
		return nil, fmt.Errorf("--release: the cluster has no release %q: see `freshet release list`, or create it", m.Release)
	}
	for _, table := range tables {
		short, _ := catalog.SplitName(table.Name)
		m.shortNames = append(m.shortNames, short)
	}
	var chosen []string
	for _, name := range m.Tables {
		chosen = append(chosen, catalog.NameIn(m.Release, name))
	}
	layouts := map[string]string{}
	for name, path := range m.Layouts {
		layouts[catalog.NameIn(m.Release, name)] = path
	}
	m.Tables, m.Layouts = chosen, layouts
	return tables, nil
}

// inRelease turns a tensor's name such as items.weight into items@v2.weight. The longest table's name that fits counts.
func (m Import) inRelease(tensor string) string {
	table := ""
	for _, short := range m.shortNames {
		if len(short) > len(table) && strings.HasPrefix(tensor+".", short+".") {
			table = short
		}
	}
	if table == "" {
		return tensor
	}
	return catalog.NameIn(m.Release, table) + tensor[len(table):]
}

// checkReleaseNamed refuses a checkpoint that would go to the base release unasked, when no region serves that any more.
func (m Import) checkReleaseNamed(files *contents) error {
	isBase := func(table client.Table) bool { return table.Release() == catalog.BaseRelease }
	isSnapshot := files.whole || files.salvage != nil
	if m.Release != "" || isSnapshot || !slices.ContainsFunc(files.tables, isBase) {
		return nil
	}
	for _, release := range m.Origin.Releases() {
		if release.Name == catalog.BaseRelease && len(release.LiveIn) == 0 {
			return fmt.Errorf("release %s is live in no region: say which release to import into, with --release", release.Name)
		}
	}
	return nil
}

// checkSnapshotReleases refuses a snapshot that has rows of a release which the cluster lacks, or whose releases --release would mix.
func (m Import) checkSnapshotReleases(manifest *Manifest, cluster []client.Table) error {
	if manifest == nil || len(m.Renames) > 0 || len(m.Ignore) > 0 {
		return nil
	}
	held := slices.DeleteFunc(slices.Clone(manifest.Tables), manifest.listsAsEmpty)
	hasBase := slices.ContainsFunc(held, func(name string) bool { return catalog.ReleaseOf(name) == catalog.BaseRelease })
	for _, name := range held {
		release := catalog.ReleaseOf(name)
		exists := slices.ContainsFunc(cluster, func(table client.Table) bool { return table.Release() == release })
		switch {
		case release == catalog.BaseRelease:
		case release == m.Release && hasBase:
			return fmt.Errorf("--release would mix the snapshot's rows of base with those of %s: leave it out, and choose tables with --table, as in --table %s", release, name)
		case !exists && m.Release == "" && len(m.Tables) == 0:
			return fmt.Errorf("the snapshot has rows of release %s, which the cluster lacks: run `freshet release create %[1]s` with the same tables, or choose others with --table", release)
		}
	}
	return nil
}
