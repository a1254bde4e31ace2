package link

import (
	"runtime"
	"time"
)

// modest is a host's peer. It takes in frames without getting in the way of lookups.
type modest struct {
	peer
	// cores is shared by the host's peers, and holds a token for each that is at work.
	cores chan struct{}
}

// halfTheCores returns the tokens of a host's peers.
func halfTheCores() chan struct{} { return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)) }

func (m modest) Receive(now time.Duration, frame []byte) error {
	m.cores <- struct{}{}
	defer func() { <-m.cores }()
	// This thread may be the one that watched the network. Yielding wakes another to take that
	// over. Otherwise nothing would see a request arrive until the runtime's own check, 10 ms later.
	runtime.Gosched()
	return m.peer.Receive(now, frame)
}
