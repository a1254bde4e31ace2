package port

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Linux lets only a privileged process put a filter on a TCP socket. But any process may give one port two listeners,
// with a program that chooses between them for each new call. So a node has a second listener that is deaf,
// and the filter steers the callers that must get no answer to that. The packets of an open connection meet neither.
//
// The first listener is bound without SO_REUSEPORT. So a second node that is given the same address still fails to start.

// The kernel numbers a port's listeners in the order in which they began to listen.
const hearingListener, deafListener = 0, 1

// openDeaf adds the deaf listener to a port.
func (l *listener) openDeaf() error {
	raw, err := l.SyscallConn()
	if err != nil {
		return err
	}
	var family int
	err = control(raw, func(fd int) (err error) {
		if family, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN); err != nil {
			return err
		}
		return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	})
	if err != nil {
		return err
	}
	config := net.ListenConfig{Control: func(_, _ string, deaf syscall.RawConn) error {
		return control(deaf, func(fd int) error { return deafen(fd, family) })
	}}
	config.SetMultipathTCP(false)
	l.deaf, err = config.Listen(context.Background(), "tcp", l.Addr().String())
	return err
}

// deafen has a socket drop, without a word, each packet that has passed a router or was not sent with the highest time to live.
func deafen(fd, family int) error {
	err := errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, math.MaxUint8))
	if err == nil && family == unix.AF_INET6 {
		err = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, math.MaxUint8)
	}
	return err
}

// steer replaces the listener's filter. The caller has its lock.
func (l *listener) steer(f filter) error {
	raw, err := l.SyscallConn()
	if err != nil {
		return err
	}
	if l.deaf == nil {
		if err := l.openDeaf(); err != nil {
			return fmt.Errorf("open a second listener: %w", err)
		}
	}
	program := f.program()
	return control(raw, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
			&unix.SockFprog{Len: uint16(min(len(program), math.MaxUint16)), Filter: &program[0]})
	})
}

func control(socket syscall.RawConn, use func(fd int) error) (failure error) {
	err := socket.Control(func(fd uintptr) { failure = use(int(fd)) })
	return errors.Join(err, failure)
}
