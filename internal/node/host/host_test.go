package host

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func (r *region) dial(address string) freshetv1.LookupServiceClient {
	return freshetv1.NewLookupServiceClient(r.connect(address))
}

func (r *region) connect(address string) *grpc.ClientConn {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.check(err)
	r.Cleanup(func() { connection.Close() })
	return connection
}

func (r *region) readyz(address string) int {
	response, err := http.Get("http://" + address + "/readyz")
	r.check(err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestLookupsAnswerInTheOrderAsked(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	values := model(20_000, 1) // more than a page for each partition
	written := r.publish(items, values)
	deleted := r.publish(items, map[uint64][]byte{5: nil})
	delete(values, 5)
	host, _ := r.startHost(r.hostOptions(whole))
	r.await(r.holds(host, "items", values))

	ids := []uint64{7, 1 << 60, 3, 7, 5, 19_999}
	for _, before := range [][]uint64{nil, {1, 2, 3, 4, 6, 8}} { // nothing of one answer may show in the next
		_, err := host.Lookup(t.Context(), "items", before)
		r.check(err)
		rows, err := host.Lookup(t.Context(), "items", ids)
		r.check(err)
		for i, id := range ids {
			want, got := values[id], rows.Values[i*items.Width():][:items.Width()]
			right := rows.Found[i] && rows.Versions[i] == written && bytes.Equal(got, want)
			if want == nil {
				right = !rows.Found[i] && bytes.Equal(got, make([]byte, len(got))) && (id != 5 || rows.Versions[i] >= deleted)
			}
			if !right {
				t.Errorf("row %d: found %v at version %d: %x", id, rows.Found[i], rows.Versions[i], got)
			}
		}
	}
}

func TestOneLookupTakesManyTablesFromManyShards(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	published := map[string]map[uint64][]byte{"items": model(50, 1), "tower": {1: {1, 2, 3, 4}, 2: {5, 6}}}
	r.publish(items, published["items"])
	r.publish(tower, published["tower"])
	for index := range 2 {
		r.startHost(r.hostOptions(partition.Shard{Index: index, Count: 2}))
	}
	reader, err := client.NewReader(t.Context(), r.relays[:])
	r.check(err)
	defer reader.Close()
	queries := []client.Query{
		{Table: "items", IDs: []uint64{7, 99, 3, 7, 20, 21, 22}}, {Table: "tower", IDs: []uint64{2, 9, 1}}, {Table: "items"},
		{Table: "items", IDs: make([]uint64, freshetv1.MaxLookupRows)}, // so that one host needs two calls
		{Table: "tower", IDs: []uint64{1}},
	}
	var all []*client.Rows
	r.await(func() (err error) {
		all, err = reader.LookupMany(t.Context(), queries)
		return err
	})
	for q, query := range queries {
		for i, id := range query.IDs {
			if want := published[query.Table][id]; !bytes.Equal(all[q].Value(i), want) || all[q].Found[i] != (want != nil) {
				t.Fatalf("query %d has %x for row %d, want %x", q, all[q].Value(i), id, want)
			}
		}
	}
}

func TestTheCallForOneTableHasItsOwnChecksum(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	r.publish(items, model(3, 1))
	r.publish(tower, map[uint64][]byte{1: {1, 2}})
	options := r.hostOptions(whole)
	host, _ := r.startHost(options)
	r.await(func() error { return host.Ready(t.Context()) })
	for _, table := range []string{"items", "tower"} {
		request := &freshetv1.LookupRequest{Table: table, Ids: []uint64{9, 1}}
		response, err := r.dial(options.Listen).Lookup(t.Context(), request)
		r.check(err)
		if err := answer.CheckLookup(request, response); err != nil || response.Found[0] || !response.Found[1] {
			t.Errorf("%s: found %v: %v", table, response.Found, err)
		}
		for field, flip := range map[string]func(){
			"value":    func() { response.Values[0] ^= 1 },
			"version":  func() { response.Versions[1] ^= 1 },
			"found":    func() { response.Found[0] = !response.Found[0] },
			"good_for": func() { response.GoodFor.Nanos ^= 1 },
			"id":       func() { request.Ids[0] ^= 1 },
			"table":    func() { request.Table = string(request.Table[0]^1) + request.Table[1:] },
		} {
			flip()
			if answer.CheckLookup(request, response) == nil {
				t.Errorf("%s: the checksum does not cover the %s", table, field)
			}
			flip()
		}
	}
}

func TestNoRowIsTornOrGoesBackWhileRowsChange(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	host, _ := r.startHost(r.hostOptions(whole))
	first := r.publish(items, model(8, 0))
	r.await(r.holds(host, "items", model(8, 0)))
	r.run(func(ctx context.Context) error {
		for salt := byte(1); ctx.Err() == nil; salt++ {
			r.publish(items, model(8, salt))
		}
		return nil
	})
	ids, last := []uint64{0, 1, 2, 3, 4, 5, 6, 7}, make([]uint64, 8)
	for changes := 0; changes < 30; {
		rows, err := host.Lookup(t.Context(), "items", ids)
		r.check(err)
		for i, version := range rows.Versions {
			if want := model(8, byte(version-first))[ids[i]]; version < last[i] || !bytes.Equal(rows.Value(i), want) {
				t.Fatalf("row %d at version %d, after %d: %x", i, version, last[i], rows.Value(i))
			}
		}
		if !slices.Equal(last, rows.Versions) {
			last, changes = rows.Versions, changes+1
		}
	}
}

func TestLayersAreServedWholeUpToTheLimit(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	layers := map[uint64][]byte{1: bytes.Repeat([]byte{1, 2, 3, 4}, freshetv1.MaxLookupBytes/4/8), 2: {5, 6}, 3: {7, 8, 9, 10}}
	r.publish(tower, layers)
	host, _ := r.startHost(r.hostOptions(whole))
	r.await(func() error { return host.Ready(t.Context()) })
	r.await(r.holds(host, "tower", layers))
	largest := slices.Repeat([]uint64{1}, 8)
	for _, ids := range [][]uint64{largest, {3, 9, 2}} {
		rows, err := host.Lookup(t.Context(), "tower", ids)
		r.check(err)
		for i, id := range ids {
			if !bytes.Equal(rows.Value(i), layers[id]) {
				t.Errorf("layer %d has %d bytes, or the wrong ones", id, len(rows.Value(i)))
			}
		}
	}
	if _, err := host.Lookup(t.Context(), "tower", append(largest, 2)); status.Code(err) != codes.InvalidArgument {
		t.Errorf("an oversized answer gave %v", err)
	}
}

func TestThePartsOfAScanMakeUpTheTable(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	values := model(1000, 1)
	for _, key := range []row.Key{0, math.MaxUint64/3 - 1, math.MaxUint64 / 3, math.MaxUint64} {
		values[items.ID(key)] = values[1]
	}
	r.publish(items, values)
	host, _ := r.startHost(r.hostOptions(whole))
	r.await(r.holds(host, "items", values))
	for index := range uint32(3) {
		part := client.Part{Index: index, Count: 3}
		for page, err := range host.ScanPart(t.Context(), "items", part) {
			r.check(err)
			for _, id := range page.IDs {
				if values[id] == nil || !part.Holds(page.Table, id) {
					t.Errorf("row %d came twice, or is not of part %d", id, index)
				}
				delete(values, id)
			}
		}
	}
	if len(values) > 0 {
		t.Errorf("%d rows were in no part", len(values))
	}
}

func TestBadRequestsSayWhatIsWrong(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	options := r.hostOptions(partition.Shard{Index: 1, Count: 2})
	host, _ := r.startHost(options)
	r.await(r.holds(host, "items", nil)) // until it is ready, a host cannot say that a table is unknown
	service := r.dial(options.Listen)
	lookup := func(table string, ids ...uint64) error {
		_, err := service.Lookup(t.Context(), &freshetv1.LookupRequest{Table: table, Ids: ids})
		return err
	}
	many := func(tables []string, idBytes int, counts ...uint32) error {
		_, err := service.LookupMany(t.Context(), &freshetv1.LookupManyRequest{Tables: tables, Counts: counts, Ids: make([]byte, idBytes)})
		return err
	}
	startOfPartition0 := make([]byte, 16)
	_, badToken := service.Scan(t.Context(), &freshetv1.ScanRequest{Table: "items", PageToken: startOfPartition0})
	_, badPart := service.Scan(t.Context(), &freshetv1.ScanRequest{Table: "items", Part: 2, Parts: 2})
	for _, test := range []struct {
		err  error
		code codes.Code
		text string
	}{
		{lookup("item", 1), codes.NotFound, `use one of ["items" "tower"]`},
		{lookup("items", items.ID(0)), codes.FailedPrecondition, "in partition 0, outside shard 1/2"},
		{lookup("items", make([]uint64, freshetv1.MaxLookupRows+1)...), codes.InvalidArgument, "at most 65536"},
		{many(nil, 0), codes.InvalidArgument, "name from 1 to 256"},
		{many([]string{"items", "tower"}, 8, 1), codes.InvalidArgument, "give one for each"},
		{many([]string{"items"}, 15, 2), codes.InvalidArgument, "give 8 bytes for each"},
		{many([]string{"items", "item"}, 0, 0, 0), codes.NotFound, `"item" is unknown`},
		{badToken, codes.InvalidArgument, "page_token"},
		{badPart, codes.InvalidArgument, "no such part"},
	} {
		if status.Code(test.err) != test.code || !strings.Contains(test.err.Error(), test.text) {
			t.Errorf("got %v, want %v with %s", test.err, test.code, test.text)
		}
	}
}

func TestAHostLearnsOfANewTable(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	options := r.hostOptions(whole)
	r.startHost(options)
	r.origin.Learn(&catalog.Catalog{Tables: map[string]row.Table{"users": row.NewTable("users", row.FP32, 4)}})
	service := r.dial(options.Listen)
	r.await(func() error {
		_, err := service.Lookup(t.Context(), &freshetv1.LookupRequest{Table: "users", Ids: []uint64{1}})
		return err
	})
}

func TestAHostRestartsWhileItsNamedRelayIsDown(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	r.publish(items, model(100, 1))
	options := r.hostOptions(whole)
	host, stop := r.startHost(options)
	r.await(r.holds(host, "items", model(100, 1)))
	if code := r.readyz(options.Listen); code != http.StatusOK {
		t.Errorf("/readyz of a ready host is %d", code)
	}
	stop()
	r.stopRelay[0]()
	r.publish(items, model(100, 2))
	host, _ = r.startHost(options)
	r.await(r.holds(host, "items", model(100, 2)))
}

func TestAHostWithNoRelayRefuses(t *testing.T) {
	t.Parallel()
	r := &region{TB: t, relays: [2]string{"127.0.0.1:1"}}
	options := r.hostOptions(whole)
	r.run(func(ctx context.Context) error { return Run(ctx, options) })
	r.await(func() error {
		_, err := client.DialHost(t.Context(), options.Listen)
		if refusal, ok := errors.AsType[*client.NotReadyError](err); !ok || !strings.Contains(refusal.Reason, options.Relay) {
			return fmt.Errorf("want a refusal that names the relay, got %v", err)
		}
		return nil
	})
	if code := r.readyz(options.Listen); code != http.StatusServiceUnavailable {
		t.Errorf("/readyz is %d", code)
	}
}

func TestAHostRefusesToStartWrongly(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	options := r.hostOptions(partition.Shard{Index: 0, Count: 2})
	_, stop := r.startHost(options)
	options.Listen = "127.0.0.1:0"
	if err := Run(t.Context(), options); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("a folder in use gave %v", err)
	}
	stop()
	for want, change := range map[string]func(*Options){
		`belongs to host "europe, shard 0/2"`: func(o *Options) { o.Shard.Index = 1 },
		`not a relay of "asia"`:               func(o *Options) { o.Region = "asia" },
		"--shard":                             func(o *Options) { o.Shard.Count = partitions + 1 },
		"--relay":                             func(o *Options) { o.Relay = "nowhere" },
		"--advertise":                         func(o *Options) { o.Advertise = "nowhere" },
	} {
		wrong := options
		change(&wrong)
		if err := Run(t.Context(), wrong); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestOneClientCannotPileUpCalls(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	options := r.hostOptions(whole)
	r.startHost(options)
	health := grpc_health_v1.NewHealthClient(r.connect(options.Listen))
	call := func(ctx context.Context) error { // a watch stays open until its context ends
		watch, err := health.Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
		if err == nil {
			_, err = watch.Recv()
		}
		return err
	}
	open, release := context.WithCancel(t.Context())
	for range port.CallsPerConnection {
		r.check(call(open))
	}
	brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := call(brief); status.Code(err) != codes.DeadlineExceeded {
		t.Errorf("a call over the limit got %v", err)
	}
	release()
	r.check(call(t.Context()))
}
