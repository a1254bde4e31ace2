package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
)

// origin is one line of catalogs. A copy of it is a backup.
type origin struct {
	*Catalog
	bound     time.Duration
	dimension int
	relays    []string
	// up names the relays that report, and have the latest catalog. wall is the wall clock.
	up   []string
	wall uint64
}

func newOrigin() origin {
	o := origin{bound: time.Minute, relays: []string{"a", "b"}, up: []string{"a", "b", "c", "d", "e", "f"}}
	o.settle()
	return o
}

func (o *origin) poll() Poll {
	proposed := file(o.dimension, o.bound)
	proposed.Relays = map[string]placement.List{}
	for _, name := range o.relays {
		proposed.Relays["east"] = append(proposed.Relays["east"], placement.Relay{Name: name, Shard: partition.Shard{Count: 1}})
	}
	poll := Poll{Nodes: 1, Files: []*Catalog{proposed}, LeastRevision: o.wall}
	if o.Catalog != nil {
		poll.Evidence = placement.Evidence{
			Shape:  partition.Shape{Partitions: 1, Groups: 1},
			Groups: []placement.Logged{{Revision: o.Revision}}, Reports: map[string]placement.Report{},
		}
		for _, name := range o.up {
			poll.Evidence.Reports[name] = placement.Report{Revision: o.Revision, Ready: []partition.ID{0}, Current: true, Steady: true}
		}
	}
	return poll
}

func (o *origin) settle() {
	for range 10 {
		o.Catalog = o.Amend(o.poll())
	}
}

func (o *origin) find(mayReshape bool, lost ...*Catalog) {
	poll := o.poll()
	poll.Lost, poll.MayReshape = lost, mayReshape
	o.Catalog = o.Amend(poll)
}

func (o *origin) expectRelays(t *testing.T, stage placement.Stage, names ...string) {
	t.Helper()
	if got, _ := o.Membership("east"); got.Stage != stage || !slices.Equal(got.Relays.Names(), names) {
		t.Errorf("the relays are %+v, want %v at stage %d", got, names, stage)
	}
}

func TestNeitherOfTwoForksReplacesTheOther(t *testing.T) {
	lost := newOrigin()
	restored := lost
	lost.bound, restored.bound = 0, time.Hour
	lost.settle()
	restored.settle()
	if lost.Revision != restored.Revision || !lost.Forks(restored.Catalog) || lost.Merge(restored.Catalog) != lost.Catalog {
		t.Fatalf("%+v and %+v are not told apart", lost.Catalog, restored.Catalog)
	}
	restored.find(false, lost.Catalog)
	if merged := lost.Merge(restored.Catalog); merged.Bound != time.Hour || merged.AnyBound() != Forever {
		t.Errorf("a region would go by %+v", merged)
	}
}

func TestARestoredOriginKeepsTheRelaysThatTheRegionHas(t *testing.T) {
	for name, wall := range map[string]uint64{"its clock is ahead": 1000, "its clock is behind": 0} {
		t.Run(name, func(t *testing.T) {
			lost := newOrigin()
			restored := lost
			lost.relays = []string{"c", "d"}
			lost.Catalog = lost.Amend(lost.poll())
			announced := lost.Catalog
			lost.settle()

			restored.relays, restored.up, restored.wall = lost.relays, lost.relays, wall
			restored.settle()
			restored.expectRelays(t, placement.Joining, "a", "b")
			restored.find(false, announced, lost.Catalog, lost.Catalog) // from several nodes
			restored.expectRelays(t, placement.Settled, "c", "d")
			if !restored.IsRemoved("east", "a") || restored.IsRemoved("east", "c") {
				t.Errorf("the removed relays are %v", restored.Removed)
			}
			if !restored.Includes(lost.Catalog) || restored.Changes["east"].TookOver != lost.Changes["east"].TookOver {
				t.Errorf("the origin has %+v, and the region %+v", restored.Catalog, lost.Catalog)
			}
		})
	}
}

func TestALostCatalogThatTurnsUpLateBringsBackNoRelay(t *testing.T) {
	for name, lostRelays := range map[string][]string{"it had the first relays": {"a", "b"}, "it had others": {"c", "d"}} {
		t.Run(name, func(t *testing.T) {
			lost := newOrigin()
			restored := lost
			lost.bound, lost.relays = time.Hour, lostRelays
			lost.settle()
			restored.relays = []string{"e", "f"}
			restored.settle()
			tookOver := restored.Changes["east"].TookOver

			restored.up = restored.relays
			restored.find(false, lost.Catalog)
			restored.settle()
			restored.expectRelays(t, placement.Settled, "e", "f")
			if again := restored.Changes["east"].TookOver > tookOver; again != (lostRelays[0] == "c") {
				t.Errorf("the relays took over at revision %d, and then at %d", tookOver, restored.Changes["east"].TookOver)
			}
		})
	}
}

func TestALostShapeIsReplacedOnlyOnceItsRowsMayGo(t *testing.T) {
	lost := newOrigin()
	restored := lost
	lost.dimension, restored.dimension = 8, 4
	lost.settle()
	for _, mayReshape := range []bool{false, true} {
		restored.find(mayReshape, lost.Catalog)
		want := map[bool]row.Table{false: items(8), true: items(4)}[mayReshape]
		if got, _ := lost.Merge(restored.Catalog).Table("items"); got != want {
			t.Errorf("may reshape %t: a region would go by %v, want %v", mayReshape, got, want)
		}
	}
}

func TestACatalogThatIsOlderThanALineageIsTakenForItsAncestor(t *testing.T) {
	o := newOrigin()
	first := o.Catalog
	for range maxLineage {
		o.bound += time.Second
		o.settle()
	}
	if len(o.Lineage) != maxLineage || first.Merge(o.Catalog) != o.Catalog || o.Merge(first) != o.Catalog {
		t.Errorf("the first catalog is not replaced by one with %d stamps", len(o.Lineage))
	}
}

func TestNewRelaysDoNotWaitForGoodBecauseTheBoundWasOnceOff(t *testing.T) {
	for name, up := range map[string][]string{"every relay heard of the bound": {"a", "b"}, "one was cut off": {"a"}} {
		t.Run(name, func(t *testing.T) {
			o := newOrigin()
			o.bound = 0
			o.settle()
			o.bound, o.up = time.Minute, up
			o.settle()

			o.relays, o.up = []string{"c", "d"}, []string{"c", "d"}
			o.settle()
			poll := o.poll()
			poll.StageLasted = map[string]time.Duration{"east": 2 * time.Minute}
			o.Catalog = o.Amend(poll)
			if len(up) == 2 {
				o.expectRelays(t, placement.Leaving, "c", "d")
			} else {
				o.expectRelays(t, placement.Joining, "a", "b") // b may still tell a host that there is no bound
			}
		})
	}
}
