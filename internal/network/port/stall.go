package port

import (
	"net"
	"time"
)

// stallPatience is how long a client may take no bytes. Closing its connection
// is the only way to free the answers that it has not read.
const stallPatience = 30 * time.Second

// impatient fails a write that stalls. gRPC's keepalive would do that too, but it
// reads the wall clock, and closes every connection when that is set back.
type impatient struct {
	net.Conn
	patience time.Duration
}

func (c impatient) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(c.patience)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}
