package status

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/publishing/pacing"
)

// senderLag is how old a sender's report may be. It is made once in observeEvery, and a relay's may wait as long again to be sent.
const senderLag = 2 * observeEvery

// ForPacing asks the origin nodes what the relays have told them. It returns the regions
// as a model's pacer needs them, whether any region holds rows, and the nodes' spare memory.
func (o *Origin) ForPacing(ctx context.Context, model config.Model) (regions []pacing.Region, hasRows bool, room Room) {
	asked, cluster := clock.Now(), o.options.Config()
	reports := o.gather(ctx)
	regions, _ = pacingRegions(asked, withStalenessOf(model, cluster), reportsOf(model.Name, reports))
	for _, other := range o.options.Catalog().ModelNames() {
		_, otherHasRows := pacingRegions(asked, cluster, reportsOf(other, reports))
		hasRows = hasRows || otherHasRows
	}
	for i := range regions {
		regions[i].BytesPerSecond *= model.Share
	}
	return regions, hasRows, newMerger(cluster, reports).room()
}

func pacingRegions(now time.Duration, cluster *config.Config, reports []*report.ReportResponse) (regions []pacing.Region, hasRows bool) {
	m := newMerger(cluster, reports)
	m.addUnheardSenders()
	for _, region := range cluster.Regions {
		heard, lastHeard := newHoldings(cluster.Partitions), newHoldings(cluster.Partitions)
		hosts, hostsServe, allHeard := newHostCounts(), false, true
		paced := pacing.Region{Name: region.Name, CutOff: true, Unheard: true}
		for _, node := range region.Relays {
			allHeard = allHeard && m.relays[node.Name] != nil
			if relay := m.relays[node.Name]; relay != nil {
				paced.CutOff, paced.Unheard = false, false
				hostsServe = hostsServe || relay.Hosts.GetReady() > 0 && slices.Contains(relay.Served, true) // only Served is by model
				heard.add(relay, relay.HeardAgo)
				addHostCounts(hosts, relay.Hosts)
			} else if relay := m.silent[node.Name]; relay != nil {
				paced.Unheard = false
				lastHeard.add(relay, relay.HeardAgo)
				addHostCounts(hosts, relay.Hosts)
			}
		}
		paced.HostsServe = hostsServe
		hasRows = hasRows || heard.rows() > 0 || lastHeard.rows() > 0

		ageFed, age := pacingAges(heard, lastHeard, cluster.Staleness.Bound)
		in := m.inflowOf(region.Name)
		hasHosts := hosts.Ready+notReady(hosts).Count > 0
		// A relay reports only over its own link to the origin. One that has lost that link serves on if a neighbour feeds it.
		if detour := in.byNeighbours; detour.partitions > 0 && !allHeard && heard.age() == nil {
			hasHosts = hasHosts || paced.Unheard
			in.budget = min(in.budget, detour.budget)
			ageFed, age = max(ageFed, detour.age), max(age, detour.age)
			if in.partitionsFed >= cluster.Partitions {
				age, paced.CutOff = ageFed, false
			}
		}
		bitsPerSecond := max(in.budget, in.used, 1)
		if age < 0 || !hasHosts {
			paced.OutOfService, paced.CompleteAt, paced.BytesPerSecond = true, now, bitsPerSecond/8
			regions = append(regions, paced)
			continue
		}
		if ageFed > trendSpan {
			// Rows have waited for as long as use is measured over. So that is all that gets through, whatever the budget.
			bitsPerSecond = max(in.used, 1)
		}
		paced.CompleteAt, paced.BytesPerSecond = now-age, bitsPerSecond/8
		if served := heard.servedAge(cluster.Staleness.Bound); served >= 0 && age > cluster.Staleness.Bound {
			paced.ServedAt = now - served
		}
		if in.partitionsFed >= cluster.Partitions {
			paced.BacklogBytes, paced.BacklogAt = in.backlogBytes, now-senderLag
		}
		regions = append(regions, paced)
	}
	return regions, hasRows
}

// pacingAges returns the age of a region's stalest partition: among those whose relays report and have room, and among all.
// It leaves out one with no proof of its age, and one that is past the bound because it is cut off or full. Holding
// loads back does nothing for that one, and if it is full, only their deletes can free it. With none left, an age is negative.
func pacingAges(heard, lastHeard holdings, bound time.Duration) (ofFed, ofAll time.Duration) {
	ofFed, ofAll = unknownAge, unknownAge
	for p, h := range heard {
		isFed := h.age != unknownAge && h.hasRoom
		if h.age == unknownAge {
			h = lastHeard[p]
		}
		if age := time.Duration(h.age) * ageUnit; isFed {
			ofFed = max(ofFed, age)
		} else if age <= bound {
			ofAll = max(ofAll, age)
		}
	}
	return ofFed, max(ofAll, ofFed)
}

// inflow sums up the links into a region.
type inflow struct {
	// budget and used are in bits a second. The budget is that of one link only, since a mesh's others help only as far as routes use them.
	budget, used float64
	// backlogBytes covers only the partitions that are being fed.
	backlogBytes  float64
	partitionsFed int
	byNeighbours  neighbourFeeds
}

// neighbourFeeds is what other regions say of their feeds to a region.
type neighbourFeeds struct {
	partitions int
	// age is that of the stalest, and budget that of the narrowest link that carries any.
	age    time.Duration
	budget float64
}

func (n *neighbourFeeds) add(part *report.Link, budget float64) {
	n.partitions += int(part.PartitionsFed)
	n.age = max(n.age, time.Duration(part.SentAge)*ageUnit+senderLag)
	n.budget = min(cmp.Or(n.budget, budget), budget)
}

func (m *merger) inflowOf(region string) (in inflow) {
	var direct, widest float64
	for _, link := range m.cluster.Links {
		if link.To != region {
			continue
		}
		capacity := m.cluster.CapacitiesTo(region)[link.From]
		widest = max(widest, capacity)
		if link.From == m.cluster.Origin.Site {
			direct = capacity
		}
		for _, part := range m.parts(link.From, link.To) {
			in.used += float64(part.UsedBitsPerSecond)
			in.backlogBytes += float64(part.BacklogBytes)
			in.partitionsFed += int(part.PartitionsFed)
			if link.From != m.cluster.Origin.Site && part.PartitionsFed > 0 {
				in.byNeighbours.add(part, capacity)
			}
		}
	}
	in.budget = cmp.Or(direct, widest)
	if egress := float64(m.cluster.Origin.Egress); egress > 0 {
		in.budget = min(in.budget, egress/float64(len(m.cluster.Budgets(m.cluster.Origin.Site)))) // a load goes to all of them
	}
	return in
}

// printLoads writes the loads that are running, and what they cost.
func printLoads(w io.Writer, s *freshetv1.StatusResponse) {
	if len(s.Loads) == 0 {
		return
	}
	printTable(w, "LOAD\tROWS\tPROGRESS\tPACED BY", s.Loads, func(load *freshetv1.LoadStatus) string {
		progress := "-"
		if load.Progress != nil {
			progress = fmt.Sprintf("%.0f%%", 100*load.GetProgress())
		}
		if load.Remaining != nil {
			progress += fmt.Sprintf(", about %s to go", Age(load.Remaining))
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s", load.Name, humanize.Comma(int64(load.Rows)), progress, cmp.Or(load.PacedBy, "-"))
	})
	if s.CutMarginWhileLoading != nil {
		fmt.Fprintf(w, "While a load runs, the margin for a cut link may shrink to %s.\n", Age(s.CutMarginWhileLoading))
	}
	if slices.ContainsFunc(s.Loads, (*freshetv1.LoadStatus).GetFirst) {
		fmt.Fprintln(w, "A load that began in an empty cluster is not paced. Hosts may refuse lookups until it has crossed.")
	}
}

func (m *merger) addLoads() {
	for _, node := range m.cluster.Origin.Nodes {
		m.status.Loads = append(m.status.Loads, m.origins[node.Name].GetLoads()...)
	}
	limits := m.cluster.Staleness
	paced := slices.ContainsFunc(m.status.Loads, func(load *freshetv1.LoadStatus) bool { return !load.First })
	if paced && limits.Bound > 0 {
		m.status.CutMarginWhileLoading = durationpb.New(limits.Bound - pacing.Limit(limits.Target, limits.Bound))
	}
}
