package origin

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/leader"
)

var roundedConfiguration = strings.Replace(configuration, "dimension: 128}]", "dimension: 1, precision: 0.5}]\ngroups: 1", 1)

// The leader has forgotten who wrote what since the request was sent, so it refuses it. But no two writers share a row.
func TestARowKeepsItsVersionBesideASlowRequestForOtherRows(t *testing.T) {
	trainer, address := startConfiguredOrigin(t, roundedConfiguration, nil)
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
	slow.LifetimeMs, slow.Expires.Milliseconds = 300_000, slow.Expires.Milliseconds+240_000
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

// While each copy is on its way, another writer publishes the bytes that the row has already.
func TestASlowRequestLandsOverNoLaterWriteOfTheSameBytes(t *testing.T) {
	successor, address := startConfiguredOrigin(t, roundedConfiguration, nil)
	publishZero := func() {
		if _, err := successor.Publish(t.Context(), client.Batch{Table: "items", IDs: []uint64{1}, Weights: []float32{0}}); err != nil {
			t.Error(err)
		}
	}
	publishZero()
	slow := openWriter(t, address, "slow", delayed(publishZero))
	if _, err := slow.Publish(t.Context(), client.Batch{Table: "items", IDs: []uint64{1}, Weights: []float32{1}}); err != nil {
		t.Fatal(err)
	}
	read, err := publishService(t, address).Read(t.Context(), &freshetv1.ReadRequest{Table: "items", Ids: []uint64{1}})
	if err != nil || !bytes.Equal(read.Values[0], []byte{0, 0}) {
		t.Errorf("the origin has %v, want the successor's zero; error %v", read, err)
	}
}

func TestContentionForOneRowGivesNoOtherRowANewVersion(t *testing.T) {
	fast, address := startConfiguredOrigin(t, roundedConfiguration, nil)
	publish := func(id uint64) (version uint64) {
		versions, err := fast.Publish(t.Context(), client.Batch{Table: "items", IDs: []uint64{id}, Weights: []float32{0}})
		if err != nil {
			t.Error(err)
			return 0
		}
		return versions[0]
	}
	first := publish(2)
	slow := openWriter(t, address, "slow", delayed(func() {
		publish(1)
		if again := publish(2); again != first {
			t.Errorf("the row was acknowledged at version %d, though it had that value at version %d", again, first)
		}
	}))
	if _, err := slow.Publish(t.Context(), client.Batch{Table: "items", IDs: []uint64{1}, Weights: []float32{1}}); err != nil {
		t.Fatal(err)
	}
}
