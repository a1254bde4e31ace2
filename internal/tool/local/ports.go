package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// Ports come from below the range that kernels give to outgoing connections,
// which could otherwise take a node's port while it is down.
const firstPort, portCount = 10_000, 22_000

// reservations keeps a UDP socket open on each port that was handed out. So no other
// process hands it out too while its node has yet to start, or is down.
var reservations sync.Map

// FreeAddress returns a loopback address that nothing listens on, and that
// no living process has had from this function.
func FreeAddress() (string, error) {
	for range 1000 {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(portCount))
		reservation, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		reservations.Store(address, reservation)
		// Probing by listening would leak the socket into a child being forked just then.
		probe, err := net.Dial("tcp", address)
		if err != nil {
			return address, nil
		}
		probe.Close()
	}
	return "", errors.New("found no free port on 127.0.0.1")
}
