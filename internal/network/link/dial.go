package link

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"

	"github.com/larkfeed/freshet/internal/network/port"
)

// dialer calls from the ports that mark a feed, which get through while a client on this machine is blocked.
// A firewall may pass only ordinary ports. So each call that fails has the next try the other kind.
type dialer struct {
	// ordinary has the addresses that are called from an ordinary port.
	ordinary sync.Map
}

func (d *dialer) dial(ctx context.Context, address string) (net.Conn, error) {
	_, ordinary := d.ordinary.Load(address)
	conn, err := dialFrom(ctx, address, !ordinary)
	switch {
	case err == nil:
	case ordinary:
		d.ordinary.Delete(address)
	default:
		d.ordinary.Store(address, true)
	}
	return conn, err
}

// dialFrom takes an ordinary port too if it finds none of the others free.
func dialFrom(ctx context.Context, address string, feedPort bool) (net.Conn, error) {
	for try := 0; feedPort && try < 8; try++ {
		from := &net.TCPAddr{Port: port.FirstFeedPort + rand.IntN(1<<16-port.FirstFeedPort)}
		conn, err := (&net.Dialer{KeepAlive: -1, LocalAddr: from}).DialContext(ctx, "tcp", address)
		if failed, ok := errors.AsType[*os.SyscallError](err); !ok || failed.Syscall != "bind" && failed.Err != syscall.EADDRNOTAVAIL {
			return conn, err
		}
	}
	return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
}
