package fitness

import (
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
)

// frontiers looks at the end result, and so finds sicknesses that nothing else measures. For example, if
// connections keep breaking, their bytes go to starting over, and the link looks busy while hosts go stale.
//
// It is slower than the other measures, since a frontier may rightly stand still until its rows are due.
type frontiers struct {
	target, symptomTimeout time.Duration
	// groups are those that the node led when lastMoved was begun.
	groups []int
	// lastMoved is by region.
	lastMoved map[string]movement
	// recoveringUntil is a target after most other groups were last late in a region. After a cut or an
	// overload, frontiers stand still while the backlog is sent, and some nodes finish well before others.
	recoveringUntil map[string]time.Duration
}

// movement says that at some time, the freshest of a node's partitions was found to be up to date as of another.
type movement struct{ at, asOf time.Duration }

// examine returns a finding for each region in which all of this node's partitions are late and
// stand still, while most other groups are on time. One partition alone may be late for its relay or its route.
func (f *frontiers) examine(now time.Duration, own Vitals, peers []*Report) map[string]finding {
	if f.lastMoved == nil || !slices.Equal(f.groups, own.Groups) {
		f.groups, f.lastMoved = own.Groups, map[string]movement{}
	}
	findings := map[string]finding{}
	for region, byGroup := range freshestAges(own, peers) {
		var ownAges, otherAges []time.Duration
		for group, age := range byGroup {
			switch {
			case age < 0, slices.Contains(own.Hindered, group):
			case slices.Contains(own.Groups, group):
				ownAges = append(ownAges, age)
			default:
				otherAges = append(otherAges, age)
			}
		}
		if len(ownAges) == 0 || len(otherAges) == 0 {
			delete(f.lastMoved, region)
			continue
		}
		slices.Sort(otherAges)
		age, usual := slices.Min(ownAges), otherAges[len(otherAges)/2]
		last, known := f.lastMoved[region]
		// It can also move back, as when relays start on old disks.
		if !known || (now-age-last.asOf).Abs() > f.symptomTimeout/2 {
			last = movement{at: now, asOf: now - age}
			f.lastMoved[region] = last
		}
		if usual > f.target+f.symptomTimeout {
			f.recoveringUntil[region] = now + f.target
		}
		if now-last.at > 2*f.symptomTimeout && age > f.target && usual <= f.target && now >= f.recoveringUntil[region] {
			findings[region] = finding{health.Present, fmt.Sprintf("its partitions stood still in %s at %v behind, while other origin nodes' were %v behind",
				region, age.Round(time.Second), usual.Round(time.Second))}
		}
	}
	return findings
}

// freshestAges returns the least age that any node has been told, by region and group, or a negative one if none has.
// This node's own reports may be what is lost.
func freshestAges(own Vitals, peers []*Report) map[string][]time.Duration {
	views := []map[string][]time.Duration{own.Ages}
	for _, peer := range peers {
		views = append(views, peer.Vitals.Ages)
	}
	freshest := map[string][]time.Duration{}
	for _, view := range views {
		for region, ages := range view {
			least := freshest[region]
			for group, age := range ages {
				if group == len(least) {
					least = append(least, age)
				} else if age >= 0 && (least[group] < 0 || age < least[group]) {
					least[group] = age
				}
			}
			freshest[region] = least
		}
	}
	return freshest
}
