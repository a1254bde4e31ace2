package serving

import (
	"fmt"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// A host answers from a release only while it has all of it. Otherwise it would say "not found"
// of rows that are on their way, or that were dropped, and a ranker would take them for zeros.

// CheckArrived returns an error unless the shard has had all of a table's release. Call it before reading rows.
func (s *Shard) CheckArrived(known *catalog.Catalog, table string) error {
	if !known.HasReleases() {
		return nil
	}
	name := catalog.ReleaseOf(table)
	release, _ := known.Release(name)
	if release.State.Ended() {
		return errRetired(name)
	}
	// A copy that loses rows refuses until it has caught up, so what has arrived once need not be looked for again.
	if arrived, found := s.arrived.Load(name); found && arrived.(*catalog.Release).SameCompletion(release) {
		return nil
	}
	if err := known.CheckChosen(s.region, release.Model); err != nil {
		return err
	}
	groups := s.node.Options().Shape().Groups
	for _, p := range s.holds {
		c, err := s.Copy(release.Model, p)
		if err != nil {
			return err
		}
		c.RLock()
		frontier := c.Partition.Rows.Frontier
		c.RUnlock()
		if !release.HeldAt(p.Group(groups), frontier) {
			return fmt.Errorf("it does not have all of release %s yet: see `freshet release list`", name)
		}
	}
	s.arrived.Store(name, new(release))
	return nil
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
