//go:build !linux

package port

import (
	"net"
	"time"
)

// lastHeard is known only on Linux. Elsewhere a call's time counts from when it is read.
func lastHeard(net.Conn) (ago time.Duration, hungUp bool) { return 0, false }
