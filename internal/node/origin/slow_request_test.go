package origin

import (
	"strings"
	"testing"

	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/leader"
)

// The leader has forgotten who wrote what since the request was sent, so it refuses it. But no two writers share a row.
func TestARowKeepsItsVersionBesideASlowRequestForOtherRows(t *testing.T) {
	rounded := strings.Replace(configuration, "dimension: 128}]", "dimension: 1, precision: 0.5}]\ngroups: 1", 1)
	trainer, address := startConfiguredOrigin(t, rounded, nil)
	publish := func(first, count int) (version uint64) {
		b := client.Batch{Table: "items", Weights: make([]float32, count)}
		for id := range uint64(count) {
			b.IDs = append(b.IDs, uint64(first)+id)
		}
		versions, err := trainer.Publish(t.Context(), b)
		if err != nil {
			t.Fatal(err)
		}
		return versions[0]
	}
	first := publish(1, 1)
	service := publishService(t, address)
	slow := firstRequest(t, service, client.Batch{Table: "items", IDs: []uint64{0}, Values: make([]byte, 2)})
	slow.LifetimeMs = 60_000
	for range 22 { // a million rows are forgotten sooner than ten seconds
		publish(2, 50_000)
	}
	if _, err := service.Publish(t.Context(), slow); !strings.HasPrefix(status.Convert(err).Message(), leader.OvertakenPrefix) {
		t.Fatalf("the slow request got %v", err)
	}
	if again := publish(1, 1); again != first {
		t.Errorf("the row was acknowledged at version %d, though it had that value at version %d", again, first)
	}
}
