package catalog

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// Asia's change is over before Europe's, and America is new. A relay of either would pass for an old one, and learn Europe's old addresses.
func TestNoRegionSettlesBeforeTheOthersWhileTheCatalogIsRefused(t *testing.T) {
	at := func(address string) placement.List {
		return placement.List{{Name: address, Address: address, Shard: partition.Shard{Count: 1}}}
	}
	file := &Catalog{}
	file.Bound, file.Relays = time.Minute, map[string]placement.List{"america": at("a"), "asia": at("b"), "europe": at("c")}
	for _, refusing := range []bool{false, true} {
		known := &Catalog{}
		known.Bound, known.Relays = time.Minute, map[string]placement.List{"asia": at("old b"), "europe": at("old c")}
		poll := Poll{Nodes: 1, Files: []*Catalog{file}, RefusingNewRelays: refusing, StageLasted: map[string]time.Duration{}}
		poll.Evidence = placement.Evidence{Shape: partition.Shape{Partitions: 1, Groups: 1}, TurnedAway: true}
		expectAfterBoundOf := func(region string, wantSettled bool) {
			t.Helper()
			poll.StageLasted[region] = time.Hour
			for range 6 {
				poll.Evidence.Groups = []placement.Logged{{Revision: known.Revision}}
				known = known.Amend(poll)
			}
			for _, name := range []string{"america", region} {
				if membership, recorded := known.Membership(name); (recorded && membership.Within(file.Relays[name])) != wantSettled {
					t.Errorf("refusing=%t, after the bound of %s: %s has %+v", refusing, region, name, membership)
				}
			}
		}
		expectAfterBoundOf("asia", !refusing)
		expectAfterBoundOf("europe", true)
	}
}
