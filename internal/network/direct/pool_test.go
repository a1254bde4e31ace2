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

// poolFor returns a pool for europe. Its host has the holder's certificate, answers a connection's first call, and then sends only what comes from later.
func poolFor(t *testing.T, holder trust.Identity, later <-chan []byte) *Pool {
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
			answer(t.Context(), conn, later)
		}
	}()
	pool := NewPool(Target{
		Address: listener.Addr().String(), Region: "europe",
		Credentials: issue(trust.Identity{Role: trust.Reader}), ClusterID: func() string { return "" },
	})
	t.Cleanup(pool.Close)
	return pool
}

func answer(ctx context.Context, conn net.Conn, later <-chan []byte) {
	defer conn.Close()
	go io.Copy(io.Discard, conn)
	for next := answerWith(""); ; {
		_, _ = conn.Write(next)
		select {
		case next = <-later:
		case <-ctx.Done():
			return
		}
	}
}

func answerWith(values string) []byte {
	return must(Finish(append(make([]byte, HeaderBytes), values...), &freshetv1.LookupManyResponse{Region: "europe"}))
}

func connectedPool(t *testing.T) (*Pool, chan<- []byte) {
	later := make(chan []byte, 1)
	pool := poolFor(t, trust.Identity{Role: trust.Host, Site: "europe"}, later)
	pool.idle, pool.open = []*connection{must(pool.dial("users"))}, 1
	return pool, later
}

func TestAPoolTakesOnlyAHostOfItsRegion(t *testing.T) {
	for holder, wanted := range map[trust.Identity]bool{
		{Role: trust.Host, Site: "europe"}:                 true,
		{Role: trust.Host, Site: "asia"}:                   false,
		{Role: trust.Origin, Site: "europe", Name: "node"}: false,
	} {
		if _, err := poolFor(t, holder, nil).dial("users"); (err == nil) != wanted {
			t.Errorf("%v: %v", holder, err)
		}
	}
}

// Its answer could otherwise be taken for that of the next call.
func TestAnAbandonedCallHoldsItsConnectionUntilItIsAnswered(t *testing.T) {
	pool, host := connectedPool(t)
	abandoned := pool.Begin(&freshetv1.LookupManyRequest{})
	abandoned.Send()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err := abandoned.Finish(ctx)
	if !errors.Is(err, ErrNoConnection) || pool.Begin(&freshetv1.LookupManyRequest{}) != nil {
		t.Fatalf("got %v, or the connection is idle", err)
	}
	host <- answerWith("first")
	var next *Call
	for end := time.Now().Add(time.Minute); next == nil && time.Now().Before(end); time.Sleep(time.Millisecond) {
		next = pool.Begin(&freshetv1.LookupManyRequest{})
	}
	if next == nil {
		t.Fatal("the connection was not kept")
	}
	host <- answerWith("second")
	if got := must(next.Finish(t.Context())).Values; string(got) != "second" {
		t.Errorf("the next call got %q", got)
	}
}

func TestAnAnswerIsWholeWhereverTheWaitForItRanOut(t *testing.T) {
	pool, host := connectedPool(t)
	frame := answerWith("values")
	for cut := range frame {
		call := pool.Begin(&freshetv1.LookupManyRequest{})
		host <- frame[:cut]
		soon := time.Now().Add(10 * time.Millisecond)
		if !call.Send() || call.Await(soon, soon) {
			t.Fatalf("the call was not sent, or was answered by %d bytes", cut)
		}
		host <- frame[cut:]
		if got := must(call.Finish(t.Context())).Values; string(got) != "values" {
			t.Errorf("cut at %d, the values are %q", cut, got)
		}
	}
}
