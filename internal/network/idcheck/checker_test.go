package idcheck

import (
	"log/slog"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/clusterid"
)

// Status advises emptying the folder of a host of another cluster. When
// both relays have lost theirs, a host of this one may hold the last copy.
func TestARelayOnAnEmptyFolderAccusesNoHostOfItsOwnCluster(t *testing.T) {
	ours, others := clusterid.New([16]byte{1}), clusterid.New([16]byte{2})
	relay := New(replica.Relay, clusterid.None, func(clusterid.ID) error { return nil }, slog.New(slog.DiscardHandler))
	for name, id := range map[string]clusterid.ID{"ours": ours, "foreign": others} {
		if _, err := relay.Greet().Meet(replica.Identity{Name: name, Role: replica.Host}, clusterid.Affiliation{ID: id}); err == nil {
			t.Fatal("a relay without an id took a host")
		}
	}
	if foreign := relay.Foreign(); len(foreign) > 0 {
		t.Errorf("without an id of its own, it calls these foreign: %v", foreign)
	}
	if err := relay.Adopt(ours); err != nil {
		t.Fatal(err)
	}
	if foreign := relay.Foreign(); len(foreign) != 1 || foreign[0].Name != "foreign" {
		t.Errorf("with the cluster's id, it calls these foreign: %v", foreign)
	}
}
