package port

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/internal/network/rawio"
)

// lastHeard returns how long ago a socket last received data, and whether the other end has closed it. Where it cannot tell, that was just now.
func lastHeard(conn net.Conn) (ago time.Duration, hungUp bool) {
	socket, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return 0, false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, false
	}
	_ = raw.Control(func(descriptor uintptr) { // it fails only once the socket is closed, and then so does the answer
		var info unix.TCPInfo
		if rawio.TCPInfo(int(descriptor), &info) == nil {
			ago = time.Duration(info.Last_data_recv) * time.Millisecond
			hungUp = info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE
		}
	})
	return ago, hungUp
}
