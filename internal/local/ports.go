package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
)

// Ports come from below the range that kernels give to outgoing connections,
// which could otherwise take a node's port while it is down.
const firstPort, portCount = 10_000, 22_000

var (
	portOffset = rand.IntN(portCount)
	portsTried atomic.Int64
)

// FreeAddress returns a loopback address that nothing listens on, and that
// this process has not handed out lately.
func FreeAddress() (string, error) {
	for range 1000 {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+(portOffset+int(portsTried.Add(1)))%portCount)
		// Probing by listening would leak the socket into a child being forked just then.
		probe, err := net.Dial("tcp", address)
		if err != nil {
			return address, nil
		}
		probe.Close()
	}
	return "", errors.New("found no free port on 127.0.0.1")
}
