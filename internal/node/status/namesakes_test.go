package status

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestAHostUnderAnothersNameDoesNotReplaceItsListing(t *testing.T) {
	peer := func(name, address string) replica.PeerStatus {
		said, _ := proto.Marshal(&report.Host{ShardCount: 1, CountedBy: "relay"})
		return replica.PeerStatus{Identity: replica.Identity{Role: replica.Host, Name: name, Address: address}, Report: said}
	}
	honest, thief := peer("host", "honest:1"), peer("host", "thief:1")
	for _, peers := range [][]replica.PeerStatus{{honest, thief}, {thief, honest}, {thief, peer("host (2)", "thief:2"), honest}} {
		hosts := knownHosts{}
		hosts.hearAll(0, "relay", peers)
		if !slices.ContainsFunc(hosts.list(0), func(h *freshetv1.Host) bool { return h.Address == "honest:1" }) {
			t.Errorf("the relay lists %v", hosts.list(0))
		}
	}

	// A host that restarts is its own namesake for a moment, and must not count as lost after that.
	hosts := knownHosts{}
	hosts.hearAll(0, "relay", []replica.PeerStatus{honest, honest})
	hosts.hearAll(2*staleReport, "relay", []replica.PeerStatus{honest})
	if counts := hosts.count(2*staleReport, "relay"); counts.Ready != 1 || counts.Lost.Count != 0 {
		t.Errorf("the relay counts %v", counts)
	}
}
