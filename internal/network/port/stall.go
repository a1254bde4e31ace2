package port

import (
	"net"
	"time"
)

// stallTimeout is how long a client may take no bytes. Closing its connection
// is the only way to free the answers that it has not read.
const stallTimeout = 30 * time.Second

// deadlineConn closes a connection on which a write stalls. gRPC's keepalive would do that too, but it
// reads the wall clock, and closes every connection when that is set back.
type deadlineConn struct {
	net.Conn
	timeout time.Duration
}

func (c deadlineConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	written, err := c.Conn.Write(p)
	if err != nil {
		// gRPC expects reads to fail too. They do not after a deadline, so it would take requests and never answer one.
		_ = c.Close()
	}
	return written, err
}
