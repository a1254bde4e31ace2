package status

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestAHostThatMayStillServeIsUnheardUntilItsBound(t *testing.T) {
	const bound = 15 * time.Minute
	for name, test := range map[string]struct {
		refusal      string
		after        time.Duration
		siblingHears bool
		want         string
	}{
		"reporting":                      {after: time.Second},
		"lost":                           {after: time.Minute, want: "a host of partition 0"},
		"no longer missed, but in bound": {after: 14 * time.Minute, want: "a host of partition 0"},
		"past its bound":                 {after: 16 * time.Minute},
		"stopped cleanly":                {after: time.Minute, refusal: "stopping"},
		"heard by the other relay":       {after: time.Minute, siblingHears: true},
	} {
		m := &merger{cluster: &config.Config{}, relays: map[string]*report.Relay{}}
		m.cluster.Partitions = 2
		var region config.Region
		now, held := time.Hour+test.after, []uint32{0, 1}
		for _, relay := range []string{"one", "other"} {
			r := newTestRelay(relay)
			r.hosts.hear(time.Hour, "host", "", &report.Host{ShardCount: 1, Refusal: test.refusal})
			r.noteServing(time.Hour, bound)
			if relay == "other" && test.siblingHears {
				r.hosts.hear(now, "host", "", &report.Host{ShardCount: 1})
			}
			r.hosts.forgetLost(now)
			r.noteServing(now, bound)
			m.relays[relay] = &report.Relay{Partitions: held, Census: r.census(now, held)}
			region.Relays = append(region.Relays, placement.Relay{Name: relay})
		}
		if got := m.unheardIn(region); got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestARelaysFormerCensusCountsNoHostThatHasStoppedCleanlySince(t *testing.T) {
	for name, test := range map[string]struct {
		former, own *report.Census
		want        string
	}{
		"one has stopped since":     {former: &report.Census{Heard: 2}, own: &report.Census{Heard: 1, Missed: 1}},
		"the relay lost its folder": {former: &report.Census{Heard: 2}, own: &report.Census{Heard: 1}, want: "a host of partition 0"},
		"another stopped before":    {former: &report.Census{Heard: 2, Missed: 1}, own: &report.Census{Heard: 1, Missed: 1}, want: "a host of partition 0"},
	} {
		m := &merger{cluster: &config.Config{}, relays: map[string]*report.Relay{
			"one": {Partitions: []uint32{0}, Census: map[uint32]*report.Census{0: test.own}, FormerCensus: map[uint32]*report.Census{0: test.former}},
		}}
		m.cluster.Partitions = 1
		var region config.Region
		region.Relays = append(region.Relays, placement.Relay{Name: "one"})
		if got := m.unheardIn(region); got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestALostHostsLookupsThatNameNoReleaseStillCount(t *testing.T) {
	hosts := knownHosts{"cut off": {heard: time.Hour, report: &report.Host{Releases: &report.Releases{ReadUnnamed: true}}}}
	if !hosts.sumReleases(time.Hour+time.Minute, &catalog.Catalog{}, &report.Releases{}).ReadUnnamed {
		t.Error("its region would leave base, and those lookups would fail once it is back")
	}
}
