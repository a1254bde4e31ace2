package status

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestThePacerHearsTheAgeOfAServedPartitionBesideAStaleOne(t *testing.T) {
	cluster := &config.Config{
		Partitions: 2, Groups: 1, Staleness: config.Staleness{Target: 10 * time.Minute, Bound: 15 * time.Minute},
		Origin:  config.Origin{Site: "training"},
		Regions: []config.Region{{Name: "asia", Relays: placement.List{{Name: "asia-1"}}}},
		Links:   []config.Link{{From: "training", To: "asia", Budget: 8000}},
	}
	relay := &report.Relay{
		Sender: &report.Sender{Name: "asia-1"}, Hosts: &report.HostCounts{Ready: 1},
		Partitions: []uint32{0, 1}, Ages: []int32{inAgeUnits(20 * time.Minute), inAgeUnits(time.Minute)}, Rows: []uint64{5, 5}, Served: []bool{false, true},
	}
	regions, _ := pacingRegions(time.Hour, cluster, []*report.ReportResponse{{
		Sender: &report.Sender{Name: "origin-1"}, Enrolment: &report.Enrolment{ClusterId: "0123456789abcdef"}, Relays: []*report.Relay{relay},
	}})
	if age := time.Hour - regions[0].ServedAt; age != time.Minute {
		t.Errorf("the served partition counts as %v old", age)
	}
}
