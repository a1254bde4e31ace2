package link

import (
	"errors"
	"fmt"
	"math/bits"
	"time"
)

// On a long link the kernel's settings can keep a connection far below its budget, and an unprivileged process cannot change them.
// So each connection between sites watches for the signs, and the node tells its operator what to set.

const (
	// judgedFor is how long a connection is watched before each judgement, and troubleLasts how long a finding is reported.
	judgedFor, troubleLasts = 5 * time.Second, time.Minute
	// A socket's buffer must hold roundTripsInBuffer of its traffic: one in flight, one more while
	// a lost packet is sent again, and as much again for the kernel's own overhead.
	roundTripsInBuffer = 4
	// Below longRoundTrip any congestion control soon recovers from a loss. A connection loses packets if it resends leastResent in judgedFor.
	longRoundTrip = 10 * time.Millisecond
	leastResent   = 3
	// slowPart is the part of its budget below which a connection with a backlog is being held back.
	slowPart = 0.75
)

// tcpState is what the kernel says of a connection. The first three are totals.
type tcpState struct {
	acked, received uint64
	resent          uint32
	// backlogged says that the kernel has bytes that it has yet to send.
	backlogged bool
	roundTrip  time.Duration
	hasBBR     bool
	// The kernel grows the socket's buffers to these sizes at most. They are zero if that is not known.
	mostSendBuffer, mostReceiveBuffer uint64
}

var errNoBBR = errors.New("its kernel does not let it use BBR, and lost packets keep a link below its budget: " +
	"run `modprobe tcp_bbr`, and add bbr to net.ipv4.tcp_allowed_congestion_control")

// kernelTrouble returns the setting that has held a connection back between two readings, or nil.
// Its budget allowed it to send so many bytes a second.
func kernelTrouble(before, after tcpState, elapsed time.Duration, allowed float64) error {
	if after.roundTrip < longRoundTrip {
		return nil
	}
	bufferFor := func(rate float64) uint64 { return uint64(roundTripsInBuffer * rate * after.roundTrip.Seconds()) }
	outgrows := func(rate float64, buffer uint64) bool { return buffer > 0 && bufferFor(rate) > buffer }
	sent := float64(after.acked-before.acked) / elapsed.Seconds()
	received := float64(after.received-before.received) / elapsed.Seconds()
	heldBack := before.backlogged && after.backlogged && sent > 0 && sent < slowPart*allowed
	switch {
	case heldBack && !after.hasBBR && after.resent-before.resent >= leastResent:
		return errNoBBR
	case heldBack && outgrows(allowed, after.mostSendBuffer):
		return bufferError("net.ipv4.tcp_wmem", after.roundTrip, bufferFor(allowed))
	case outgrows(received/slowPart, after.mostReceiveBuffer):
		// The sender can only come near what this buffer allows. How much more it has to send is not known here.
		return bufferError("net.ipv4.tcp_rmem", after.roundTrip, 2*bufferFor(received))
	}
	return nil
}

func bufferError(setting string, roundTrip time.Duration, needed uint64) error {
	return fmt.Errorf("its kernel's buffers are too small for a link with a round trip of %v: raise the last number of %s to %d or more",
		roundTrip.Round(time.Millisecond), setting, uint64(1)<<bits.Len64(needed))
}

// kernelWatch applies kernelTrouble to one connection. The throttle's lock guards it.
type kernelWatch struct {
	read   func() (state tcpState, ok bool)
	last   tcpState
	lastAt time.Duration
}

// judgeKernel is called at each step. The throttle's lock is held.
func (l *permit) judgeKernel(now time.Duration) {
	watch := &l.kernel
	if watch.read == nil || now-watch.lastAt < judgedFor {
		return
	}
	state, ok := watch.read()
	if !ok {
		watch.read = nil
		return
	}
	state.backlogged = state.backlogged || l.flow.Waiting()
	if trouble := kernelTrouble(watch.last, state, now-watch.lastAt, l.flow.FairRate()); trouble != nil {
		l.throttle.trouble, l.throttle.troubleAt = trouble, now
	}
	watch.last, watch.lastAt = state, now
}

// Trouble returns what has lately held a link back, or nil: the loss of large packets, or a setting of the kernel's.
func (x *Exchange) Trouble(now time.Duration) error {
	x.throttle.mu.Lock()
	defer x.throttle.mu.Unlock()
	if err := x.throttle.lostLargePackets(now); err != nil {
		return err
	}
	if now-x.throttle.troubleAt > troubleLasts {
		return nil
	}
	return x.throttle.trouble
}
