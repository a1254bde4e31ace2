package client

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// staggeredHost has its partitions pass the bound one after another, and takes some time over each call.
type staggeredHost struct {
	freshetv1.UnimplementedLookupServiceServer
	takes time.Duration
	until [halvesPartitions]time.Time
}

func (h staggeredHost) Lookup(_ context.Context, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	now, goodFor, count := time.Now(), time.Hour, len(request.Ids)
	defer time.Sleep(h.takes)
	var ready []uint32
	for p, until := range h.until {
		if now.Before(until) {
			ready = append(ready, uint32(p))
		}
	}
	for _, id := range request.Ids {
		p := partitionOfItem(id)
		if !slices.Contains(ready, p) {
			refusal, _ := status.New(codes.Unavailable, "stale").WithDetails(&freshetv1.NotReady{Partition: p, ReadyPartitions: ready})
			return nil, refusal.Err()
		}
		goodFor = min(goodFor, h.until[p].Sub(now))
	}
	return &freshetv1.LookupResponse{
		Host: "host", Versions: make([]uint64, count), Found: make([]bool, count), Values: make([]byte, 2*count), GoodFor: durationpb.New(goodFor),
	}, nil
}

// Partition 2 is good for an hour on a host that always answers for it, and the lookup has no deadline.
func TestPartitionsThatPassTheBoundInTurnTakeNoOthersRows(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	ids := make([]uint64, halvesPartitions)
	for id := range uint64(100) {
		ids[partitionOfItem(id)] = id
	}
	var lookups sync.WaitGroup
	for first := 200 * ms; first < 400*ms; first += 40 * ms {
		for second := 500 * ms; second < 820*ms; second += 40 * ms {
			now := time.Now()
			well := staggeredHost{takes: 60 * ms, until: [halvesPartitions]time.Time{now.Add(first), now.Add(second), now.Add(time.Hour)}}
			servers := append(listed(t, well, 1), listed(t, staggeredHost{takes: 300 * ms}, 1)...)
			reader := &Reader{connections: &connections{}, release: "base"}
			reader.SetHedge(DefaultHedge)
			reader.routes.Store(&routes{tables: []Table{halvesTable}, holders: slices.Repeat([][]*server{servers}, halvesPartitions)})
			lookups.Go(func() {
				if rows, _ := reader.Lookup(t.Context(), "items", ids); rows.Hosts[2] == "" {
					t.Errorf("others expire at %v and %v: the healthy row was lost after %v", first, second, time.Since(now).Round(ms))
				}
			})
			time.Sleep(50 * ms)
		}
	}
	lookups.Wait()
}
