package host

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/admission"
	"github.com/larkfeed/freshet/internal/network/direct"
	"github.com/larkfeed/freshet/internal/node/lookup"
)

func (r *region) metric(address, name string) float64 {
	response, err := http.Get("http://" + address + "/metrics")
	r.check(err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if text, found := strings.CutPrefix(lines.Text(), name+" "); found {
			value, err := strconv.ParseFloat(text, 64)
			r.check(err)
			return value
		}
	}
	return 0
}

// valve is a connection whose reading can be held up.
type valve struct {
	net.Conn
	shut *sync.RWMutex
}

func (v valve) Read(into []byte) (int, error) {
	v.shut.RLock()
	defer v.shut.RUnlock()
	return v.Conn.Read(into[:min(len(into), 1<<10)])
}

const (
	answered = "freshet_lookup_rows_total"
	refused  = `freshet_lookup_failures_total{code="ResourceExhausted"}`
	unsent   = "freshet_lookup_unsent_bytes"
)

// clog has a new client ask for a layer many times and read no answer. It returns once the
// host has dealt with every call, and the function that it returns breaks the connection.
func (r *region) clog(address string, calls int) (end func()) {
	var shut sync.RWMutex
	var conn net.Conn
	host, err := client.DialHost(r.Context(), address, grpc.WithContextDialer(func(ctx context.Context, _ string) (_ net.Conn, err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", address)
		return valve{conn, &shut}, err
	}))
	r.check(err)
	var callers sync.WaitGroup
	callers.Go(shut.Lock) // once the read that is under way has returned
	dealt := func() int { return int(r.metric(address, answered) + r.metric(address, refused)) }
	before := dealt()
	for range calls {
		callers.Go(func() { _, _ = host.Lookup(r.Context(), "tower", []uint64{1}) })
	}
	end = sync.OnceFunc(func() {
		conn.Close()
		shut.Unlock()
		host.Close()
		callers.Wait()
	})
	r.Cleanup(end)
	r.await(func() error {
		if got := dealt() - before; got < calls {
			return fmt.Errorf("the host has dealt with %d of %d calls", got, calls)
		}
		return nil
	})
	return end
}

// It is not parallel, since it weighs the heap.
func TestClientsThatDoNotReadCostLookupsAndNotTheHost(t *testing.T) {
	r := newRegion(t)
	layer := bytes.Repeat([]byte{1, 2}, 4<<20)
	r.publish(tower, map[uint64][]byte{1: layer})
	options := r.hostOptions(whole)
	host, _ := r.startHost(options)
	r.await(r.holds(host, "tower", map[uint64][]byte{1: layer}))
	heap := func() int {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return int(memory.HeapAlloc)
	}

	before, asked := heap(), 2*lookup.UnsentBytes/len(layer)
	ends := []func(){r.clog(options.Listen, asked), r.clog(options.Listen, asked)}
	if grown := heap() - before; grown > lookup.UnsentBytes {
		t.Fatalf("two clients that read nothing took %d MB", grown>>20)
	}
	r.publish(items, model(100, 1))
	r.await(r.holds(host, "items", model(100, 1)))

	// However many such clients come, each finds room at the cost of the others, and so does one that reads.
	for range 12 {
		ends = append(ends, r.clog(options.Listen, 8))
		r.check(r.holds(host, "items", model(100, 1))())
	}
	if r.metric(options.Listen, `freshet_evictions_total{excess="unread answers"}`) == 0 {
		t.Error("the room was never full")
	}

	for _, end := range ends {
		end()
	}
	r.await(func() error {
		_, err := host.Lookup(t.Context(), "items", []uint64{1})
		return err
	})
	r.await(func() error {
		// gRPC's idle workers hold on to their last connections, so each needs a new call.
		err := r.holds(host, "items", model(100, 1))()
		if runtime.GC(); r.metric(options.Listen, unsent) > 0 {
			return errors.New("the room of broken connections has not come back")
		}
		return err
	})
}

// A host evicts others before it refuses a modest client, so the test puts the host's refusal in place of its answers.
func TestAReaderTurnsFromAnOverloadedHostToAnother(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	full := r.hostOptions(whole)
	for _, options := range []Options{full, r.hostOptions(whole)} {
		host, _ := r.startHost(options)
		r.await(r.holds(host, "items", nil))
	}
	var overloaded atomic.Bool
	var refusals atomic.Int64
	refuse := func(ctx context.Context, method string, request, answer any, to *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if overloaded.Load() && method == freshetv1.LookupService_LookupMany_FullMethodName && strings.HasSuffix(to.Target(), full.Listen) {
			refusals.Add(1)
			return admission.ErrUnsent
		}
		return invoke(ctx, method, request, answer, to, options...)
	}
	reader, err := client.NewReader(r.Context(), r.relays[:], grpc.WithChainUnaryInterceptor(refuse))
	r.check(err)
	defer reader.Close()
	reader.SetHedge(time.Hour) // so that only a refusal can turn it

	answeredBy := map[string]bool{}
	r.await(func() error {
		rows, err := reader.Lookup(r.Context(), "items", []uint64{1})
		if err != nil {
			return err
		}
		answeredBy[rows.Hosts[0]] = true
		if len(answeredBy) < 2 {
			return errors.New("the reader knows of only one host")
		}
		return nil
	})
	overloaded.Store(true)
	r.await(func() error {
		_, err := reader.Lookup(r.Context(), "items", []uint64{1})
		r.check(err)
		if refusals.Load() == 0 {
			return fmt.Errorf("the reader has not tried %s", full.Listen)
		}
		return nil
	})
}

func TestAHostReadsNoRowForACallerThatHasGone(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	options := r.hostOptions(whole)
	host, _ := r.startHost(options)
	r.await(r.holds(host, "items", nil))
	pool := direct.NewPool(direct.Target{Address: options.Listen, ClusterID: func() string { return "" }})
	defer pool.Close()
	request := &freshetv1.LookupManyRequest{Tables: []string{"items"}, Counts: []uint32{50_000}, Ids: make([]byte, 8*50_000)}
	r.await(func() error {
		pool.Grow("items")
		_, err := pool.LookupMany(t.Context(), request)
		return err
	})
	request.TimeoutUs = 1
	r.await(func() error { // once in a while a host may get to a call within a microsecond
		before := r.metric(options.Listen, answered)
		_, err := pool.LookupMany(t.Context(), request)
		if read := r.metric(options.Listen, answered) - before; status.Code(err) != codes.DeadlineExceeded || read > 0 {
			return fmt.Errorf("it read %v rows, and the error is %w", read, err)
		}
		return nil
	})
}
