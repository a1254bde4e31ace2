package machine

import (
	"testing"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/scenario"
)

func TestAMachinesBytesCountOnceAndForOneSite(t *testing.T) {
	member := func(name, site, address string) cluster.Member {
		return cluster.Member{Node: scenario.Node{Name: name, Site: site}, Address: address}
	}
	roster := cluster.Roster{
		member("origin-1", "training", "10.0.0.1:1"), member("origin-2", "training", "10.0.0.2:1"),
		member("europe-host-0-1", "europe", "10.0.0.3:1"), member("europe-host-0-2", "europe", "10.0.0.3:2"),
		member("asia-relay-1", "asia", "10.0.0.4:1"), member("india-relay-1", "india", "10.0.0.4:2"),
	}
	for pattern, want := range map[string]int{
		"origin-1": 1, "europe-host-*": 2, "origin-*": 0, "europe-host-0-1": 0, "*-relay-1": 0, "origin-9": 0,
	} {
		if members, err := sharing(roster, scenario.Patterns{pattern}); len(members) != want || (err == nil) != (want > 0) {
			t.Errorf("%s names %d nodes (%v), want %d", pattern, len(members), err, want)
		}
	}
}
