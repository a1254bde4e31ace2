package lookup

import (
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// A host answers from a release only while it has all of it. Otherwise it would say "not found"
// of rows that are on their way, or that were dropped, and a ranker would take them for zeros.

// checkArrived returns a gRPC error unless the shard has had all of a table's release. Call it before reading rows.
func (s *Service) checkArrived(held *shardRows, known *catalog.Catalog, table string) error {
	if !known.HasReleases() {
		return nil
	}
	name := catalog.ReleaseOf(table)
	release, _ := known.Release(name)
	if release.State.Ended() {
		return errRetired(name)
	}
	// A copy that loses rows refuses until it has caught up, so what has arrived once need not be looked for again.
	if arrived, found := held.arrived.Load(name); found && arrived.(*catalog.Release).SameCompletion(release) {
		return nil
	}
	if err := known.CheckChosen(held.region, release.Model); err != nil {
		return s.Refuse(err)
	}
	groups := held.Node.Replica.Options().Shape().Groups
	for _, p := range held.holds {
		c, err := held.copyOf(release.Model, p)
		if err != nil {
			return s.Refuse(err)
		}
		c.RLock()
		frontier := c.Partition.Rows.Frontier
		c.RUnlock()
		if !release.HeldAt(p.Group(groups), frontier) {
			return s.Refuse(fmt.Errorf("it does not have all of release %s yet: see `freshet release list`", name))
		}
	}
	held.arrived.Store(name, new(release))
	return nil
}

// checkStillServed returns a gRPC error if a table may have been dropped with its release. Call it after
// reading rows: a node learns of the retirement before it drops any, so rows that pass were read before that.
// Unless the caller means base, it also refuses a name that has no release, once the region has left base.
func (held *shardRows) checkStillServed(meansBase bool, tables ...string) error {
	known := held.Node.Replica.Catalog()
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
		now := clock.Now()
		if asked == replica.UnnamedRelease {
			if live := known.SwitchOf(partition.BaseModel, held.region).Live; live != catalog.BaseRelease {
				return status.Errorf(codes.FailedPrecondition, "table: %q names no release, and %s is live here: "+
					"ask for %[1]s@%[2]s or %[1]s@base, or make a new reader with a current Freshet library", table, live)
			}
			held.Node.Replica.NoteReleaseRead(now, asked)
		}
		held.Node.Replica.NoteReleaseRead(now, name)
		checked = asked
	}
	return nil
}

func errRetired(release string) error {
	return status.Errorf(codes.NotFound, "table: its release, %s, was retired: read the live release", release)
}

// modelsReady returns nil if every model that a table could belong to is within its bound.
func (held *shardRows) modelsReady(now time.Duration, known *catalog.Catalog, table string) error {
	models := known.ModelNames()
	if release, recorded := known.Release(catalog.ReleaseOf(table)); recorded {
		models = []partition.Model{release.Model}
	}
	for _, model := range models {
		if err := held.Node.Replica.ModelReady(now, model); err != nil {
			return err
		}
	}
	return nil
}
