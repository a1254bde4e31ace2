package status

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// groupAges is what the relays' reports said at one time; see [Origin.GroupAges].
type groupAges struct {
	at       time.Duration
	byRegion map[string][]time.Duration
}

func newGroupAges(now time.Duration, cluster *config.Config, reports []*report.Relay) *groupAges {
	all := &groupAges{at: now, byRegion: map[string][]time.Duration{}}
	for _, region := range cluster.Regions {
		reported := map[partition.ID][]time.Duration{}
		for _, relay := range relaysAmong(reports, region) {
			counted := map[uint32]bool{}
			for i, id := range relay.Partitions[:min(len(relay.Partitions), len(relay.Ages))] {
				if relay.Ages[i] >= 0 && !counted[id] {
					counted[id] = true
					age := (time.Duration(relay.Ages[i]) + time.Duration(relay.HeardAgo)) * ageUnit
					reported[partition.ID(id)] = append(reported[partition.ID(id)], age)
				}
			}
		}
		byGroup := slices.Repeat([]time.Duration{unknownAge}, cluster.Groups)
		for id, ages := range reported {
			group, age := id.Group(cluster.Groups), slices.Min(ages)
			if len(ages) >= 2 && (byGroup[group] < 0 || age < byGroup[group]) {
				byGroup[group] = age
			}
		}
		all.byRegion[region.Name] = byGroup
	}
	return all
}

// GroupAges returns, by region and for each group, the frontier's age of the group's freshest partition. It is negative
// if that is not known. A partition counts as old only if two relays say so, so no one relay can make a group look old.
func (o *Origin) GroupAges(now time.Duration) map[string][]time.Duration {
	last := o.ages.Load()
	byRegion := map[string][]time.Duration{}
	for region, ages := range last.byRegion {
		for _, age := range ages {
			if age >= 0 {
				age += max(0, now-last.at)
			}
			byRegion[region] = append(byRegion[region], age)
		}
	}
	return byRegion
}
