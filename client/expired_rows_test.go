package client

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// packing answers LookupMany from a stand-in's Lookup of one table, and adds the checksum.
type packing struct{ freshetv1.LookupServiceServer }

func (p packing) LookupMany(ctx context.Context, request *freshetv1.LookupManyRequest) (*freshetv1.LookupManyResponse, error) {
	plain, err := p.Lookup(ctx, &freshetv1.LookupRequest{Table: request.Tables[0], Ids: answer.Unpack(request.Ids), CallerTimeUs: request.CallerTimeUs, CallerId: request.CallerId, CallerUptimeUs: request.CallerUptimeUs})
	if err != nil {
		return nil, err
	}
	response := &freshetv1.LookupManyResponse{
		Values: plain.Values, Versions: answer.Pack(plain.Versions), Found: make([]byte, len(plain.Found)), Host: plain.Host, GoodFor: plain.GoodFor,
	}
	for i, found := range plain.Found {
		if found {
			response.Found[i] = 1
		}
	}
	response.Checksum, _ = answer.SumLookupMany(request, []int{halvesTable.Width()}, response)
	return response, nil
}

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
		freshetv1.RegisterLookupServiceServer(host, packing{timed})
		go host.Serve(listener)
		t.Cleanup(host.Stop)
		connection, err := dial(trust.Host, listener.Addr().String(), nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		shards = append(shards, []*server{{connection: connection}})
	}
	reader := &Reader{connections: &connections{}, release: "base"}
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
	reader := readerOfShards(t, &timedHost{goodFor: 2 * time.Second}, &timedHost{takes: time.Minute})
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	rows, err := reader.Lookup(ctx, "items", []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
	if !slices.Contains(rows.Hosts, "host") {
		t.Errorf("no row came, though one host was well: %v", err)
	}
}

// scriptedHost gives each call the next of its answers, and never answers once they are used up.
type scriptedHost struct {
	freshetv1.UnimplementedLookupServiceServer
	answers chan *freshetv1.LookupResponse
	// spent is closed at the first call for which there is no answer.
	spent chan struct{}
	once  sync.Once
}

func script(answers ...*freshetv1.LookupResponse) *scriptedHost {
	h := &scriptedHost{answers: make(chan *freshetv1.LookupResponse, len(answers)+1), spent: make(chan struct{})}
	for _, answer := range answers {
		h.answers <- answer
	}
	return h
}

func (h *scriptedHost) Lookup(ctx context.Context, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	if len(h.answers) == 0 {
		h.once.Do(func() { close(h.spent) })
	}
	select {
	case answer := <-h.answers:
		return answer, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func oneRow(version uint64, value byte, goodFor time.Duration) *freshetv1.LookupResponse {
	return &freshetv1.LookupResponse{
		Host: "host", Versions: []uint64{version}, Found: []bool{value != 0}, Values: []byte{value, value}, GoodFor: durationpb.New(goodFor),
	}
}

// The second host answers only once the first has been asked for a renewal that it never gives.
func TestALookupTakesRenewedRowsWholeAndWaitsForNoRenewal(t *testing.T) {
	t.Parallel()
	first, second := script(oneRow(1, 9, 4*time.Second), oneRow(2, 0, 8*time.Second)), script()
	go func() {
		select {
		case <-first.spent:
			second.answers <- oneRow(1, 5, time.Hour)
		case <-t.Context().Done():
		}
	}()
	ids := make([]uint64, 2)
	for id := range uint64(20) {
		ids[partition.Of(halvesTable.id().Key(id), 2)] = id
	}
	reader := &Reader{connections: &connections{}, release: "base"}
	reader.SetHedge(DefaultHedge)
	reader.routes.Store(&routes{tables: []Table{halvesTable}, holders: [][]*server{listed(t, first, 1), listed(t, second, 1)}})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	rows, err := reader.Lookup(ctx, "items", ids)
	if err != nil || rows.Versions[0] != 2 || rows.Found[0] || !slices.Equal(rows.Values, []byte{0, 0, 5, 5}) {
		t.Errorf("got %+v, %v", rows, err)
	}
}

// hostAtTheBound has partition 0 so close to the bound that an answer with a row of it is late.
type hostAtTheBound struct {
	freshetv1.UnimplementedLookupServiceServer
}

func inPartitionZero(id uint64) bool {
	return partition.Of(halvesTable.id().Key(id), halvesPartitions) == 0
}

func (hostAtTheBound) Lookup(_ context.Context, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	goodFor, count := time.Hour, len(request.Ids)
	if slices.ContainsFunc(request.Ids, inPartitionZero) {
		goodFor = time.Nanosecond
	}
	return &freshetv1.LookupResponse{
		Host: "host", Versions: make([]uint64, count), Found: make([]bool, count), Values: make([]byte, 2*count), GoodFor: durationpb.New(goodFor),
	}, nil
}

func TestAPartitionAtTheBoundTakesNoOthersRowsWithIt(t *testing.T) {
	reader := &Reader{connections: &connections{}, release: "base"}
	reader.SetHedge(DefaultHedge)
	reader.routes.Store(&routes{tables: []Table{halvesTable}, holders: slices.Repeat([][]*server{listed(t, hostAtTheBound{}, 1)}, halvesPartitions)})
	ids := []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}
	rows, err := reader.Lookup(t.Context(), "items", ids)
	for i, id := range ids {
		if err == nil || (rows.Hosts[i] == "") != inPartitionZero(id) {
			t.Fatalf("the rows came from %q, with %v", rows.Hosts, err)
		}
	}
}
