package status

// A host that has lost its relays serves on until its bound, and nobody hears what it is asked for.
// So until then a release cannot be shown to have no readers. A host that stops cleanly says so first, and does not count.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// rememberUnbounded stands in for the bound where there is none. A host may then serve for ever, but most that are gone have died.
const rememberUnbounded = 24 * time.Hour

// servingHosts has, by name, the plain hosts that were ready when a relay last heard of them, and that may still be.
type servingHosts map[string]servingHost

type servingHost struct {
	// first is the first partition of its shard.
	first partition.ID
	heard time.Duration
}

func (s servingHosts) roster() roster {
	all := roster{}
	for name, host := range s {
		all[name] = host.first
	}
	return all
}

// longestBound is that of any model by which a host may be going.
func (r *Relay) longestBound() time.Duration {
	if r.node.Replica == nil || r.node.Replica.Catalog() == nil {
		return catalog.Forever
	}
	return r.node.Replica.Catalog().AnyBound()
}

// noteServing brings r.mayServe up to date. The caller holds r.mu.
func (r *Relay) noteServing(now, bound time.Duration) {
	for name, m := range r.hosts {
		_, isListed := r.mayServe[name]
		switch {
		case name == r.node.Self.Name || m.namesake:
		case m.report.Refusal != "":
			delete(r.mayServe, name)
		case isListed || len(r.mayServe) < maxKnownHosts: // a full list has many unheard hosts already
			first, _ := m.shard().Span(r.partitions)
			r.mayServe[name] = servingHost{first, m.heard}
		}
	}
	if bound == catalog.Forever {
		bound = rememberUnbounded
	}
	maps.DeleteFunc(r.mayServe, func(_ string, host servingHost) bool { return now-host.heard > bound+staleReport })
}

// countUnheard adds to a census those that have stopped reporting.
func (s servingHosts) countUnheard(now time.Duration, held []uint32, census map[uint32]*report.Census) {
	for _, host := range s {
		first := uint32(host.first)
		if now-host.heard <= staleReport || !slices.Contains(held, first) {
			continue
		}
		if census[first] == nil {
			census[first] = &report.Census{}
		}
		census[first].Unheard++
	}
}

// Unheard names, by region, a node that may be answering lookups of which the origin hears nothing. It leaves out regions that have none.
func (o *Origin) Unheard(ctx context.Context) map[string]string {
	m, all := newMerger(o.options.Config(), o.gather(ctx)), map[string]string{}
	for _, region := range m.cluster.Regions {
		if node := m.unheardIn(region); node != "" {
			all[region.Name] = node
		}
	}
	return all
}

// servingIn counts the hosts of a census that may be serving.
func servingIn(census *report.Census) int { return int(census.GetHeard()) + int(census.GetUnheard()) }

// stoppedIn counts those that are gone, and are known not to be.
func stoppedIn(census *report.Census) int {
	return max(int(census.GetMissed())-int(census.GetUnheard()), 0)
}

func (m *merger) unheardIn(region config.Region) string {
	heard, possible := map[uint32]int{}, map[uint32]int{}
	for _, node := range region.Relays {
		relay := m.relays[node.Name]
		if relay == nil && node.Serves {
			return "relay " + node.Name
		}
		for _, first := range relay.GetPartitions() {
			own, former := relay.Census[first], relay.FormerCensus[first]
			heard[first] = max(heard[first], int(own.GetHeard()))
			stoppedSince := max(stoppedIn(own)-stoppedIn(former), 0)
			possible[first] = max(possible[first], servingIn(own), servingIn(former)-stoppedSince)
		}
	}
	for p := range uint32(m.cluster.Partitions) {
		switch count, isCovered := heard[p]; {
		case !isCovered:
			return fmt.Sprint("every relay of partition ", p)
		case count < possible[p]:
			return fmt.Sprint("a host of partition ", p)
		}
	}
	return ""
}
