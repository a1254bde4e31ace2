package e2e

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/admission"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

const (
	lookupMethod = freshetv1.LookupService_Lookup_FullMethodName
	// servedWithin is far more than an answer takes. It is less than the ten seconds
	// after which a node drops a silent connection anyway, and would then answer.
	servedWithin = 8 * time.Second
)

// startHogged runs a cluster without the race detector, under which thousands of connections take a minute.
func startHogged(t *testing.T) cluster {
	plan := smallest()
	plan.Binary = plainBinary
	return start(t, plan)
}

// checkServed has a good reader use a new connection, from the hog's address and with its certificate. Nothing is tried twice.
func (c cluster) checkServed(despite string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, servedWithin)
	defer cancel()
	check := func(what string, err error) {
		c.t.Helper()
		if err != nil {
			c.t.Fatalf("%s, with %s: %v", what, despite, err)
		}
	}
	probe, err := http.NewRequestWithContext(ctx, "GET", "http://"+c.Hosts[0].Address+"/readyz", nil)
	c.must(err)
	probe.Close = true
	response, err := http.DefaultClient.Do(probe)
	check("/readyz", err)
	response.Body.Close()

	host, err := client.DialHost(ctx, c.Hosts[0].Address, c.As(trust.Reader))
	check("connecting", err)
	defer host.Close()
	for range 20 {
		_, err := host.Lookup(ctx, "items", make([]uint64, 100))
		check("a lookup", err)
	}
	for _, err := range host.Scan(ctx, "users") {
		check("a scan", err)
	}
}

func TestAReaderIsServedBesideCallsThatNeverEnd(t *testing.T) {
	c := startHogged(t)
	small := c.framed(&freshetv1.LookupRequest{Table: "items", Ids: make([]uint64, 100)})
	large := c.framed(&freshetv1.LookupRequest{Table: "items", Ids: make([]uint64, 20_000)})
	for _, attack := range []struct {
		name              string
		connections, each int
		method            string
		body              []byte
		whole             bool
	}{
		{"lookups with no request", 5, 256, lookupMethod, nil, false},
		{"lookups with no request, each on its own connection", 1280, 1, lookupMethod, nil, false},
		{"more of them than the host keeps", 24, 256, lookupMethod, nil, false},
		{"lookups with half a request", 5, 256, lookupMethod, small[:50], false},
		{"requests that are never ended", 5, 256, lookupMethod, small, false},
		{"scans with no request", 5, 256, freshetv1.LookupService_Scan_FullMethodName, nil, false},
		{"lookups in an unknown table", 5, 256, lookupMethod, c.framed(&freshetv1.LookupRequest{Table: "unknown"}), true},
		{"health watches", 24, 256, grpc_health_v1.Health_Watch_FullMethodName, c.framed(&grpc_health_v1.HealthCheckRequest{}), true},
		{"answers that are never read", 1, 256, lookupMethod, large, true},
		{"answers that are never read, on many connections", 64, 4, lookupMethod, large, true},
	} {
		hog := c.hog(c.Hosts[0])
		hog.calls(trust.Reader, attack.connections, attack.each, attack.method, attack.body, attack.whole)
		c.checkServed(attack.name)
		hog.leave()
	}
	c.awaitStatus(`europe-host-1: too many .*, such as from 127.0.0.1: find that client`)
}

func TestLargeRequestsDoNotSwellAHost(t *testing.T) {
	c := startHogged(t)
	host := c.Hosts[0]
	// The memory that Go has taken from the system never shrinks, so it shows the peak.
	const peak = "go_memstats_sys_bytes"
	before := c.metric(host, peak)
	checkMemory := func(after string) {
		grown := c.metric(host, peak) - before
		t.Logf("after %s the host has grown by %.0f MB", after, grown/1e6)
		if grown > 200e6 {
			t.Fatalf("%s took %.0f MB", after, grown/1e6)
		}
	}

	service := freshetv1.NewLookupServiceClient(c.dial(host.Address))
	for ids, want := range map[int]codes.Code{500_000: codes.ResourceExhausted, 70_000: codes.InvalidArgument} {
		request := &freshetv1.LookupRequest{Table: "items", Ids: make([]uint64, ids)}
		if _, err := service.Lookup(c.ctx, request); status.Code(err) != want {
			t.Errorf("a lookup of %d ids, by itself, got %v", ids, err)
		}
		var callers sync.WaitGroup
		for range 128 {
			callers.Go(func() {
				// A call is cancelled if too much of the others is buffered.
				if _, err := service.Lookup(c.ctx, request); status.Code(err) != want && status.Code(err) != codes.Canceled {
					t.Errorf("a lookup of %d ids got %v", ids, err)
				}
			})
		}
		callers.Wait()
		checkMemory(fmt.Sprintf("lookups of %d ids", ids))
	}

	largest := &freshetv1.LookupRequest{Table: "users", Ids: make([]uint64, freshetv1.MaxLookupRows)}
	_, err := service.Lookup(c.ctx, largest)
	c.must(err)
	c.hog(host).calls(trust.Reader, 24, 256, lookupMethod, c.framed(largest)[:120<<10], false)
	c.checkServed("large requests that are never finished")
	checkMemory("large requests that are never finished")
}

func TestNodesAreReachedPastIdleConnections(t *testing.T) {
	c := startHogged(t)
	trainer := newTrainer(c.publisher("trainer"))
	unproven, clients := admission.ConnectionLimits()
	many := min(12_000, clients*5/4) // this process has the same limit on descriptors as the nodes
	for name, opening := range map[string]string{
		"silent connections": "",
		"stalled handshakes": "\x16\x03\x01",
		"stalled requests":   "GET /readyz HTTP/1.1\r\n",
		"idle HTTP":          "GET /livez HTTP/1.1\r\nHost: a\r\n\r\n",
		"idle HTTP/2":        "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00",
		"stalled feeds":      "\xF5\x00\x40",
	} {
		hog := c.hog(c.Hosts[0])
		for range many {
			hog.connect(opening)
		}
		c.checkServed(name)
		c.await(func() error {
			if open := c.metric(c.Hosts[0], "process_open_fds"); int(open) > unproven+100 {
				return fmt.Errorf("with %s the host has %.0f descriptors open", name, open)
			}
			return nil
		})
		hog.leave()
	}

	// Raft and the feeds must make new connections to an origin node, and a host to a relay.
	hogs := []*hog{c.hog(c.Origins[0]), c.hog(c.Relays["europe"][0])}
	for _, hog := range hogs {
		for range unproven + 500 {
			hog.connect("GET /livez HTTP/1.1\r\nHost: a\r\n\r\n")
		}
	}
	for _, process := range []*local.Process{c.Origins[1], c.Hosts[0]} {
		process.Kill()
		c.must(process.Start())
	}
	c.awaitWhole()
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
}

func TestATrainerIsServedBesideIdleStreams(t *testing.T) {
	c := startHogged(t)
	early := newTrainer(c.publisher("early"))
	c.must(early.step(c.ctx))
	for _, node := range c.Origins {
		hog := c.hog(node)
		hog.calls(trust.Trainer, 2, 2500, freshetv1.PublishService_PublishToGroup_FullMethodName, nil, false)
		hog.calls(trust.Trainer, 2, 2500, freshetv1.PublishService_Publish_FullMethodName, nil, false)
		hog.calls(trust.Monitor, 2, 2500, freshetv1.PublishService_WatchLeaders_FullMethodName, c.framed(&freshetv1.WatchLeadersRequest{}), true)
		hog.calls(trust.Monitor, 1, 2500, freshetv1.OperatorService_Status_FullMethodName, c.framed(&freshetv1.StatusRequest{}), true)
	}
	c.must(early.step(c.ctx))
	c.awaitEqual(early)
	c.must(newTrainer(c.publisher("late")).step(c.ctx))
	c.awaitStatus(`too many open streams, such as from 127.0.0.1`)
}
