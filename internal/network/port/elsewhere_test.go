package port_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/sites"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// dialAsAFeed stands for a client whose system or NAT has happened to give it a feed's source port.
func dialAsAFeed(ctx context.Context, address string) (net.Conn, error) {
	for {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{Port: port.FeedPort()}}).DialContext(ctx, "tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) {
			return conn, err
		}
	}
}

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

	web := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dialAsAFeed(ctx, address) }}
	answer, err := (&http.Client{Transport: web}).Get("http://" + p.Address() + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if text, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusForbidden || !strings.Contains(string(text), "run this in its site") {
		t.Errorf("HTTP got %s: %s", answer.Status, text)
	}
	connection, err := trust.Dial(trust.Origin, p.Address(), time.Minute, grpc.WithContextDialer(dialAsAFeed))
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
	limited, cancel := context.WithTimeout(ctx, 2*time.Second) // its next connection gets no answer
	defer cancel()
	if _, err := health.Check(limited, &grpc_health_v1.HealthCheckRequest{}); err == nil {
		t.Error("a caller of another site is still served")
	}
}
