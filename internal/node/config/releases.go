package config

import (
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// withReleases returns the configuration with the tables of the recorded releases, which no file names.
func (c *Config) withReleases(recorded *catalog.Catalog) *Config {
	if !recorded.HasReleases() {
		return c
	}
	extended := *c
	extended.Tables = slices.Clone(c.Tables)
	for _, name := range recorded.Names() {
		if !recorded.IsFirstRelease(catalog.ReleaseOf(name)) && !recorded.StateOfTable(name).Ended() {
			extended.Tables = append(extended.Tables, c.ReleaseTable(recorded.ModelOfTable(name), name, recorded.Tables[name]))
		}
	}
	return &extended
}

// ReleaseTable returns the settings of a release's table. It has the weight of the
// file's table of the same model and short name, and that table's precision too if they have one format.
func (c *Config) ReleaseTable(model partition.Model, name string, id row.Table) Table {
	table := Table{Name: name, Model: model, Format: id.Format(), Dimension: id.Dimension(), Weight: 1}
	short, _ := catalog.SplitName(name)
	like, err := c.Table(catalog.NameIn(model.String(), short))
	if err != nil {
		return table
	}
	table.Weight = like.Weight
	table.Limits = like.limitsIn(catalog.ReleaseOf(name))
	if like.Format == table.Format && like.ID().Dense() == id.Dense() {
		table.Precision, table.MaxStep = like.Precision, like.MaxStep
	}
	return table
}

// overlayReleases adds the releases to a description that has the recorded tables.
func overlayReleases(description *freshetv1.DescribeResponse, recorded *catalog.Catalog) {
	description.Releases, description.ReleasesRevision = nil, 0
	if !recorded.HasReleases() {
		return
	}
	description.ReleasesRevision = recorded.Revision
	for _, name := range recorded.ReleaseNames() {
		release := recorded.Releases[name]
		described := &freshetv1.Release{
			Name: name, Model: string(release.Model), State: freshetv1.ReleaseState(release.State),
			LiveIn: recorded.LiveIn(name), UnfinishedLoads: release.UnfinishedLoads(),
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
