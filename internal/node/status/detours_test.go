package status

import (
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/publishing/pacing"
)

// feeding returns a relay that feeds a region one partition of each model, and has heard from some relays that reach no origin node.
func feeding(name, region string, unheard ...*report.Sender) *report.Sender {
	var peers []replica.PeerStatus
	for _, sender := range unheard {
		peers = append(peers, replica.PeerStatus{Identity: replica.Identity{Name: sender.Name, Role: replica.Relay}, Report: detourReport(sender, nil)})
	}
	link := &report.Link{To: region, PartitionsFed: 1, BacklogBytes: 70, Models: map[string]*report.Link{"ads": {PartitionsFed: 1, BacklogBytes: 70}}}
	return &report.Sender{Name: name, Links: []*report.Link{link}, Unheard: unheardSenders(peers)}
}

// Only asia knows whether it feeds europe, and neither is heard.
func TestARegionThatASilentNeighbourFeedsPacesALoad(t *testing.T) {
	const now = time.Hour
	cluster := &config.Config{Partitions: 1, Groups: 1, Staleness: config.Staleness{Bound: time.Minute}, Origin: config.Origin{Site: "training"}}
	origin := &report.ReportResponse{Sender: &report.Sender{Name: "origin-1"}, Enrolment: &report.Enrolment{ClusterId: "0123456789abcdef"}}
	for _, name := range []string{"europe", "asia", "africa", "america"} {
		cluster.Regions = append(cluster.Regions, config.Region{Name: name, Relays: placement.List{{Name: name + "-1"}}})
		cluster.Links = append(cluster.Links, config.Link{From: "training", To: name, Budget: 8000})
	}
	cluster.Links = append(cluster.Links, config.Link{From: "america", To: "asia", Budget: 8000}, config.Link{From: "asia", To: "europe", Budget: 800})
	for _, name := range []string{"europe-1", "asia-1", "africa-1"} {
		origin.SilentRelays = append(origin.SilentRelays, &report.Relay{
			Sender: &report.Sender{Name: name}, Hosts: &report.HostCounts{Ready: 1}, HeardAgo: inAgeUnits(2 * time.Minute),
			Partitions: []uint32{0}, Ages: []int32{0}, Rows: []uint64{5}, Served: []bool{true},
		})
	}
	asia := feeding("asia-1", "europe")
	for name, test := range map[string]struct {
		america *report.Sender
		lag     time.Duration
	}{
		"through asia":            {feeding("america-1", "asia", asia), observeEvery},
		"through africa and asia": {feeding("america-1", "africa", feeding("africa-1", "asia", asia)), 2 * observeEvery},
		"by both ways":            {feeding("america-1", "asia", feeding("africa-1", "asia", asia), asia), observeEvery},
	} {
		origin.Relays = []*report.Relay{{Sender: test.america}}
		want := pacing.Region{Name: "europe", CompleteAt: now - test.lag - senderLag, BytesPerSecond: 100, BacklogBytes: 70, BacklogAt: now - senderLag}
		for _, model := range []partition.Model{partition.BaseModel, "ads"} {
			if got, _ := pacingRegions(now, cluster, reportsOf(model, []*report.ReportResponse{origin})); got[0] != want {
				t.Errorf("%s, model %v: got %+v, want %+v", name, model, got[0], want)
			}
		}
	}
}

func TestDetourReportsStaySmall(t *testing.T) {
	asia := feeding("asia-1", "europe")
	if detourReport(asia, []replica.PeerStatus{{Identity: replica.Identity{Role: replica.Origin}}}) != nil {
		t.Error("a relay that reaches the origin reports to its neighbours too")
	}
	if detourReport(&report.Sender{Name: "asia-1", Links: []*report.Link{{To: "europe"}}}, nil) != nil {
		t.Error("a relay that feeds no region reports to its neighbours")
	}
	for range 100 {
		asia = feeding("asia-1", "europe", feeding("europe-1", "asia", asia))
	}
	if size := len(detourReport(asia, nil)); size > 200 {
		t.Errorf("a report that goes round between two regions has grown to %d bytes", size)
	}
	if america := feeding("america-1", "asia", feeding("asia-1", strings.Repeat("x", mostUnheardBytes))); len(america.Unheard) > 0 {
		t.Error("a relay passes on a report of any size")
	}
}
