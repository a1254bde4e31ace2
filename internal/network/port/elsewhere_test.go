package port_test

import (
	"context"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/sites"
	"github.com/larkfeed/freshet/internal/network/trust"
)

func TestAClientOfAnotherSiteIsToldWhereToRun(t *testing.T) {
	p, err := port.Listen("127.0.0.1:0", port.Security{})
	if err != nil {
		t.Fatal(err)
	}
	var charged atomic.Int64
	p.Sites, p.Charge = sites.NewMap("training"), func(_ string, bytes int) { charged.Add(int64(bytes)) }
	p.Sites.Set([]sites.Site{{Name: "europe", Networks: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}}})
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- p.Serve(ctx) }()
	defer func() { stop(); <-served }()
	for loopback := netip.MustParseAddr("127.0.0.1"); p.Sites.Place(loopback, loopback) == p.Sites.Own(); {
		time.Sleep(time.Millisecond)
	}

	answer, err := http.Get("http://" + p.Address() + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if text, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusForbidden || !strings.Contains(string(text), "run this in its site") {
		t.Errorf("HTTP got %s: %s", answer.Status, text)
	}
	connection, err := trust.Dial(trust.Origin, p.Address(), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if _, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{}); !trust.Misdirected(err) {
		t.Errorf("gRPC got %v", err)
	}
	if charged.Load() == 0 {
		t.Error("the refusals were charged to no link")
	}
}

// A host learns where the sites are from its relays, which may be silent when it starts.
func TestACallerThatCameBeforeTheSitesWereKnownIsRefusedAfterwards(t *testing.T) {
	p, err := port.Listen("127.0.0.1:0", port.Security{})
	if err != nil {
		t.Fatal(err)
	}
	p.Sites = sites.NewMap("europe")
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- p.Serve(ctx) }()
	defer func() { stop(); <-served }()
	connection, err := trust.Dial(trust.Host, p.Address(), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	health := grpc_health_v1.NewHealthClient(connection)
	if _, err := health.Check(ctx, &grpc_health_v1.HealthCheckRequest{}); err != nil {
		t.Fatal(err)
	}

	p.Sites.Set([]sites.Site{{Name: "training", Networks: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}}})
	for loopback := netip.MustParseAddr("127.0.0.1"); p.Sites.Place(loopback, loopback) == p.Sites.Own(); {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(time.Second)
	if _, err := health.Check(ctx, &grpc_health_v1.HealthCheckRequest{}); err == nil {
		t.Error("a caller of another site is still served")
	}
}
