package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A release is one training run of a model. It has tables of its own, named like "items@v2", so whatever
// tells tables apart tells releases apart too. Each region has one live release of each model, which its rankers should read.
//
//	Loading ──► Complete ──► Retiring ──► Retired
//	   └────────────────────────┘
//
// A state goes back only if a restored origin has lost the release's rows. A name is never used again. journal/releases.md has the reasons.

// BaseRelease is the release of the tables at the top of the configuration. It is Complete from the start.
const BaseRelease = "base"

const releaseSeparator = "@"

// ReleaseState is stored in catalogs, and equals the API's enum of that name.
type ReleaseState uint8

// The states of a release, in order.
const (
	// Loading is a release that is being filled. No host answers from it.
	Loading ReleaseState = iota + 1
	// Complete is one whose rows the origin has. A host answers from it once it has them too.
	Complete
	// Retiring is one whose tables are being dropped. It takes no publishes, and no host answers from it.
	Retiring
	// Retired is one whose rows are gone.
	Retired
)

// Ended reports whether the release's rows are gone, or about to go.
func (s ReleaseState) Ended() bool { return s >= Retiring }

// Release is what is recorded of one.
type Release struct {
	State ReleaseState
	// Model never changes.
	Model partition.Model `json:",omitzero"`
	// Created is the revision that first had it.
	Created uint64 `json:",omitzero"`
	// Share is the most of a link that loading it may take, or zero for all that can be spared.
	Share float64 `json:",omitzero"`
	// Versions has, while it is Complete, each group's version at the time when it became so.
	Versions []row.Version `json:",omitempty"`
	// Written has the same for the last time that it was completed, or that a load of it ended. A switch waits for those rows too.
	Written []row.Version `json:",omitempty"`
	// Changed is the revision at which it was last completed, or a load of it began or ended. What a node said of the release before it knew that one is void.
	Changed uint64 `json:",omitzero"`
}

// HeldAt reports whether a copy of some group's rows has all of the release, going by its frontier.
func (r Release) HeldAt(group int, frontier row.Version) bool {
	return r.State == Complete && (group >= len(r.Versions) || frontier >= r.Versions[group])
}

// SameCompletion reports whether two records claim the same rows. A restored origin may have filled a release anew, or given its name to another.
func (r Release) SameCompletion(other Release) bool {
	return r.State == other.State && r.Created == other.Created && slices.Equal(r.Versions, other.Versions)
}

// Later returns each group's version when the release last got rows that a switch waits for.
// It is nil if the release has got none since it became complete.
func (r Release) Later() []row.Version {
	later := highest(r.Versions, r.Written)
	if slices.Equal(later, r.Versions) {
		return nil
	}
	return later
}

// ReadyAt is HeldAt for a switch, which also waits for the rows that later completions cover.
func (r Release) ReadyAt(group int, frontier row.Version) bool {
	return r.HeldAt(group, frontier) && (group >= len(r.Written) || frontier >= r.Written[group])
}

// SplitName takes a table's full name apart.
func SplitName(name string) (table, release string) {
	table, release, found := strings.Cut(name, releaseSeparator)
	if !found {
		release = BaseRelease
	}
	return table, release
}

// ReleaseOf returns the release in a table's full name.
func ReleaseOf(name string) string {
	_, release := SplitName(name)
	return release
}

// NameIn returns the full name of a table in a release. A name that has a release keeps it, and "items@base" is "items".
func NameIn(release, name string) string {
	switch {
	case strings.Contains(name, releaseSeparator):
		return strings.TrimSuffix(name, releaseSeparator+BaseRelease)
	case release == BaseRelease:
		return name
	}
	return name + releaseSeparator + release
}

// HasReleases reports whether a release was ever created.
func (c *Catalog) HasReleases() bool { return c != nil && len(c.Releases) > 0 }

// Release returns what is recorded under a name.
func (c *Catalog) Release(name string) (release Release, recorded bool) {
	if !c.HasReleases() && name == BaseRelease {
		return Release{State: Complete}, true
	}
	if c != nil {
		release, recorded = c.Releases[name]
	}
	return release, recorded
}

// StateOfTable returns the state of the release that a table belongs to, or zero.
func (c *Catalog) StateOfTable(name string) ReleaseState {
	release, _ := c.Release(ReleaseOf(name))
	return release.State
}

// ReleaseNames lists the releases, oldest first. It is empty until one is created.
func (c *Catalog) ReleaseNames() []string {
	if !c.HasReleases() {
		return nil
	}
	return slices.SortedFunc(maps.Keys(c.Releases), func(a, b string) int {
		return cmp.Or(cmp.Compare(c.Releases[a].Created, c.Releases[b].Created), cmp.Compare(a, b))
	})
}

// TablesOf returns a release's tables, by their short names.
func (c *Catalog) TablesOf(release string) map[string]row.Table {
	tables := map[string]row.Table{}
	for name, id := range c.Tables {
		if short, of := SplitName(name); of == release {
			tables[short] = id
		}
	}
	return tables
}

// Regions lists the regions in alphabetical order.
func (c *Catalog) Regions() []string { return slices.Sorted(maps.Keys(c.Relays)) }

// switchKey is where Switches has a model's switch in a region: "europe" for the base model, or "europe@ads".
func switchKey(model partition.Model, region string) string { return NameIn(model.String(), region) }

// switchesOf returns a model's recorded switches, in the order of their regions.
func (c *Catalog) switchesOf(model partition.Model) (switches []Switch) {
	for _, key := range slices.Sorted(maps.Keys(c.Switches)) {
		if ReleaseOf(key) == model.String() {
			switches = append(switches, c.Switches[key])
		}
	}
	return switches
}

// SwitchOf says which of a model's releases a region serves. Until a release is created, that is the first.
func (c *Catalog) SwitchOf(model partition.Model, region string) Switch {
	if recorded, found := c.Switches[switchKey(model, region)]; found {
		return recorded
	}
	if others := c.switchesOf(model); len(others) > 0 {
		if c.Relays[region] == nil {
			return agreed(slices.DeleteFunc(others, func(other Switch) bool { return other.Live == "" }))
		}
		// Earlier versions of Freshet stored no switch for a new region, and had it serve this.
		return Switch{Live: others[0].Live}
	}
	return Switch{Live: model.String()}
}

// IsLive reports whether some region serves a release.
func (c *Catalog) IsLive(release string) bool {
	firstRelease := c.ModelOfRelease(release).String()
	everSwitched := false
	for key, recorded := range c.Switches {
		if recorded.Live == release {
			return true
		}
		everSwitched = everSwitched || ReleaseOf(key) == firstRelease
	}
	return !everSwitched && release == firstRelease
}

// LiveIn lists the regions that serve a release.
func (c *Catalog) LiveIn(release string) []string {
	model := c.ModelOfRelease(release)
	return slices.DeleteFunc(c.Regions(), func(region string) bool { return c.SwitchOf(model, region).Live != release })
}
