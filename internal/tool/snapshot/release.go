package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// intoRelease returns the tables that an import may write. For an import into a release,
// it also has the tables' short names stand for that release's, in the files and in the flags.
func (m *Import) intoRelease(ctx context.Context) ([]client.Table, error) {
	m.endedReleases = endedReleases(m.Origin)
	m.useFullNames(cmp.Or(m.Release, catalog.BaseRelease))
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
	return tables, nil
}

// useFullNames gives the tables in the flags the names that the cluster has for them.
func (m *Import) useFullNames(release string) {
	var chosen []string
	for _, name := range m.Tables {
		chosen = append(chosen, catalog.NameIn(release, name))
	}
	layouts := map[string]string{}
	for name, path := range m.Layouts {
		layouts[catalog.NameIn(release, name)] = path
	}
	m.Tables, m.Layouts = chosen, layouts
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

// matchReleases decides which of a snapshot's tables stand for those of --release, and refuses one that has rows of a release which the cluster lacks.
//
// A snapshot's "items" is the base release's table. It stands for another release's only if the snapshot has nothing else that could be meant.
func (m *Import) matchReleases(manifest *Manifest, cluster []client.Table) error {
	if manifest == nil {
		return nil
	}
	of := func(release string) func(string) bool {
		return func(name string) bool { return catalog.ReleaseOf(name) == release }
	}
	held := slices.DeleteFunc(slices.Clone(manifest.Tables), manifest.listsAsEmpty)
	others := slices.DeleteFunc(slices.Clone(held), of(catalog.BaseRelease))
	hasBase := len(others) < len(held)
	if m.Release != "" && m.Release != catalog.BaseRelease {
		onlyBase := hasBase && len(others) == 0 && !slices.ContainsFunc(manifest.Tables, of(m.Release))
		m.keepsFullNames = !onlyBase || manifest.Salvage != nil || m.Origin.ModelOf(m.Release) != partition.BaseModel.String()
	}
	if len(m.Renames) > 0 {
		return nil
	}
	var lacked, commands []string
	for _, name := range others {
		release := catalog.ReleaseOf(name)
		exists := slices.ContainsFunc(cluster, func(table client.Table) bool { return table.Release() == release })
		switch {
		case release == m.Release && hasBase:
			return fmt.Errorf("--release would mix the snapshot's rows of base with those of %s: leave it out, and choose tables with --table, as in --table %s", release, name)
		case exists, m.Release != "", len(m.Tables) > 0:
		case slices.Contains(m.endedReleases, release):
			return m.errRetired(client.Table{Name: name})
		case !slices.Contains(lacked, release):
			lacked, commands = append(lacked, release), append(commands, "`"+m.createCommand(manifest, name, cluster)+"`")
		}
	}
	if len(lacked) > 0 {
		return fmt.Errorf("the snapshot has rows of release %s, which the cluster lacks: run %s, or choose others with --table",
			strings.Join(lacked, " and release "), strings.Join(commands, " and "))
	}
	if m.keepsFullNames && !slices.ContainsFunc(held, of(m.Release)) {
		return fmt.Errorf("--release: the snapshot has no rows of release %s, but only of %q. To take one of those for a table of that release, "+
			"add --table TABLE --rename FROM.weight=TABLE.weight --rename FROM.ids=TABLE.ids, or for a module --rename FROM.0=TABLE.0", m.Release, held)
	}
	return nil
}

// createCommand returns the command that creates a table's release again, with its model and its tables' shapes.
func (m Import) createCommand(manifest *Manifest, table string, cluster []client.Table) string {
	e, release := &Exported{m.Paths[0], manifest}, catalog.ReleaseOf(table)
	command := "freshet release create " + release
	model, known := e.ModelOf(table)
	if !known {
		model = partition.BaseModel
	} else if model != partition.BaseModel {
		command += " --model " + model.String()
	}
	live := model.String() // a new release begins with the tables of the newest live one
	for _, other := range m.Origin.Releases() {
		if len(other.LiveIn) > 0 && m.Origin.ModelOf(other.Name) == model.String() {
			live = other.Name
		}
	}
	for _, given := range cluster {
		if short, of := catalog.SplitName(given.Name); of == live && !given.Retired && manifest.showsAbsent(catalog.NameIn(release, short), model) {
			command += " --without " + short
		}
	}
	for _, name := range manifest.Tables {
		if short, of := catalog.SplitName(name); of == release {
			id, err := e.TableID(name)
			switch {
			case err != nil: // an empty dense table has no shape, and the import will name a file that is damaged
			case id.Dense():
				command += fmt.Sprintf(" --table %s=%s:dense", short, id.Format())
			default:
				command += fmt.Sprintf(" --table %s=%s:%d", short, id.Format(), id.Dimension())
			}
		}
	}
	return command
}

// checkSameTables refuses a snapshot's table that has the same name in the cluster, but another model or format. A release that
// is created again takes both from defaults. In a table that the configuration names, another format is a choice, unless --exact is given.
func (m Import) checkSameTables(manifest *Manifest, blocks []*block) error {
	checked := map[client.Table]bool{}
	for _, b := range blocks {
		if manifest == nil || checked[b.table] || b.rows == 0 || b.source.listed.Table != b.table.Name || m.Renames[b.weights.Name] != "" {
			continue
		}
		checked[b.table] = true
		release, model := b.table.Release(), catalog.BaseRelease
		if release != catalog.BaseRelease {
			model = m.Origin.ModelOf(release)
		}
		if saved, known := (&Exported{manifest: manifest}).ModelOf(b.table.Name); known && saved.String() != model {
			return fmt.Errorf("the snapshot's release %s is of model %s, and the cluster's of model %s: choose other tables with --table, "+
				"or give its tensors other names with --rename", release, saved, model)
		}
		if b.format != b.table.Format && (m.Exact || release != model) {
			return b.errorf("is %s, and the cluster's table %s, so its rows would not come back as they were: "+
				"import it into a table of its own format, or add --rename %[3]s=%[3]s to convert it", b.format, b.table.Format, b.weights.Name)
		}
	}
	return nil
}

// isSpare reports whether a snapshot's file is of an empty table that the import has no table for, or of one that was retired and still is.
func (m Import) isSpare(manifest *Manifest, cluster []client.Table) func(*source) bool {
	spare := map[string]bool{}
	var retired []string
	for _, name := range manifest.Tables {
		into := name
		if !m.keepsFullNames {
			into = m.inRelease(name)
		}
		spare[name] = manifest.listsAsEmpty(name) && !slices.ContainsFunc(cluster, func(table client.Table) bool { return table.Name == into })
		isInUse := func(table client.Table) bool { return table.Name == into && !table.Retired }
		if len(m.Tables) == 0 && slices.Contains(manifest.Retired, name) && !manifest.listsAsEmpty(name) && !slices.ContainsFunc(cluster, isInUse) {
			spare[name], retired = true, append(retired, name)
		}
	}
	m.note("left out, since they were retired before the export and still are", retired)
	return func(s *source) bool { return spare[s.listed.Table] }
}

// errRetired refuses rows for a table that is retired, by itself or with its release.
func (m Import) errRetired(table client.Table) error {
	if slices.Contains(m.endedReleases, table.Release()) {
		return fmt.Errorf("table %s is of release %s, which is retired for good: choose other tables with --table, or name another --release", table.Name, table.Release())
	}
	return fmt.Errorf("table %s is retired: choose other tables with --table, or remove `retired` from the configuration", table.Name)
}
