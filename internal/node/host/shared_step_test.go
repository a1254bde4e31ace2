package host

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// To the host this is a freeze of an hour that took in its caller, after which NTP has set the nodes' clocks.
func TestNoNewMarkVouchesForAProofFromBeforeTheHostsAndTheOriginsClocksWereStepped(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	r.publish(items, model(100, 1))
	var hostAhead atomic.Int64
	options := r.hostOptions(whole)
	options.wallError = func() time.Duration { return time.Duration(hostAhead.Load()) }
	host, _ := r.startHost(options)
	r.await(r.holds(host, "items", model(100, 1)))
	connection, err := grpc.NewClient(options.Listen, grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.check(err)
	defer connection.Close()
	lookUpIn := func(p partition.ID) error {
		request := &freshetv1.LookupRequest{Table: "items", Ids: []uint64{0}, CallerTimeUs: time.Now().UnixMicro()}
		for partition.Of(items.Key(request.Ids[0]), partitions) != p {
			request.Ids[0]++
		}
		_, err := freshetv1.NewLookupServiceClient(connection).Lookup(t.Context(), request)
		return err
	}
	holdBack := func(unmarked [partitions]bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.unmarked = unmarked
	}
	holdBack([partitions]bool{0: true})

	// The host's step alone is settled by a new mark of any partition.
	hostAhead.Store(int64(time.Hour))
	r.await(func() error { return lookUpIn(0) })

	// A lookup that finds the origin's step waits for a newer proof, and is then refused.
	r.originAhead.Store(int64(time.Hour))
	var refusal error
	r.await(func() error {
		if refusal = lookUpIn(0); refusal == nil {
			return errors.New("it serves rows that may be an hour old")
		}
		return nil
	})
	if message := status.Convert(refusal).Message(); !strings.Contains(message, "may have been frozen") && !strings.Contains(message, "stale") {
		t.Errorf("it refuses with %v", refusal)
	}

	holdBack([partitions]bool{})
	r.await(func() error { return lookUpIn(0) })
}
