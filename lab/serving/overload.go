package serving

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/lab/traffic"
)

const (
	floodCallers = 256
	floodRows    = 5000
	// slowBytes is what a client behind a slow network reads in a second.
	slowBytes = 5e6
	// refusedPause is how long a caller waits after a failure, as if it had gone to another host.
	refusedPause = 100 * time.Millisecond
)

// measureOverload asks the host for more than its cores, and then its network, can give.
func (b *bench) measureOverload(ctx context.Context) error {
	slow := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return slowConn{conn}, err
	})
	for range b.Rounds {
		if err := errors.Join(b.overload(ctx, "fast clients"), b.overload(ctx, "slow clients", slow)); err != nil {
			return err
		}
	}
	return nil
}

type slowConn struct{ net.Conn }

func (c slowConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	time.Sleep(time.Duration(n) * time.Second / slowBytes)
	return n, err
}

// overload floods the host while rows are published, and times how soon another client gets each.
func (b *bench) overload(ctx context.Context, name string, options ...grpc.DialOption) error {
	flooding, stop := context.WithTimeout(ctx, b.Length)
	defer stop()
	var callers errgroup.Group
	var answered, failed atomic.Int64
	for range b.Flooders {
		host, err := traffic.DialHost(ctx, b.node.Machine.Address, append(options, b.cluster.As.Reader)...)
		if err != nil {
			return err
		}
		defer host.Close()
		for range floodCallers {
			callers.Go(func() error { return b.flood(flooding, host, &answered, &failed) })
		}
	}
	var arrivals latencies
	var resident int64
	for flooding.Err() == nil {
		began := time.Now()
		if err := errors.Join(b.write(ctx, lookupRows), b.awaitLevel(ctx)); err != nil {
			return err
		}
		arrivals, resident = append(arrivals, time.Since(began)), max(resident, b.node.Usage().Resident)
	}
	err := callers.Wait()
	b.say("%s: %d lookups answered and %d failed, memory %.3f; another client saw a publish after %v, at worst %v", name,
		answered.Load(), failed.Load(), b.memory(resident), arrivals.quantile(0.5).Round(time.Millisecond), arrivals.quantile(1).Round(time.Millisecond))
	return err
}

// flood makes one lookup after another. They may fail, but must not be wrong.
func (b *bench) flood(ctx context.Context, host traffic.Reader, answered, failed *atomic.Int64) error {
	for {
		ids := b.model.draw(floodRows)
		answers, err := host.Lookup(ctx, table, ids)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			failed.Add(1)
			time.Sleep(refusedPause)
			continue
		}
		answered.Add(1)
		if _, err := b.model.check(ids, answers); err != nil {
			return err
		}
	}
}
