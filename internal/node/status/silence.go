package status

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// rememberSilent is how long an origin node keeps the last report of a relay that has gone.
const rememberSilent = 7 * 24 * time.Hour

// hearing is what an origin node last heard from each relay. It is safe for concurrent use.
type hearing struct {
	mu     sync.Mutex
	relays map[string]heard // by name
}

type heard struct {
	report []byte
	// Reports arrived without a break from first to last.
	first, last time.Duration
	connected   bool
	incarnation uint64
	// former is the census of the relay's last run, which ended at formerAt.
	former   map[uint32]*report.Census
	formerAt time.Duration
}

func (h *hearing) hear(now time.Duration, peers []replica.PeerStatus) {
	h.mu.Lock()
	defer h.mu.Unlock()
	next := map[string]heard{}
	for name, old := range h.relays {
		old.connected = false
		if now-old.last < rememberSilent {
			next[name] = old
		}
	}
	for _, peer := range peers {
		if peer.Role != replica.Relay || peer.Report == nil || peer.ReportAge > staleReport {
			continue
		}
		latest := heard{report: peer.Report, first: now - peer.ReportAge, last: now - peer.ReportAge, connected: true}
		old := h.relays[peer.Name]
		if old.connected {
			latest.first = min(old.first, latest.last)
		}
		latest.incarnation, latest.former, latest.formerAt = peer.Incarnation, old.former, old.formerAt
		if last := new(report.Relay); old.incarnation != peer.Incarnation && proto.Unmarshal(old.report, last) == nil && len(last.Census) > 0 {
			latest.former, latest.formerAt = last.Census, old.last
		}
		next[peer.Name] = latest
	}
	h.relays = next
}

// reports returns the last report of each relay, by whether more are arriving.
func (h *hearing) reports(now time.Duration) (current, silent []*report.Relay) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for name, relay := range h.relays {
		said := &report.Relay{}
		if proto.Unmarshal(relay.report, said) != nil || said.Sender.GetName() != name {
			continue
		}
		said.HeardAgo, said.HeardFor = inAgeUnits(max(0, now-relay.last)), inAgeUnits(relay.last-relay.first)
		said.FormerCensus = nil
		if now-relay.formerAt <= rememberLost && relay.last-relay.first >= staleReport { // its hosts have had time to call
			said.FormerCensus = relay.former
		}
		if relay.connected {
			current = append(current, said)
		} else {
			silent = append(silent, said)
		}
	}
	return current, silent
}

// relaysAmong picks the reports that come from a region.
func relaysAmong(reports []*report.Relay, region config.Region) []*report.Relay {
	return slices.DeleteFunc(slices.Clone(reports), func(said *report.Relay) bool {
		return !region.Relays.Has(said.Sender.GetName())
	})
}

// cutOffFrom lists the regions that an origin node does not hear, though another does.
// Relays dial each origin node apart, so both ends get some time after a start.
func (m *merger) cutOffFrom(origin *report.ReportResponse) (regions []string) {
	settled := inAgeUnits(staleReport)
	if origin.GetUptime() < settled {
		return nil
	}
	var steady []*report.Relay
	for _, other := range m.origins {
		for _, said := range other.Relays {
			if said.HeardFor >= settled {
				steady = append(steady, said)
			}
		}
	}
	for _, region := range m.cluster.Regions {
		if len(relaysAmong(origin.Relays, region)) == 0 && len(relaysAmong(steady, region)) > 0 {
			regions = append(regions, region.Name)
		}
	}
	return regions
}

// silence ages a region's last reports by the time since they came. It returns nil if there are none.
func (m *merger) silence(region config.Region) *freshetv1.Silence {
	held := newHoldings(m.cluster.Partitions)
	var ago []int32
	for _, node := range region.Relays {
		if last := m.silent[node.Name]; last != nil {
			held.add(last, last.HeardAgo)
			ago = append(ago, last.HeardAgo)
		}
	}
	if ago == nil {
		return nil
	}
	return &freshetv1.Silence{Duration: durationpb.New(time.Duration(slices.Min(ago)) * ageUnit), WorstAge: held.ageAtHosts()}
}

var shardSilent = problem{"shard_silent", critical}

// unheard counts the partitions of which no relay reports. Their hosts may well be answering: only a relay could tell.
func (m *merger) unheard(region config.Region, held holdings) (count int) {
	reports := func(relay string) bool { return m.relays[relay] != nil }
	for _, p := range partition.All(len(held)) {
		if !held[p].served && !slices.ContainsFunc(m.cluster.RelaysOf(region, p).Names(), reports) {
			count++
		}
	}
	return count
}

func (m *merger) warnOfUnheard(region *freshetv1.RegionStatus, unheard int) {
	if unheard > 0 {
		m.warn(shardSilent, region.Name, "no relay is reporting for %d of the %d partitions, so it is not known whether lookups of their rows succeed. "+
			"Start those relays, or check their link: without new rows, hosts answer only until the bound", unheard, m.cluster.Partitions)
	}
}
