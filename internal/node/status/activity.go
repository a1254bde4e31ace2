package status

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// activitySums is what all nodes together know of the tables' use.
type activitySums struct {
	cluster                              *config.Config
	links                                []*freshetv1.LinkStatus
	sizes, published, staleness, lookups totals
	// sizesWhole says that sizes covers each partition exactly once.
	sizesWhole   bool
	sentFrom     map[string]totals // by site
	publishedAgo map[row.Table]time.Duration
}

// describeActivity returns an entry for each table of the catalog, by name, apart from those of retired releases.
func describeActivity(cluster *config.Config, known *catalog.Catalog, links []*freshetv1.LinkStatus, reports []*report.ReportResponse) (tables []*freshetv1.TableActivity) {
	sums := newMerger(cluster, reports).sumActivity(links)
	for _, name := range known.Names() {
		if known.StateOfTable(name) == catalog.Retired {
			continue
		}
		id, _ := known.Table(name)
		tables = append(tables, sums.describe(name, id))
	}
	return tables
}

func (m *merger) sumActivity(links []*freshetv1.LinkStatus) *activitySums {
	sums := &activitySums{
		cluster: m.cluster, links: links, sizes: totals{}, published: totals{}, staleness: totals{}, lookups: totals{},
		sentFrom: map[string]totals{m.cluster.Origin.Site: {}}, publishedAgo: map[row.Table]time.Duration{},
	}
	var led []uint32
	for _, origin := range m.origins {
		sums.addOrigin(origin.Activity)
		led = append(led, origin.Activity.GetPartitionsLed()...)
	}
	slices.Sort(led)
	sums.sizesWhole = len(led) == m.cluster.Partitions && len(slices.Compact(led)) == m.cluster.Partitions
	for _, region := range m.cluster.Regions {
		sent, lookups := totals{}, totals{}
		for _, relay := range region.Relays {
			addTotals(sent, m.relays[relay.Name].GetSent())
			addTotals(lookups, m.lookupsOf(relay.Name))
		}
		sums.sentFrom[region.Name] = sent
		for subject, total := range lookups {
			sums.lookups[tally.Subject{Site: region.Name, Table: subject.Table}] = total
		}
	}
	return sums
}

// lookupsOf returns a relay's lookups, from the origin node that has heard of the most tables.
func (m *merger) lookupsOf(relay string) (most []*report.TableTotal) {
	for _, node := range m.cluster.Origin.Nodes {
		heard := m.origins[node.Name].GetActivity().GetLookups()[relay].GetTables()
		if len(heard) > len(most) {
			most = heard
		}
	}
	return most
}

func (s *activitySums) addOrigin(activity *report.Activity) {
	addTotals(s.published, activity.GetPublished())
	addTotals(s.staleness, activity.GetStaleness())
	addTotals(s.sentFrom[s.cluster.Origin.Site], activity.GetSent())
	for _, size := range activity.GetSizes() {
		subject := tally.Subject{Table: row.Table(size.Table)}
		s.sizes[subject] = s.sizes[subject].Plus(tally.Total{Count: float64(size.Rows), Sum: float64(size.Bytes)})
	}
	for id, nanoseconds := range activity.GetPublishedAgo() {
		ago := time.Duration(nanoseconds)
		least, known := s.publishedAgo[row.Table(id)]
		if !known || ago < least {
			s.publishedAgo[row.Table(id)] = ago
		}
	}
}

func (s *activitySums) describe(name string, id row.Table) *freshetv1.TableActivity {
	whole := tally.Subject{Table: id}
	table := &freshetv1.TableActivity{
		Name: name, PublishedRowsPerSecond: s.published[whole].Count, Links: s.describeLinks(id), Regions: s.describeRegions(id),
	}
	if s.sizesWhole {
		table.Rows = new(uint64(s.sizes[whole].Count))
		table.Bytes = new(uint64(s.sizes[whole].Sum))
	}
	if ago, known := s.publishedAgo[id]; known {
		table.PublishedAgo = durationpb.New(ago)
	}
	return table
}

func (s *activitySums) describeLinks(id row.Table) (links []*freshetv1.TableOnLink) {
	for _, link := range s.links {
		bits := 8 * s.sentFrom[link.From][tally.Subject{Site: link.To, Table: id}].Sum
		if bits > 0 && link.BudgetBitsPerSecond > 0 {
			links = append(links, &freshetv1.TableOnLink{From: link.From, To: link.To, BitsPerSecond: bits, BudgetShare: bits / link.BudgetBitsPerSecond})
		}
	}
	return links
}

func (s *activitySums) describeRegions(id row.Table) (regions []*freshetv1.TableInRegion) {
	for _, configured := range s.cluster.Regions {
		subject := tally.Subject{Site: configured.Name, Table: id}
		staleness, lookups := s.staleness[subject], s.lookups[subject]
		region := &freshetv1.TableInRegion{Region: configured.Name}
		if staleness.Count > 0 {
			region.ReadStaleness = durationpb.New(time.Duration(staleness.Sum / staleness.Count * float64(time.Second)))
		}
		if lookups.Count > 0 {
			region.NotFoundShare = new(lookups.Sum / lookups.Count)
		}
		if staleness.Count > 0 || lookups.Count > 0 {
			regions = append(regions, region)
		}
	}
	return regions
}
