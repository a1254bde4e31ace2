package client

import (
	"context"
	"net"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/trust"
)

const halvesPartitions = 4

var halvesTable = Table{Name: "items", Format: FP16, Dimension: 1}

func partitionOfItem(id uint64) uint32 {
	return uint32(partition.Of(halvesTable.id().Key(id), halvesPartitions))
}

// partlyReadyHost refuses, as a host does, any call with a row outside its ready partitions.
type partlyReadyHost struct {
	freshetv1.UnimplementedLookupServiceServer
	ready []uint32
}

func (h partlyReadyHost) Lookup(_ context.Context, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	for _, id := range request.Ids {
		if p := partitionOfItem(id); !slices.Contains(h.ready, p) {
			refusal, _ := status.New(codes.Unavailable, "stale").WithDetails(&freshetv1.NotReady{Partition: p, ReadyPartitions: h.ready})
			return nil, refusal.Err()
		}
	}
	count := len(request.Ids)
	return &freshetv1.LookupResponse{Host: "host", Versions: make([]uint64, count), Found: make([]bool, count), Values: make([]byte, 2*count)}, nil
}

func TestALookupGetsEveryRowThatSomeHostCanAnswerFor(t *testing.T) {
	for name, hosts := range map[string][][]uint32{
		"each has half":            {{0, 2}, {1, 3}},
		"one partition is nowhere": {{0, 1}, {1, 2}},
		"one host":                 {{3}},
	} {
		var servers []*server
		for _, ready := range hosts {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			host := grpc.NewServer()
			freshetv1.RegisterLookupServiceServer(host, packing{partlyReadyHost{ready: ready}})
			go host.Serve(listener)
			defer host.Stop()
			connection, err := dial(trust.Host, listener.Addr().String(), nil)
			if err != nil {
				t.Fatal(err)
			}
			defer connection.Close()
			servers = append(servers, &server{connection: connection})
		}
		reader := &Reader{connections: &connections{}, release: "base"}
		reader.SetHedge(DefaultHedge)
		reader.routes.Store(&routes{tables: []Table{halvesTable}, holders: slices.Repeat([][]*server{servers}, halvesPartitions)})
		var ids []uint64
		for id := range uint64(100) {
			ids = append(ids, id)
		}
		rows, err := reader.Lookup(t.Context(), "items", ids)
		for i, id := range ids {
			if served := slices.Contains(slices.Concat(hosts...), partitionOfItem(id)); served != (rows.Hosts[i] != "") {
				t.Fatalf("%s: row %d is served: %t, but the lookup has it from %q: %v", name, id, served, rows.Hosts[i], err)
			}
		}
	}
}

func TestDeadHostsDoNotUseUpTheTriesForOneThatIsPartlyReady(t *testing.T) {
	servers := listed(t, partlyReadyHost{ready: []uint32{partitionOfItem(0)}}, 1)
	servers[0].ready.Store(false)
	for range 6 {
		connection, err := dial(trust.Host, "127.0.0.1:1", nil)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		servers = append(servers, &server{connection: connection})
	}
	reader := &Reader{connections: &connections{}, release: "base"}
	reader.SetHedge(DefaultHedge)
	reader.routes.Store(&routes{tables: []Table{halvesTable}, holders: slices.Repeat([][]*server{servers}, halvesPartitions)})
	answered := false
	for range 200 {
		_, err := reader.Lookup(t.Context(), "items", []uint64{0})
		if err != nil && answered {
			t.Fatalf("the live host has answered before, but now: %v", err)
		}
		answered = answered || err == nil
	}
	if !answered {
		t.Error("no lookup got its row")
	}
}
