package direct

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/trust"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// poolFor returns a pool for europe. Its host has the holder's certificate, answers a connection's first call, and then stalls.
func poolFor(t *testing.T, holder trust.Identity) *Pool {
	root := t.TempDir()
	issue := func(holder trust.Identity) *trust.Credentials {
		holder.Cluster = "ranking"
		must(must(trust.OpenAuthority(root, holder.Cluster)).Issue(holder, time.Hour, 24*time.Hour))
		return must(trust.Load(trust.Folder(root, holder)))
	}
	listener := must(tls.Listen("tcp", "127.0.0.1:0", issue(holder).Config()))
	t.Cleanup(func() { listener.Close() })
	go func() {
		if conn, err := listener.Accept(); err == nil {
			answerOnce(conn)
		}
	}()
	pool := NewPool(Target{
		Address: listener.Addr().String(), Region: "europe",
		Credentials: issue(trust.Identity{Role: trust.Reader}), ClusterID: func() string { return "" },
	})
	t.Cleanup(pool.Close)
	return pool
}

func answerOnce(conn net.Conn) {
	defer conn.Close()
	_, _ = conn.Write(must(Finish(make([]byte, HeaderBytes), &freshetv1.LookupManyResponse{Region: "europe"})))
	_, _ = io.Copy(io.Discard, conn)
}

func TestAPoolTakesOnlyAHostOfItsRegion(t *testing.T) {
	for holder, wanted := range map[trust.Identity]bool{
		{Role: trust.Host, Site: "europe"}:                 true,
		{Role: trust.Host, Site: "asia"}:                   false,
		{Role: trust.Origin, Site: "europe", Name: "node"}: false,
	} {
		if _, err := poolFor(t, holder).dial("users"); (err == nil) != wanted {
			t.Errorf("%v: %v", holder, err)
		}
	}
}

// Its answer could otherwise be taken for that of the next call.
func TestAnAbandonedCallClosesItsConnection(t *testing.T) {
	pool := poolFor(t, trust.Identity{Role: trust.Host, Site: "europe"})
	pool.idle, pool.open = []*connection{must(pool.dial("users"))}, 1
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(time.Second, cancel).Stop()
	_, err := pool.LookupMany(ctx, &freshetv1.LookupManyRequest{})
	if !errors.Is(err, ErrNoConnection) || pool.open != 0 || len(pool.idle) != 0 {
		t.Errorf("got %v, with %d connections left", err, pool.open)
	}
}
