//go:build !linux

package link

import (
	"net"

	"github.com/larkfeed/freshet/internal/feeding/budget"
)

// Other systems keep their TCP defaults, and wire bytes are estimated.

func limitUnsent(*net.TCPConn, int) {}

func tuneForDistance(*net.TCPConn) {}

func kernelCounters(*net.TCPConn) (budget.Counters, bool) { return budget.Counters{}, false }

func readSendTimes(*net.TCPConn) sendTimes { return sendTimes{} }

func bufferSize(*net.TCPConn) int { return 0 }

func fitWindow(*net.TCPConn) {}

func releaseBuffer(*net.TCPConn, int) bool { return false }

func readTCPState(*net.TCPConn) (tcpState, bool) { return tcpState{}, false }
