package serving

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A host answers from a release only while it has all of it. Otherwise it would say "not found"
// of rows that are on their way, or that were dropped, and a ranker would take them for zeros.

// arrival is what a shard has had of a release. A copy that loses rows refuses until it
// has caught up, so what has arrived once need not be looked for again.
type arrival struct {
	release catalog.Release
	// reached has, for each group, a version that all the shard's frontiers have passed.
	reached []row.Version
	// liveBy, if set, is a catalog in which the release is live here. While the node has that one, no call needs a further check.
	liveBy *catalog.Catalog
}

// covers reports whether the shard has had a release's completion, and all rows up to some versions.
func (a *arrival) covers(release catalog.Release, versions []row.Version) bool {
	if a == nil || !a.release.SameCompletion(release) {
		return false
	}
	for group, version := range versions {
		if group < len(a.reached) && a.reached[group] < version {
			return false
		}
	}
	return true
}

// CheckArrived returns an error unless the shard has had all of a table's release, and of its first load. Call it before reading rows.
// What "all" means depends on whether the node may have missed a switch; see catalog.Catalog.DemandOn.
func (s *Shard) CheckArrived(now func() time.Duration, known *catalog.Catalog, table string, callersRevision uint64) error {
	if err := s.checkRelease(now, known, table, callersRevision); err != nil {
		return err
	}
	return s.checkFirstLoad(known, table)
}

func (s *Shard) checkRelease(now func() time.Duration, known *catalog.Catalog, table string, callersRevision uint64) error {
	if !known.HasReleases() {
		return nil
	}
	name := catalog.ReleaseOf(table)
	stored, _ := s.arrived.Load(name)
	last, _ := stored.(*arrival)
	if last != nil && last.liveBy == known {
		return nil
	}
	release, _ := known.Release(name)
	if release.State.Ended() {
		return errRetired(name)
	}
	demand := known.DemandOn(s.region, name, callersRevision)
	if demand.RecentWord {
		if !s.node.HasRecentWord(now()) {
			return fmt.Errorf("it has not heard from the origin for %v, so it cannot tell whether it has all of release %s, which is not live as far as it knows: "+
				"ask another host, or use a Reader, which sends its releases_revision", catalog.RecentWord, name)
		}
		if newer := s.Catalog(); newer != known { // the word may have come with it
			return s.CheckArrived(now, newer, table, callersRevision)
		}
	}
	if !last.covers(release, demand.Versions) {
		found, err := s.observeArrival(known, name)
		if err != nil {
			return err
		}
		if !found.covers(release, demand.Versions) {
			return errNotArrived(name)
		}
		last = found
		s.arrived.Store(name, last)
	}
	if known.SwitchOf(release.Model, s.region).Live == name {
		s.arrived.Store(name, &arrival{release: release, reached: last.reached, liveBy: known})
	}
	return nil
}

// observeArrival reads the shard's frontiers. It fails unless they have passed the release's completion.
func (s *Shard) observeArrival(known *catalog.Catalog, name string) (*arrival, error) {
	release, _ := known.Release(name)
	if err := known.CheckChosen(s.region, release.Model); err != nil {
		return nil, err
	}
	groups := s.node.Options().Shape().Groups
	found := &arrival{release: release, reached: slices.Repeat([]row.Version{math.MaxUint64}, groups)}
	for _, p := range s.holds {
		c, err := s.Copy(release.Model, p)
		if err != nil {
			return nil, err
		}
		c.RLock()
		frontier := c.Partition.Rows.Frontier
		c.RUnlock()
		if !release.HeldAt(p.Group(groups), frontier) {
			return nil, errNotArrived(name)
		}
		found.reached[p.Group(groups)] = min(found.reached[p.Group(groups)], frontier)
	}
	return found, nil
}

func errNotArrived(release string) error {
	return fmt.Errorf("it does not have all of release %s yet: see `freshet release list`", release)
}

// HasRecentWord reports whether the node has a mark that the origin made within catalog.RecentWord.
// The catalog travels ahead of the marks, so one that is read afterwards is as recent.
func (n *Node) HasRecentWord(now time.Duration) bool {
	for c := range n.Node.Copies {
		c.RLock()
		heard := !c.Closed() && len(c.Partition.Timeline.After(now-catalog.RecentWord)) > 0
		c.RUnlock()
		if heard {
			return true
		}
	}
	return false
}

// CheckStillServed returns an error if a table may have been dropped with its release. Call it after
// reading rows: a node learns of the retirement before it drops any, so rows that pass were read before that.
// Unless the caller means base, it also refuses a name that has no release, once the region has left base.
func (s *Shard) CheckStillServed(now time.Duration, meansBase bool, tables ...string) error {
	known := s.node.Catalog()
	if !known.HasReleases() {
		return nil
	}
	checked := ""
	for i, table := range tables {
		name := catalog.ReleaseOf(table)
		asked := name
		if !meansBase && !catalog.NamesRelease(table) {
			asked = replica.UnnamedRelease
		}
		if i > 0 && asked == checked {
			continue
		}
		if known.StateOfTable(table).Ended() {
			return errRetired(name)
		}
		if asked == replica.UnnamedRelease {
			if live := known.SwitchOf(partition.BaseModel, s.region).Live; live != catalog.BaseRelease {
				return &NoReleaseNamed{Table: table, Live: live}
			}
			s.node.NoteReleaseRead(now, asked)
		}
		s.node.NoteReleaseRead(now, name)
		checked = asked
	}
	return nil
}

// Retired is the error for a table whose release has ended.
type Retired struct{ Release string }

func (e *Retired) Error() string {
	return fmt.Sprintf("table: its release, %s, was retired: read the live release", e.Release)
}

func errRetired(release string) error { return &Retired{Release: release} }

// NoReleaseNamed is the error for a table's plain name, in a region that has left base.
type NoReleaseNamed struct{ Table, Live string }

func (e *NoReleaseNamed) Error() string {
	return fmt.Sprintf("table: %q names no release, and %s is live here: "+
		"ask for %[1]s@%[2]s or %[1]s@base, or make a new reader with a current Freshet library", e.Table, e.Live)
}

// ModelsReady returns nil if every model that a table could belong to is within its bound.
func (s *Shard) ModelsReady(now time.Duration, known *catalog.Catalog, table string) error {
	models := known.ModelNames()
	if release, recorded := known.Release(catalog.ReleaseOf(table)); recorded {
		models = []partition.Model{release.Model}
	}
	for _, model := range models {
		if err := s.node.ModelReady(now, model); err != nil {
			return err
		}
	}
	return nil
}
