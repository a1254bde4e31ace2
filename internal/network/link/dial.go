package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"

	"github.com/larkfeed/freshet/internal/network/port"
)

// portTries is how many source ports one call tries to find free.
const portTries = 16

// dialFeed calls from a port that marks a feed, since a node ignores any other call from outside its site.
func dialFeed(ctx context.Context, address string) (conn net.Conn, err error) {
	for range portTries {
		conn, err = (&net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{Port: port.FeedPort()}}).DialContext(ctx, "tcp", address)
		if failed, ok := errors.AsType[*os.SyscallError](err); !ok || failed.Syscall != "bind" && failed.Err != syscall.EADDRNOTAVAIL {
			break
		}
	}
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		return nil, fmt.Errorf("%w (if that node is up, see that no firewall or NAT on the way stops or changes source ports above 61000)", err)
	}
	return conn, err
}
