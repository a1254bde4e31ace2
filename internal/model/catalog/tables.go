package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/internal/model/row"
)

// maxTablesEver includes those that were forgotten. Every copy keeps each table's drop, and lists them all in a session's first frame.
const maxTablesEver = 40_000

// Collision is the error for two tables that have one identity. That holds only 44 bits of the name's hash.
func Collision(name, other string) error {
	return fmt.Errorf("tables %q and %q would share their rows, since their names have the same hash: rename one", name, other)
}

// CheckUnused returns an error if another table has the identity that a name would get.
func (c *Catalog) CheckUnused(name string, id row.Table) error {
	for other, taken := range c.Tables {
		if taken == id && other != name {
			return Collision(name, other)
		}
	}
	return nil
}

// addTable gives a draft a table that it lacks. To make room it forgets the tables of the oldest retired releases.
func (c *Catalog) addTable(name string, id row.Table) error {
	if err := c.CheckUnused(name, id); err != nil {
		return err
	}
	if len(c.Tables)+c.Forgotten >= maxTablesEver {
		return fmt.Errorf("a cluster can have had at most %d tables, in all its releases: move to a new one with `freshet export`", maxTablesEver)
	}
	if len(c.Tables) >= MaxTables && !c.forgetOldestRetired() {
		return fmt.Errorf("a cluster can have at most %d tables, in all its releases: retire a release", MaxTables)
	}
	c.Tables[name] = id
	return nil
}

// forgetOldestRetired reports false if no retired release has tables left. A first release keeps its own, which the files name.
func (c *Catalog) forgetOldestRetired() bool {
	hasTables := map[string]bool{}
	for name := range c.Tables {
		hasTables[ReleaseOf(name)] = true
	}
	for _, release := range c.ReleaseNames() {
		if c.Releases[release].State == Retired && hasTables[release] && !c.IsFirstRelease(release) {
			c.Forgotten += len(c.TablesOf(release))
			maps.DeleteFunc(c.Tables, func(name string, _ row.Table) bool { return ReleaseOf(name) == release })
			return true
		}
	}
	return false
}

// NamesRelease reports whether a table's name says which release it is of, as "items@base" does and "items" does not.
func NamesRelease(name string) bool { return strings.Contains(name, releaseSeparator) }

// Explicit returns the form of a table's name that says its release, even if that is base.
func Explicit(name string) string {
	table, release := SplitName(name)
	return table + releaseSeparator + release
}

// Recorded returns the form of a table's name that catalogs have. It is the inverse of Explicit.
func Recorded(name string) string { return strings.TrimSuffix(name, releaseSeparator+BaseRelease) }

// Namesakes returns the explicit names of a table in all the releases of its model that have not ended, oldest first.
func (c *Catalog) Namesakes(name string) (names []string) {
	table, own := SplitName(name)
	for _, other := range c.ReleaseNames() {
		_, has := c.Tables[NameIn(other, table)]
		if release := c.Releases[other]; has && !release.State.Ended() && release.Model == c.ModelOfRelease(own) {
			names = append(names, Explicit(NameIn(other, table)))
		}
	}
	return names
}

// CheckUnambiguous refuses an operator's name for a table if it has no release, and could mean another's table than base's.
func (c *Catalog) CheckUnambiguous(name string) error {
	if NamesRelease(name) {
		return nil
	}
	choices := c.Namesakes(name)
	if slices.ContainsFunc(choices, func(choice string) bool { return choice != Explicit(name) }) {
		return fmt.Errorf("%q does not say which release is meant: use %s", name, strings.Join(choices, " or "))
	}
	return nil
}
