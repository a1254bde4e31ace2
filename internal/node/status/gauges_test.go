package status

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// scrape returns a collector's gauges by their labels' values.
func scrape(t *testing.T, collector prometheus.Collector) map[string]float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector)
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	values := map[string]float64{}
	for _, series := range families[0].Metric {
		key := ""
		for _, label := range series.Label {
			key += label.GetValue()
		}
		values[key] = series.Gauge.GetValue()
	}
	return values
}

func TestRelaysHeardFollowsTheRegionsOfTheMoment(t *testing.T) {
	cluster := testConfig(t)
	heard := (&Origin{options: OriginOptions{Config: func() *config.Config { return cluster }}}).Gauges()[0]
	for _, names := range [][]string{{"asia", "eu"}, {"asia"}} {
		cluster.Regions = nil
		for _, name := range names {
			cluster.Regions = append(cluster.Regions, config.Region{Name: name})
		}
		if got := slices.Sorted(maps.Keys(scrape(t, heard))); !slices.Equal(got, names) {
			t.Errorf("there are gauges for %v, want %v", got, names)
		}
	}
}

func TestOneUnservedModelCountsAsUnservedPartitions(t *testing.T) {
	for unready, want := range map[string]float64{"base": 2, "ads": 1, "": 0} {
		s, relay := newScene(2), newTestRelay("r1")
		for _, host := range s.hosts {
			host.UnreadyModels = strings.Fields(unready)
		}
		state := s.state()
		state.Copies = append(state.Copies, replica.CopyStatus{ID: partition.Model("ads").Copy(0)})
		relay.observe(time.Hour, state)
		if got := scrape(t, relay.Gauge(func() []*freshetv1.Host { return relay.hosts.list(time.Hour) }))[""]; got != want {
			t.Errorf("with %q unready, %v partitions are unserved, want %v", unready, got, want)
		}
	}
}

func TestASilentRegionIsWarnedOfWithEachModelsBound(t *testing.T) {
	s, recorded := newScene(2), &catalog.Catalog{}
	s.relays, recorded.Models = nil, map[partition.Model]catalog.ModelSettings{"ads": {Target: time.Minute, Bound: 2 * time.Minute}}
	status := s.status(t)
	addModels(status, testConfig(t), recorded, s.origins)
	if !slices.ContainsFunc(status.Warnings, func(w *freshetv1.Warning) bool { return w.Model == "ads" && strings.Contains(w.Text, "within 2m") }) {
		t.Errorf("the warnings are %v", status.Warnings)
	}
}

func TestLookupsAreNotSaidToFailWhenOnlyAShardsReportsHaveStopped(t *testing.T) {
	s, cluster := newScene(2), testConfig(t)
	cluster.Regions[0].Relays = nil
	for i, name := range []string{"r1", "r2", "r3", "r4"} {
		cluster.Regions[0].Relays = append(cluster.Regions[0].Relays, placement.Relay{Name: name, Shard: partition.Shard{Index: i / 2, Count: 2}})
	}
	state := s.state()
	state.Copies = state.Copies[:1]
	s.hearOnly("r1", newTestRelay("r1").observe(time.Hour, state))
	var codes []string
	for _, warning := range merge(cluster, s.origins).Warnings {
		codes = append(codes, warning.Code)
	}
	if slices.Contains(codes, "rows_unserved") || !slices.Contains(codes, "shard_silent") {
		t.Errorf("the warnings are %v", codes)
	}
}

func (s *scene) hearOnly(relay string, said *report.Relay) {
	said.Sender = &report.Sender{Name: relay}
	s.origins[0].Relays = []*report.Relay{said}
}

func TestHostsThatAreLostWithTheirRelayAreMissed(t *testing.T) {
	s, survivor := newScene(4), newTestRelay("r2")
	survivor.observe(0, s.state())
	delete(s.hosts, "h2")
	delete(s.hosts, "h3")
	s.hosts["h0"].CountedBy, s.hosts["h1"].CountedBy = "r2", "r2"
	s.hearOnly("r2", survivor.observe(time.Minute, s.state()))
	if region := merge(testConfig(t), s.origins).Regions[0]; region.HostsReady != 2 || region.Hosts != 4 {
		t.Errorf("status has %d of %d hosts ready, want 2 of 4", region.HostsReady, region.Hosts)
	}
}

func TestAHostThatOnlyOneRelayMissesIsNotLost(t *testing.T) {
	s, other := newScene(4), newTestRelay("r2")
	other.observe(0, s.state())
	s.hearOnly("r2", other.observe(time.Minute, newScene(0).state()))
	s.relays = []string{"r1"}
	if region := s.status(t).Regions[0]; region.RelaysUp != 2 || region.HostsReady != 4 || region.Hosts != 4 {
		t.Errorf("status has %d of %d hosts ready behind %d relays, want 4 of 4 behind 2", region.HostsReady, region.Hosts, region.RelaysUp)
	}
}

func TestHostsThatTakeOtherShardsAfterTheirRelaysRestartAreNotLost(t *testing.T) {
	s := newScene(4)
	said := newTestRelay("r1").observe(time.Minute, s.state())
	s.hearOnly("r1", said)
	for _, before := range []uint32{4, 5} {
		said.FormerCensus = map[uint32]*report.Census{0: {Heard: before}}
		if region := merge(testConfig(t), s.origins).Regions[0]; region.HostsReady != 4 || region.Hosts != before {
			t.Errorf("status has %d of %d hosts ready, want 4 of %d", region.HostsReady, region.Hosts, before)
		}
	}
}

func TestANodesGaugesFollowItsBoundAndItsTrouble(t *testing.T) {
	root, holder := t.TempDir(), trust.Identity{Cluster: "test", Role: trust.Host, Site: "eu"}
	authority, err := trust.OpenAuthority(root, "test")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := authority.Issue(holder, 0, time.Minute); err != nil {
		t.Fatal(err)
	}
	node := Node{Replica: replica.New(replica.Options{Target: time.Second, Bound: time.Hour}, replica.Hooks{}), Trouble: func() error { return nil }}
	node.Exchange = link.NewExchange(node.Replica, node.Self, partition.Shape{}, nil)
	if node.Exchange.Credentials, err = trust.Load(trust.Folder(root, holder)); err != nil {
		t.Fatal(err)
	}
	gauges := node.Gauges(nil)
	node.Replica.Learn(&catalog.Catalog{Revision: 1, Settings: catalog.Settings{Bound: 30 * time.Second}})
	if trouble, bound := scrape(t, gauges[1])[""], scrape(t, gauges[4])[""]; trouble != 1 || bound != 30 {
		t.Errorf("with an expiring certificate and a bound of 30s, trouble is %v and the bound is %v", trouble, bound)
	}
}
