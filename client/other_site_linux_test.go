package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/sites"
)

// nodeOfAnotherSite returns the address of a port that places this machine in another site than its own.
func nodeOfAnotherSite(t *testing.T) string {
	p, err := port.Listen("127.0.0.1:0", port.Security{})
	if err != nil {
		t.Fatal(err)
	}
	p.Sites, p.Charge = sites.NewMap("training"), func(string, int) {}
	p.Sites.Set([]sites.Site{{Name: "europe", Networks: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}}})
	served := make(chan error)
	go func() { served <- p.Serve(t.Context()) }()
	t.Cleanup(func() { <-served })
	for !p.Sites.Known() {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(200 * time.Millisecond) // the filter follows the map
	return p.Address()
}

type countingConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c countingConn) Write(p []byte) (int, error) {
	c.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// It counts what the readers write. Their SYNs come on top, and no node can stop those.
func TestTheFirstTriesOfRefusedReadersFitInWhatABudgetLeavesSpare(t *testing.T) {
	const readers, spare = 20, 0.005 * 10 * 1e6 / 8 // the margin of one window at 1 Mbit/s
	var sent atomic.Int64
	count := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return countingConn{conn, &sent}, nil
	})
	relay := nodeOfAnotherSite(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var tries sync.WaitGroup
	for range readers {
		tries.Go(func() {
			if _, err := NewReader(ctx, []string{relay}, count, grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{}))); err == nil || !strings.Contains(err.Error(), "run this in its site") {
				t.Errorf("a reader got %v", err)
			}
		})
	}
	tries.Wait()
	if sent.Load() > spare {
		t.Errorf("%d readers sent %d bytes that no budget counts, and %.0f are spare", readers, sent.Load(), spare)
	}
}

func TestAClientThatIsIgnoredSuggestsWhy(t *testing.T) {
	node := []string{nodeOfAnotherSite(t)}
	impatient := grpc.WithConnectParams(grpc.ConnectParams{MinConnectTimeout: 200 * time.Millisecond})
	for name, options := range map[string][]grpc.DialOption{"its own deadline": nil, "that of the connection": {impatient}} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		var tries sync.WaitGroup
		var ofReader, ofPublisher error
		tries.Go(func() { _, ofReader = NewReader(ctx, node, options...) })
		tries.Go(func() { _, ofPublisher = NewPublisher(ctx, node, "trainer", options...) })
		tries.Wait()
		cancel()
		for _, err := range []error{ofReader, ofPublisher} {
			if err == nil || !strings.Contains(err.Error(), "run this in its site") {
				t.Errorf("at %s, a client got %v", name, err)
			}
		}
	}
}
