package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/network/direct"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// scenarioHost is a host of reader_scenarios.json, which the Python reader runs too.
type scenarioHost struct {
	Holds, Refuses, Late []uint32
	Copies               int
	Doubted, OtherModel  bool
	Fault                string
	// room is how many more calls it takes at once, or nil for any number.
	room *atomic.Int64
}

// farAway is how long a host that is "far" takes for each call, however many it has.
const farAway = 100 * time.Millisecond

func scenarioTable(name string) Table { return Table{Name: name, Format: FP32, Dimension: 2} }

func scenarioPartition(table string, id uint64) uint32 {
	return uint32(partition.Of(scenarioTable(table).id().Key(id), 4))
}

// answer gives each row its id as its value and its version.
func (h scenarioHost) answer(ctx context.Context, request *freshetv1.LookupManyRequest, response *freshetv1.LookupManyResponse) error {
	if h.room != nil {
		defer h.room.Add(1)
		if h.room.Add(-1) < 0 {
			return status.Error(codes.ResourceExhausted, "overloaded")
		}
	}
	switch h.Fault {
	case "dead":
		return status.Error(codes.Unavailable, h.Fault)
	case "overloaded":
		return status.Error(codes.ResourceExhausted, h.Fault)
	case "stalled":
		<-ctx.Done()
		return ctx.Err()
	case "far":
		select {
		case <-time.After(farAway):
		case <-ctx.Done():
			return ctx.Err()
		}
	case "moved":
		response.Region = "asia"
	}
	for t, table := range request.Tables {
		for range request.Counts[t] {
			p := scenarioPartition(table, answer.Word(request.Ids, len(response.Found)))
			if slices.Contains(h.Refuses, p) {
				ready := slices.DeleteFunc([]uint32{0, 1, 2, 3}, func(p uint32) bool { return slices.Contains(h.Refuses, p) })
				refusal, _ := status.New(codes.Unavailable, "stale").WithDetails(&freshetv1.NotReady{ReadyPartitions: ready})
				return refusal.Err()
			}
			if slices.Contains(h.Late, p) {
				response.GoodFor = durationpb.New(time.Nanosecond)
			}
			response.Found = append(response.Found, 1)
		}
	}
	response.Host, response.Versions, response.Values = "host", request.Ids, slices.Clone(request.Ids)
	response.Checksum, _ = answer.SumLookupMany(request, slices.Repeat([]int{8}, len(request.Tables)), response)
	if h.Fault == "damaged" {
		response.Values[0] ^= 1
	}
	return nil
}

func TestReaderScenarios(t *testing.T)                      { testReaderScenarios(t, false) }
func TestReaderScenariosOverDirectConnections(t *testing.T) { testReaderScenarios(t, true) }

func testReaderScenarios(t *testing.T, directly bool) {
	var file struct {
		Scenarios []struct {
			Name     string
			Hosts    []scenarioHost
			Hedge    bool
			Answered []uint32
			Calls    int64
		}
	}
	text, err := os.ReadFile("../api/testdata/reader_scenarios.json")
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err != nil {
		t.Fatal(err)
	}
	ids := make([]uint64, 100)
	for i := range ids {
		ids[i] = uint64(i)
	}
	for _, scenario := range file.Scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			var calls atomic.Int64
			reader := &Reader{connections: &connections{}, release: "base"}
			reader.routes.Store(scenarioRoutes(t, scenario.Hosts, &calls, directly))
			reader.SetHedge(time.Hour)
			if scenario.Hedge {
				reader.SetHedge(DefaultHedge)
			}
			all, err := reader.LookupMany(t.Context(), []Query{{"users", ids}, {"items", ids}})
			// A call that was overtaken may not have started yet.
			for end := time.Now().Add(10 * time.Second); calls.Load() < scenario.Calls && time.Now().Before(end); {
				time.Sleep(time.Millisecond)
			}
			if calls.Load() != scenario.Calls || (err == nil) != (len(scenario.Answered) == 4) {
				t.Errorf("%d calls gave %v", calls.Load(), err)
			}
			for _, rows := range all {
				for i, id := range ids {
					want := slices.Contains(scenario.Answered, scenarioPartition(rows.Table.Name, id))
					if (rows.Hosts[i] != "") != want || want && answer.Word(rows.Values, i) != id {
						t.Fatalf("row %d of %s is %x, from %q: %v", id, rows.Table.Name, rows.Value(i), rows.Hosts[i], err)
					}
				}
			}
		})
	}
}

func scenarioRoutes(t *testing.T, hosts []scenarioHost, calls *atomic.Int64, directly bool) *routes {
	view := &routes{tables: []Table{scenarioTable("users"), scenarioTable("items")}, holders: make([][]*server, 4)}
	view.refusing = map[string]map[*server]bool{"base": {}}
	for _, host := range hosts {
		// The interceptor answers by itself, so nothing is ever dialled.
		options := []grpc.DialOption{grpc.WithChainUnaryInterceptor(
			func(ctx context.Context, _ string, request, response any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
				calls.Add(1)
				return host.answer(ctx, request.(*freshetv1.LookupManyRequest), response.(*freshetv1.LookupManyResponse))
			})}
		connection, err := dial(trust.Host, "stand-in", options)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		for range max(host.Copies, 1) {
			listing := &server{connection: connection, options: options}
			if directly {
				listing.direct = host.connectDirectly(t, calls)
			}
			listing.ready.Store(!host.Doubted)
			view.refusing["base"][listing] = host.OtherModel
			for p := range view.holders {
				if host.Holds == nil || slices.Contains(host.Holds, uint32(p)) {
					view.holders[p] = append(view.holders[p], listing)
				}
			}
		}
	}
	return view
}

// connectDirectly returns a pool that has one idle connection to the host.
func (h scenarioHost) connectDirectly(t *testing.T, calls *atomic.Int64) *direct.Pool {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	pool := direct.NewPool(direct.Target{Address: listener.Addr().String(), ClusterID: func() string { return "" }})
	t.Cleanup(pool.Close)
	pool.Grow("users")
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	go h.serveDirectly(t.Context(), conn, calls)
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(time.Millisecond) {
		if _, err := pool.LookupMany(t.Context(), new(freshetv1.LookupManyRequest)); err == nil {
			return pool
		}
	}
	t.Fatal("the pool has no connection")
	return nil
}

// serveDirectly answers a lookup of no rows whatever the host's fault, and does not count it.
func (h scenarioHost) serveDirectly(ctx context.Context, conn net.Conn, calls *atomic.Int64) {
	defer conn.Close()
	var broken error
	read := func(size int) []byte {
		data := make([]byte, size)
		_, err := io.ReadFull(conn, data)
		broken = errors.Join(broken, err)
		return data
	}
	read(len(direct.Preface))
	for {
		request, response := new(freshetv1.LookupManyRequest), new(freshetv1.LookupManyResponse)
		_, size := direct.Sizes(read(direct.HeaderBytes))
		if proto.Unmarshal(read(size), request) != nil || broken != nil {
			return
		}
		var refusal error
		if len(request.Ids) > 0 {
			calls.Add(1)
			refusal = h.answer(ctx, request, response)
		}
		frame := append(make([]byte, direct.HeaderBytes), response.Values...)
		response.Values = nil
		frame, _ = direct.Finish(frame, response)
		if refusal != nil {
			frame, _ = direct.Refusal(refusal)
		}
		_, broken = conn.Write(frame)
	}
}
