package lookup

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// A host answers from a release only while it has all of it. Otherwise it would say "not found"
// of rows that are on their way, or that were dropped, and a ranker would take them for zeros.

// arrival names a release. A restored origin may have given its name to another.
type arrival struct {
	name    string
	created uint64
}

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
	if _, arrived := held.arrived.Load(arrival{name, release.Created}); arrived && release.State == catalog.Complete {
		return nil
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
	held.arrived.Store(arrival{name, release.Created}, true)
	return nil
}

// checkNotRetired returns a gRPC error if a table may have been dropped with its release. Call it after
// reading rows: a node learns of the retirement before it drops any, so rows that pass were read before that.
func (held *shardRows) checkNotRetired(tables ...string) error {
	known := held.Node.Replica.Catalog()
	if !known.HasReleases() {
		return nil
	}
	checked := ""
	for _, table := range tables {
		name := catalog.ReleaseOf(table)
		if name == checked {
			continue
		}
		if known.StateOfTable(table).Ended() {
			return errRetired(name)
		}
		held.Node.Replica.NoteReleaseRead(clock.Now(), name)
		checked = name
	}
	return nil
}

func errRetired(release string) error {
	return status.Errorf(codes.NotFound, "table: its release, %s, was retired: read the live release", release)
}
