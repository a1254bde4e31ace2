package config

import (
	"fmt"
	"maps"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// withReleases resolves a file against the catalog, which may be nil. It is the one place where a table of any release,
// a model's first included, gets its settings. The result has the tables of later releases too, which no file names.
func (c *Config) withReleases(recorded *catalog.Catalog) *Config {
	resolved := *c
	resolved.Tables = nil
	for _, table := range c.Tables {
		if !table.isShadowed(recorded) {
			resolved.Tables = append(resolved.Tables, table.in(table.Model.String()))
		}
	}
	for _, name := range recorded.Names() {
		if !recorded.IsFirstRelease(catalog.ReleaseOf(name)) && !recorded.StateOfTable(name).Ended() {
			resolved.Tables = append(resolved.Tables, c.ReleaseTable(recorded.ModelOfTable(name), name, recorded.Tables[name]))
		}
	}
	return &resolved
}

// isShadowed reports whether a file's table is of a model that cannot be recorded, because another model's release has its name.
// The table's full name may then be that of the release's table, on which it must have no effect.
func (t Table) isShadowed(recorded *catalog.Catalog) bool {
	release, taken := recorded.Release(t.Model.String())
	return taken && release.Model != t.Model
}

// in returns a file's table with the settings that it gives its namesake in a release.
func (t Table) in(release string) Table {
	if own, differs := t.Releases[release]; differs {
		t.Limits, t.Retired = own.Limits, own.Retired
	}
	return t
}

// ReleaseTable returns the settings of a release's table. It has the weight, the limits and `retired` of the
// file's table of the same model and short name, and that table's precision too if they have one format.
func (c *Config) ReleaseTable(model partition.Model, name string, id row.Table) Table {
	table := Table{Name: name, Model: model, Format: id.Format(), Dimension: id.Dimension(), Weight: 1}
	short, _ := catalog.SplitName(name)
	like, err := c.Table(catalog.NameIn(model.String(), short))
	if err != nil {
		return table
	}
	like = like.in(catalog.ReleaseOf(name))
	table.Weight, table.Limits, table.Retired = like.Weight, like.Limits, like.Retired
	if like.Format == table.Format && like.ID().Dense() == id.Dense() {
		table.Precision, table.MaxStep = like.Precision, like.MaxStep
	}
	return table
}

// disagreementOnReleases is part of Disagreement.
func (c *Config) disagreementOnReleases(recorded *catalog.Catalog) (found []error) {
	for _, region := range c.RegionNames() {
		if err := recorded.CheckChosen(region, recorded.ModelNames()...); err != nil {
			found = append(found, err)
		}
	}
	for _, table := range c.Tables {
		for _, name := range slices.Sorted(maps.Keys(table.Releases)) {
			if release, exists := recorded.Release(name); exists && release.Model != table.Model {
				found = append(found, fmt.Errorf("its file has settings for release %s under table %q, where they have no effect: move them to a table of model %s", name, table.Name, release.Model))
			}
		}
	}
	return found
}

// overlayReleases adds the releases to a description that has the recorded tables.
func overlayReleases(description *freshetv1.DescribeResponse, recorded *catalog.Catalog) {
	description.Releases, description.ReleasesRevision = nil, 0
	if !recorded.HasReleases() {
		return
	}
	description.ReleasesRevision = recorded.Revision
	if description.Role != freshetv1.Role_ROLE_ORIGIN && recorded.CheckChosen(description.Site, recorded.ModelNames()...) != nil {
		description.ReleasesUnconfirmed = true // or a new reader would take a first release for the live one
	}
	for _, name := range recorded.ReleaseNames() {
		release := recorded.Releases[name]
		described := &freshetv1.Release{
			Name: name, Model: string(release.Model), State: freshetv1.ReleaseState(release.State),
			LiveIn: recorded.LiveIn(name),
		}
		for _, load := range recorded.UnfinishedLoads(name) {
			described.UnfinishedLoads = append(described.UnfinishedLoads, load.Reason(name))
		}
		for _, version := range release.Versions {
			described.Versions = append(described.Versions, uint64(version))
		}
		description.Releases = append(description.Releases, described)
	}
	for _, table := range description.Tables {
		table.Retired = table.Retired || recorded.StateOfTable(table.Name).Ended()
	}
}
