package status

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/publishing/pacing"
)

func TestWhichRegionsPaceALoadAndAtWhatRate(t *testing.T) {
	const now = time.Hour
	cluster := &config.Config{
		Partitions: 1, Groups: 1, Staleness: config.Staleness{Target: 10 * time.Minute, Bound: 15 * time.Minute},
		Origin: config.Origin{Site: "training"},
		Regions: []config.Region{
			{Name: "europe", Relays: placement.List{{Name: "europe-1"}}},
			{Name: "asia", Relays: placement.List{{Name: "asia-1"}}},
		},
		Links: []config.Link{{From: "training", To: "europe", Budget: 8000}, {From: "asia", To: "europe", Budget: 8000}},
	}
	europe := func(age time.Duration, bytesPerSecond float64) []pacing.Region {
		return []pacing.Region{{Name: "europe", HostsServe: true, CompleteAt: now - age, BytesPerSecond: bytesPerSecond}}
	}
	cutOff := []pacing.Region{{Name: "europe", CutOff: true, CompleteAt: now - 14*time.Minute, BytesPerSecond: 1000}}
	longCutOff := []pacing.Region{{Name: "europe", OutOfService: true, CutOff: true, CompleteAt: now, BytesPerSecond: 1000}}
	outOfService := []pacing.Region{{Name: "europe", OutOfService: true, CompleteAt: now, BytesPerSecond: 1000}}
	onlyHostsServe := []pacing.Region{{Name: "europe", OutOfService: true, HostsServe: true, CompleteAt: now, BytesPerSecond: 1000}}
	for name, test := range map[string]struct {
		age, silence time.Duration
		hosts        uint32
		// usedOfEach is the bits a second on each of europe's two links.
		usedOfEach float32
		want       []pacing.Region
	}{
		"idle links: the origin's budget":  {age: time.Second, hosts: 1, want: europe(time.Second, 1000)},
		"a full mesh: both links":          {age: time.Minute, hosts: 1, usedOfEach: 8000, want: europe(time.Minute, 2000)},
		"links below their budgets":        {age: time.Minute, hosts: 1, usedOfEach: 800, want: europe(time.Minute, 200)},
		"cut off: the age goes on growing": {age: time.Minute, silence: 13 * time.Minute, hosts: 1, want: cutOff},
		"cut off and past the bound":       {age: time.Minute, silence: 15 * time.Minute, hosts: 1, want: longCutOff},
		"back, and catching up":            {age: 20 * time.Minute, hosts: 1, usedOfEach: 8000, want: europe(20*time.Minute, 2000)},
		"no hosts":                         {age: time.Minute, want: outOfService},
		"no proof of its age":              {age: -1, hosts: 1, want: onlyHostsServe},
	} {
		relay := &report.Relay{
			Sender: &report.Sender{Name: "europe-1"}, Hosts: &report.HostCounts{Ready: test.hosts}, HeardAgo: inAgeUnits(test.silence),
			Partitions: []uint32{0}, Ages: []int32{inAgeUnits(test.age)}, Rows: []uint64{5}, Served: []bool{true},
		}
		links := []*report.Link{{To: "europe", UsedBitsPerSecond: test.usedOfEach}}
		origin := &report.ReportResponse{
			Sender: &report.Sender{Name: "origin-1", Links: links}, Enrolment: &report.Enrolment{ClusterId: "0123456789abcdef"},
			Relays: []*report.Relay{{Sender: &report.Sender{Name: "asia-1", Links: links}}},
		}
		if test.silence > 0 {
			origin.SilentRelays = append(origin.SilentRelays, relay)
		} else {
			origin.Relays = append(origin.Relays, relay)
		}
		got, hasRows := pacingRegions(now, cluster, []*report.ReportResponse{origin})
		if !got[1].OutOfService {
			t.Errorf("%s: asia has no hosts, but got %v", name, got[1])
		}
		if !slices.Equal(got[:1], test.want) || !hasRows {
			t.Errorf("%s: got %v and hasRows %v, want %v", name, got, hasRows, test.want)
		}
	}
}

func TestALoadIsPacedByWhatTheWayBackLetsALinkCarry(t *testing.T) {
	cluster := &config.Config{
		Partitions: 1, Groups: 1, Origin: config.Origin{Site: "training"},
		Regions: []config.Region{{Name: "europe", Relays: placement.List{{Name: "europe-1"}}}},
		Links:   []config.Link{{From: "training", To: "europe", Budget: 20e6}, {From: "europe", To: "training", Budget: 200e3}},
	}
	if got, _ := pacingRegions(time.Hour, cluster, nil); got[0].BytesPerSecond != 300e3 {
		t.Errorf("a region that can take in 300 KB a second is %+v", got[0])
	}
}

func TestRegionsDivideTheEgressAndAreUnheardByANewOrigin(t *testing.T) {
	cluster := &config.Config{Partitions: 1, Groups: 1, Origin: config.Origin{Site: "training", Egress: 8000}}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		cluster.Regions = append(cluster.Regions, config.Region{Name: name, Relays: placement.List{{Name: name + "-1"}}})
		cluster.Links = append(cluster.Links, config.Link{From: "training", To: name, Budget: 8000})
	}
	got, _ := pacingRegions(time.Hour, cluster, nil)
	if got[0].BytesPerSecond != 200 || !got[0].Unheard {
		t.Errorf("one of five regions that share 1,000 bytes a second is %+v", got[0])
	}
}

func TestASilentRegionThatANeighbourFeedsPacesALoadByThatLink(t *testing.T) {
	const now, sentAge = time.Hour, time.Second
	cluster := &config.Config{
		Partitions: 1, Groups: 1, Staleness: config.Staleness{Target: 10 * time.Minute, Bound: 15 * time.Minute},
		Origin: config.Origin{Site: "training"},
		Regions: []config.Region{
			{Name: "europe", Relays: placement.List{{Name: "europe-1"}}},
			{Name: "asia", Relays: placement.List{{Name: "asia-1"}}},
		},
		Links: []config.Link{{From: "training", To: "europe", Budget: 80_000}, {From: "asia", To: "europe", Budget: 8000}},
	}
	silentFor := func(silence time.Duration) []*report.Relay {
		return []*report.Relay{{
			Sender: &report.Sender{Name: "europe-1"}, Hosts: &report.HostCounts{Ready: 1}, HeardAgo: inAgeUnits(silence),
			Partitions: []uint32{0}, Ages: []int32{0}, Rows: []uint64{5}, Served: []bool{true},
		}}
	}
	for name, silent := range map[string][]*report.Relay{"just cut": silentFor(time.Minute), "cut over a bound ago": silentFor(20 * time.Minute), "never heard": nil} {
		feeding := []*report.Link{{To: "europe", PartitionsFed: 1, SentAge: inAgeUnits(sentAge), BacklogBytes: 70}}
		got, _ := pacingRegions(now, cluster, []*report.ReportResponse{{
			Sender: &report.Sender{Name: "origin-1"}, Enrolment: &report.Enrolment{ClusterId: "0123456789abcdef"},
			Relays: []*report.Relay{{Sender: &report.Sender{Name: "asia-1", Links: feeding}}}, SilentRelays: silent,
		}})
		want := pacing.Region{
			Name: "europe", Unheard: silent == nil, CompleteAt: now - sentAge - senderLag,
			BytesPerSecond: 1000, BacklogBytes: 70, BacklogAt: now - senderLag,
		}
		if got[0] != want {
			t.Errorf("%s: got %+v, want %+v", name, got[0], want)
		}
	}
}

// The region is past the base model's bound, and its host is ready only for the other model.
func TestAHostOfAnotherModelHoldsNoRollbackBack(t *testing.T) {
	cluster := &config.Config{
		Partitions: 1, Groups: 1, Staleness: config.Staleness{Target: 10 * time.Minute, Bound: 15 * time.Minute},
		Origin:  config.Origin{Site: "training"},
		Regions: []config.Region{{Name: "asia", Relays: placement.List{{Name: "asia-1"}}}},
		Links:   []config.Link{{From: "training", To: "asia", Budget: 8000}},
	}
	relay := &report.Relay{
		Sender: &report.Sender{Name: "asia-1"}, Hosts: &report.HostCounts{Ready: 1},
		Partitions: []uint32{0}, Ages: []int32{inAgeUnits(20 * time.Minute)}, Rows: []uint64{5}, Served: []bool{false},
		Models: map[string]*report.Relay{"ads": {Partitions: []uint32{0}, Ages: []int32{1}, Rows: []uint64{5}, Served: []bool{true}}},
	}
	regions, _ := pacingRegions(time.Hour, cluster, []*report.ReportResponse{{
		Sender: &report.Sender{Name: "origin-1"}, Enrolment: &report.Enrolment{ClusterId: "0123456789abcdef"}, Relays: []*report.Relay{relay},
	}})
	if regions[0].HostsServe {
		t.Error("the host counts as serving the base model")
	}
}
