package link

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASocketsCongestionControlAndLimitsAreRead(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	conn := must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	defer conn.Close()
	for _, name := range []string{"reno", "bbr"} {
		isSet := control(conn, func(fd int) error { return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) })
		state, ok := readTCPState(conn)
		if !ok || state.hasBBR != (isSet && name == "bbr") || state.mostSendBuffer < 64<<10 || state.mostReceiveBuffer < 64<<10 {
			t.Errorf("with %s, the state is %+v", name, state)
		}
	}
}
