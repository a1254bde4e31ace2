// Package status turns what each node knows into what an operator sees.
//
// Reports travel up the feeds, once a second: hosts to their relays, and relays
// to the origin nodes. A relay sums up its hosts, so what crosses a budgeted
// link does not grow with their number. The origin node that is asked for the
// status gathers its siblings' reports and merges them all.
//
// No promise rests on anything here, apart from the revision of the catalog that a relay reports.
package status

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// ageUnit is the unit of ages in a relay's report, and unknownAge the age without a proof.
const (
	ageUnit    = 100 * time.Millisecond
	unknownAge = -1
)

// merger builds a cluster's status from the reports of the nodes that are up.
type merger struct {
	cluster *config.Config
	origins map[string]*report.ReportResponse // by name
	relays  map[string]*report.Relay          // by name
	silent  map[string]*report.Relay          // the last report of each, by name
	senders map[string][]*report.Sender       // by site
	status  *freshetv1.StatusResponse
}

func newMerger(cluster *config.Config, reports []*report.ReportResponse) *merger {
	id, reports := withoutForeign(reports)
	m := &merger{
		cluster: cluster,
		origins: map[string]*report.ReportResponse{},
		relays:  newestRelays(reports),
		silent:  newestOf(reports, (*report.ReportResponse).GetSilentRelays),
		senders: map[string][]*report.Sender{},
		status: &freshetv1.StatusResponse{
			Cluster:   cluster.Cluster,
			ClusterId: string(id),
			Target:    durationpb.New(cluster.Staleness.Target),
			Bound:     durationpb.New(cluster.Staleness.Bound),
		},
	}
	for _, origin := range reports {
		m.origins[origin.Sender.GetName()] = origin
		m.addSender(cluster.Origin.Site, origin.Sender)
	}
	for _, region := range cluster.Regions {
		for _, node := range region.Relays {
			m.addSender(region.Name, m.relays[node.Name].GetSender())
		}
	}
	return m
}

func merge(cluster *config.Config, reports []*report.ReportResponse) *freshetv1.StatusResponse {
	m := newMerger(cluster, reports)
	id := clusterid.ID(m.status.ClusterId)
	m.warnOfOriginIDs(id)
	m.warnOfRefusedRelays(id)
	m.warnOfRelaysAhead()
	m.warnOfClosedGroups()
	m.warnOfUncheckedGroups()
	m.warnOfSickNodes()
	m.addOrigins()
	for group := range cluster.Groups {
		m.addGroup(uint32(group))
	}
	m.warnOfEmptyOrigins()
	m.warnOfProtocols()
	m.addVersions()
	m.addTables()
	m.addLoads()
	m.addWriters()
	m.warnOfSilentMirrors()
	for _, link := range cluster.Links {
		m.addLink(link)
	}
	m.addEgress()
	for _, region := range cluster.Regions {
		m.addRegion(region)
		for _, node := range region.Relays {
			m.warnOfUnfinishedOverride(m.relays[node.Name])
		}
	}
	sortWarnings(m.status.Warnings)
	return m.status
}

func (m *merger) addSender(site string, sender *report.Sender) {
	m.senders[site] = append(m.senders[site], sender)
	if trouble := sender.GetTrouble(); trouble != "" {
		m.warn(nodeTrouble, sender.Name, "%s", trouble)
	}
}

func (m *merger) addOrigins() {
	for _, node := range m.cluster.Origin.Nodes {
		up := m.origins[node.Name] != nil
		cut := m.cutOffFrom(m.origins[node.Name])
		m.status.Origins = append(m.status.Origins, &freshetv1.OriginStatus{Name: node.Name, Address: node.Address, Up: up, CutOffFrom: cut})
		if len(cut) > 0 {
			m.warn(originCutOff, node.Name, "hears no relay of %s, though other origin nodes do: check its network, and that relays can reach %s",
				strings.Join(cut, ", "), node.Address)
		}
		if !up {
			m.warn(originDown, node.Name, "does not answer at %s: start it or check its network, for its groups cannot lose another member. If it has been replaced, remove it from origin.nodes", node.Address)
		}
	}
}

func (m *merger) addGroup(number uint32) {
	group := &freshetv1.GroupStatus{Group: number}
	var members []*report.Group
	var waiting, behind []string
	var unreached string // a leader that has not reported, but that a member follows
	for _, node := range m.cluster.Origin.Nodes {
		for _, member := range m.origins[node.Name].GetGroups() {
			if member.Group != number {
				continue
			}
			group.Version = max(group.Version, member.Version)
			m.warnOfDivergence(node.Name, member)
			if member.Seatless {
				continue
			}
			members = append(members, member)
			if member.Leading {
				group.Leader, behind = node.Name, member.Behind
			}
			if m.origins[member.Follows] == nil {
				unreached = cmp.Or(unreached, member.Follows)
			}
			if member.Waiting != "" {
				waiting = append(waiting, node.Name+": "+member.Waiting)
			} else {
				group.Members = append(group.Members, node.Name)
			}
		}
	}
	group.Leader = cmp.Or(group.Leader, unreached)
	m.status.Groups = append(m.status.Groups, group)
	m.warnOfGroup(group, waiting, behind)
	m.warnOfPublishes(group, members)
}

// parts returns what each sender of a site says of its link to another.
func (m *merger) parts(from, to string) (parts []*report.Link) {
	for _, sender := range m.senders[from] {
		for _, part := range sender.GetLinks() {
			if part.To == to {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

func (m *merger) addRegion(configured config.Region) {
	region := &freshetv1.RegionStatus{Name: configured.Name, Relays: uint32(len(configured.Relays))}
	held := newHoldings(m.cluster.Partitions)
	hosts := newHostCounts()
	var silent []string
	for _, node := range configured.Relays {
		relay := m.relays[node.Name]
		if relay == nil {
			silent = append(silent, node.Name)
			continue
		}
		region.RelaysUp++
		addHostCounts(hosts, relay.Hosts)
		addUnready(region, relay.Hosts)
		held.add(relay, 0)
	}
	if missed := m.missedHosts(configured); missed.Count > hosts.Lost.Count {
		missed.Count -= hosts.Lost.Count
		addTrouble(hosts.Lost, missed)
		addUnready(region, &report.HostCounts{Lost: missed})
	}
	region.HostsReady, region.Hosts = hosts.Ready, hosts.Ready+notReady(hosts).Count+hosts.Lost.Count
	region.FrontierAge, region.Rows = held.ageAtHosts(), held.rows()
	if region.RelaysUp == 0 {
		region.Silence = m.silence(configured)
	}
	unfed := m.addBacklog(region)
	m.status.Regions = append(m.status.Regions, region)

	m.warnOfRefusedPeers(configured.Relays)
	m.warnOfRelays(region, silent)
	if region.RelaysUp > 0 {
		m.warnOfAge(region, held.age().AsDuration(), unfed)
		m.warnOfBacklog(region)
		unheard := m.unheard(configured, held)
		m.warnOfUnheard(region, unheard)
		m.warnOfHosts(region, held.unserved()-unheard, hosts)
	}
}

// addUnready adds one relay's hosts to a region's, keeping the causes in order.
func addUnready(region *freshetv1.RegionStatus, hosts *report.HostCounts) {
	add := func(cause freshetv1.UnreadyCause, some *report.Trouble) {
		i, found := slices.BinarySearchFunc(region.Unready, cause, func(u *freshetv1.UnreadyHosts, c freshetv1.UnreadyCause) int { return cmp.Compare(u.Cause, c) })
		if !found {
			region.Unready = slices.Insert(region.Unready, i, &freshetv1.UnreadyHosts{Cause: cause})
		}
		region.Unready[i].Count += some.Count
		region.Unready[i].Examples = append(region.Unready[i].Examples, some.Example)
	}
	if hosts.GetLost().GetCount() > 0 {
		add(freshetv1.UnreadyCause_UNREADY_CAUSE_GONE, hosts.Lost)
	}
	for _, some := range hosts.GetNotReady() {
		add(some.Cause, some)
	}
}

// addBacklog returns for how many partitions no sender knows what the region lacks.
// While there are any, an estimate would leave their rows out.
func (m *merger) addBacklog(region *freshetv1.RegionStatus) (unfed int) {
	var inbound []*report.Link
	for _, link := range m.cluster.Links {
		if link.To == region.Name {
			inbound = append(inbound, m.parts(link.From, link.To)...)
		}
	}
	unfed = m.cluster.Partitions
	for _, part := range inbound {
		unfed -= min(unfed, int(part.PartitionsFed))
		region.BacklogRows += part.BacklogRows
		if region.RelaysUp == 0 {
			region.BacklogRows += part.IdleBacklogRows
		}
	}
	if unfed == 0 && (region.FrontierAge == nil || region.FrontierAge.AsDuration() > m.cluster.Staleness.Target) {
		region.CatchUp = catchUp(inbound)
	}
	return unfed
}

// catchUp returns how far the senders to a region are with its overdue rows,
// or nil if there are none. They work side by side, so the slowest decides.
func catchUp(senders []*report.Link) *freshetv1.CatchUp {
	var overdue, peak, seconds float64
	for _, sender := range senders {
		overdue += float64(sender.OverdueRows)
		peak += float64(max(sender.OverduePeak, sender.OverdueRows))
		if gain := float64(sender.GainRowsPerSecond); gain > 0 {
			seconds = max(seconds, float64(sender.OverdueRows)/gain)
		} else if sender.OverdueRows > 0 {
			seconds = math.Inf(1)
		}
	}
	if overdue == 0 {
		return nil
	}
	catchUp := &freshetv1.CatchUp{Progress: 1 - overdue/peak}
	const hopeless = 30 * 24 * time.Hour
	if seconds < hopeless.Seconds() {
		catchUp.Remaining = durationpb.New(time.Duration(math.Ceil(seconds)) * time.Second)
	}
	return catchUp
}
