package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Rows cannot show that an import has ended, so each is recorded before its first row and struck out after its last.
// A release with one on record is neither completed nor promoted.

// maxLoadBytes bounds the names in all records of unfinished imports, since a catalog must fit in a frame.
const maxLoadBytes = 256 << 10

// These loads are no imports. No later one ends them, since it may be of other rows.
const (
	// lostLoad stands for finished imports of which an override may have lost rows.
	lostLoad = "lost in a restore"
	// rollbackLoad begins the name of a rollback that has not ended. Group 0 knows that too, but regions hand back only the catalog.
	rollbackLoad = "rollback in era "
)

// voidLoad marks a release whose completion was taken back. Whoever imports into it again knows that, so any import ends it.
const voidLoad = "taken back in a restore"

// rollbackLoadAt takes a version of group 0. No rollback reaches back past an override, so none makes up for one of an earlier era.
func rollbackLoadAt(version row.Version) string { return fmt.Sprint(rollbackLoad, version.Era()) }

func (r Release) withLoad(load string) Release {
	r.Loads = copyOf(r.Loads)
	r.Loads[load] = []string{}
	return r
}

// BeginRollback keeps a release from being completed or promoted until FinishRollback.
func (e Edit) BeginRollback(name string, version row.Version) {
	if release, err := e.inUse(name); err == nil {
		e.update(name, release.withLoad(rollbackLoadAt(version)))
	}
}

// HasLoadsBeside passes over the record of a running rollback, given its version of group 0, or zero if there is none.
func (r Release) HasLoadsBeside(rollback row.Version) bool {
	return slices.ContainsFunc(r.UnfinishedLoads(), func(load string) bool { return rollback == 0 || load != rollbackLoadAt(rollback) })
}

// UnfinishedLoads names the imports that are running or were interrupted, in order.
func (r Release) UnfinishedLoads() []string { return slices.Sorted(maps.Keys(r.Loads)) }

func (r Release) checkLoaded(name string) error {
	if len(r.Loads) == 0 {
		return nil
	}
	const remedy = ": import all of it again, and then run `freshet release complete %[1]s --force`"
	if slices.ContainsFunc(r.UnfinishedLoads(), func(load string) bool { return strings.HasPrefix(load, rollbackLoad) }) {
		return fmt.Errorf("release %s was being rolled back when the origin was lost"+remedy, name)
	}
	if _, found := r.Loads[lostLoad]; found {
		return fmt.Errorf("release %s may lack rows, since the origin was restored after its import"+remedy, name)
	}
	if _, found := r.Loads[voidLoad]; found && len(r.Loads) == 1 {
		return fmt.Errorf("release %s may lack rows, since the origin was restored after it was filled: import it again, "+
			"or run `freshet release complete %[1]s --force` if it has all of them by now", name)
	}
	return fmt.Errorf("release %s may lack rows, since the import of %q has not finished: wait for it or run it again, "+
		"or run `freshet release complete %[1]s --force` if its rows are not needed", name, r.UnfinishedLoads()[0])
}

// BeginLoad records that an import is about to write some tables, given by their full names.
func (e Edit) BeginLoad(load string, tables []string) error {
	for name, shortNames := range byRelease(tables) {
		release, err := e.inUse(name)
		if err != nil {
			return err
		}
		unfinished := slices.Concat(release.Loads[load], shortNames)
		slices.Sort(unfinished)
		release.Loads = copyOf(release.Loads)
		release.Loads[load] = slices.Compact(unfinished)
		e.update(name, release)
	}
	if e.draft.loadBytes() > maxLoadBytes {
		return fmt.Errorf("the unfinished imports and their tables have over %d bytes of names: finish some, or import fewer tables at a time", maxLoadBytes)
	}
	return nil
}

// FinishLoad records that an import has published all its rows of some tables. Each group's version must have been
// taken since: a release that was complete before is ready for a switch only with these rows too.
func (e Edit) FinishLoad(load string, tables []string, versions []row.Version) {
	for name, shortNames := range byRelease(tables) {
		release := e.draft.Releases[name]
		if release.Loads[load] == nil {
			continue
		}
		release.Loads = copyOf(release.Loads)
		release.Loads[load] = slices.DeleteFunc(slices.Clone(release.Loads[load]), func(table string) bool { return slices.Contains(shortNames, table) })
		if len(release.Loads[load]) == 0 {
			delete(release.Loads, load)
		}
		delete(release.Loads, voidLoad)
		release.Written = versions
		if e.draft.AwaitsSwitch(name) {
			release.Latest = versions
		}
		if release.State == Complete && !e.draft.IsLive(name) {
			release.Filled = versions
		}
		e.update(name, release)
	}
}

// LoadsHoldBack reports whether unfinished loads keep a region from switching to a release.
// A region that has none to serve meanwhile may take one that others are serving.
func (c *Catalog) LoadsHoldBack(name, region string) bool {
	release := c.Releases[name]
	return len(release.Loads) > 0 && (c.SwitchOf(release.Model, region).Live != "" || !c.IsLive(name))
}

// AwaitsSwitch reports whether a release is complete, and some region could still switch to it.
func (c *Catalog) AwaitsSwitch(name string) bool {
	return c.HasReleases() && c.Releases[name].State == Complete && len(c.LiveIn(name)) < len(c.Regions())
}

// FinishRollback is FinishLoad for the rows that a rollback has restored.
func (e Edit) FinishRollback(name string, versions []row.Version) {
	release, err := e.inUse(name)
	if err != nil {
		return // it has been retired meanwhile
	}
	release.Loads = maps.Clone(release.Loads)
	delete(release.Loads, rollbackLoadAt(versions[0]))
	release.Written = versions
	if e.draft.AwaitsSwitch(name) {
		release.Latest = versions
	}
	e.update(name, release)
}

// ForgetLoads takes an operator's word that a release needs no more rows of its unfinished imports.
func (e Edit) ForgetLoads(name string) {
	if release := e.draft.Releases[name]; len(release.Loads) > 0 {
		release.Loads = nil
		e.update(name, release)
	}
}

// byRelease returns the short names of some tables.
func byRelease(tables []string) map[string][]string {
	shortNames := map[string][]string{}
	for _, name := range tables {
		short, release := SplitName(name)
		shortNames[release] = append(shortNames[release], short)
	}
	return shortNames
}

func (c *Catalog) loadBytes() (bytes int) {
	const punctuation = len(`"":[],`)
	for _, release := range c.Releases {
		for load, tables := range release.Loads {
			bytes += len(load) + punctuation
			for _, table := range tables {
				bytes += len(table) + punctuation
			}
		}
	}
	return bytes
}
