package e2e

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/larkfeed/freshet/client"
)

// gRPC has one connection to a host, so a second is a direct one. Only the dialer can make either, since the address leads nowhere.
func TestACallersDialerOpensDirectConnectionsToo(t *testing.T) {
	plan := smallest()
	plan.TLS = false
	c := start(t, plan)
	var connections atomic.Int64
	dialer := client.Dialer(func(ctx context.Context, _ string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", c.Hosts[0].Address)
		if err == nil {
			connections.Add(1)
		}
		return connection, err
	})
	var host *client.Host
	c.await(func() (err error) {
		connections.Store(0)
		host, err = client.DialHost(c.ctx, "127.0.0.1:0", dialer)
		return err
	})
	defer host.Close()
	c.await(func() error {
		_, err := host.Lookup(c.ctx, "users", []uint64{7})
		if err == nil && connections.Load() < 2 {
			return errors.New("there is no direct connection")
		}
		return err
	})
}
