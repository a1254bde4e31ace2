package client

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/knownbug"
)

// timedHost has its first answer take some time, and be good for some time. Later ones are prompt, and good for long.
type timedHost struct {
	freshetv1.UnimplementedLookupServiceServer
	takes, goodFor time.Duration
	answered       atomic.Bool
}

func (h *timedHost) Lookup(_ context.Context, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	goodFor, count := time.Hour, len(request.Ids)
	if !h.answered.Swap(true) {
		time.Sleep(h.takes)
		goodFor = h.goodFor
	}
	return &freshetv1.LookupResponse{
		Host: "host", Versions: make([]uint64, count), Found: make([]bool, count), Values: make([]byte, 2*count), GoodFor: durationpb.New(goodFor),
	}, nil
}

// readerOfShards has one shard on each of the hosts.
func readerOfShards(t *testing.T, hosts ...*timedHost) *Reader {
	var shards [][]*server
	for _, timed := range hosts {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		host := grpc.NewServer()
		freshetv1.RegisterLookupServiceServer(host, timed)
		go host.Serve(listener)
		t.Cleanup(host.Stop)
		connection, err := dial(trust.Host, listener.Addr().String(), nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		shards = append(shards, []*server{{connection: connection}})
	}
	reader := &Reader{}
	reader.SetHedge(DefaultHedge)
	reader.routes.Store(&routes{tables: []Table{halvesTable}, holders: shards})
	return reader
}

func TestALookupAsksAgainForRowsThatExpiredWhileItWaitedForOthers(t *testing.T) {
	t.Parallel()
	reader := readerOfShards(t, &timedHost{goodFor: 4 * time.Second}, &timedHost{takes: 5 * time.Second, goodFor: time.Hour})
	if _, err := reader.Lookup(t.Context(), "items", []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}); err != nil {
		t.Error(err)
	}
}

func TestALookupThatWaitsUntilItsDeadlineKeepsAHealthyHostsRows(t *testing.T) {
	if knownbug.StillFails(t, "no row came, though one host was well") {
		return
	}
	reader := readerOfShards(t, &timedHost{goodFor: 2 * time.Second}, &timedHost{takes: time.Minute})
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	rows, err := reader.Lookup(ctx, "items", []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
	if !slices.Contains(rows.Hosts, "host") {
		t.Errorf("no row came, though one host was well: %v", err)
	}
}
