package status

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/publishing/pacing"
)

// The link is idle, and its budget is 1,000 bytes a second. Each of two relays holds both partitions.
func TestARegionThatIsFullDoesNotHoldBackTheDeletesThatWouldFreeIt(t *testing.T) {
	const now, fresh, late, pastTheBound = time.Hour, time.Second, 5 * time.Minute, 20 * time.Minute
	cluster := &config.Config{
		Partitions: 2, Groups: 1, Staleness: config.Staleness{Target: 10 * time.Minute, Bound: 15 * time.Minute},
		Origin:  config.Origin{Site: "training"},
		Regions: []config.Region{{Name: "europe", Relays: placement.List{{Name: "europe-1"}, {Name: "europe-2"}}}},
		Links:   []config.Link{{From: "training", To: "europe", Budget: 8000}},
	}
	for name, test := range map[string]struct {
		// ages is by partition, and stopped by relay.
		ages    [2]time.Duration
		stopped [2][]uint32
		want    pacing.Region
	}{
		"within the bound": {
			[2]time.Duration{late, late}, [2][]uint32{{0, 1}, {0, 1}}, pacing.Region{CompleteAt: now - late, BytesPerSecond: 1000},
		},
		"past the bound": {
			[2]time.Duration{pastTheBound, pastTheBound}, [2][]uint32{{0, 1}, {0, 1}}, pacing.Region{OutOfService: true, CompleteAt: now, BytesPerSecond: 1000},
		},
		"the other partition still paces": {
			[2]time.Duration{pastTheBound, fresh}, [2][]uint32{{0}, {0}}, pacing.Region{CompleteAt: now - fresh, BytesPerSecond: 1000},
		},
		"one relay has room, so the link is to blame": {
			[2]time.Duration{pastTheBound, fresh}, [2][]uint32{nil, {0}}, pacing.Region{CompleteAt: now - pastTheBound, BytesPerSecond: 1.0 / 8},
		},
	} {
		origin := &report.ReportResponse{
			Sender: &report.Sender{Name: "origin-1", Links: []*report.Link{{To: "europe"}}}, Enrolment: &report.Enrolment{ClusterId: "0123456789abcdef"},
		}
		for i, node := range cluster.Regions[0].Relays {
			origin.Relays = append(origin.Relays, &report.Relay{
				Sender: &report.Sender{Name: node.Name}, Hosts: &report.HostCounts{Ready: 1}, Stopped: test.stopped[i],
				Partitions: []uint32{0, 1}, Ages: []int32{inAgeUnits(test.ages[0]), inAgeUnits(test.ages[1])}, Rows: []uint64{5, 5}, Served: []bool{false, false},
			})
		}
		test.want.Name = "europe"
		if got, _ := pacingRegions(now, cluster, []*report.ReportResponse{origin}); !slices.Equal(got, []pacing.Region{test.want}) {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}

// A model that gains no rows serves on in a full relay. Its loads must still go by what the link carries: 9 Mbit/s of a budget of 10.
func TestAModelThatHasFilledTheRelaysLeavesTheOthersPaced(t *testing.T) {
	const ads = partition.Model("ads")
	for full, serving := range map[partition.Model]partition.Model{ads: partition.BaseModel, partition.BaseModel: ads} {
		s := newScene(2)
		state := s.state()
		for _, p := range partition.All(2) {
			state.Copies = append(state.Copies, replica.CopyStatus{ID: ads.Copy(p), Age: s.age, Rows: 1000})
		}
		for i, held := range state.Copies {
			state.Copies[i].Stopped = held.ID.Model == full
		}
		for _, name := range s.relays {
			said := newTestRelay(name).observe(time.Hour, state)
			said.Sender = &report.Sender{Name: name}
			s.origins[0].Relays = append(s.origins[0].Relays, said)
		}
		for model, want := range map[partition.Model]float64{serving: 9e6, full: 10e6} {
			if regions, _ := pacingRegions(time.Hour, testConfig(t), reportsOf(model, s.origins)); 8*regions[0].BytesPerSecond != want {
				t.Errorf("when %s is full, %s is paced by %+v, want %v bits a second", full, model, regions[0], want)
			}
		}
		if got := relayEvidence(s.origins)["r1"].Stopped; !slices.Equal(got, partition.All(2)) {
			t.Errorf("when %s is full, a change of relays takes %v to have stopped", full, got)
		}
	}
}
