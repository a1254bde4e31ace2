//go:build !linux

package port

import (
	"net"
	"syscall"
)

// Other systems have no filter for a socket, so callers of other sites are refused once they have connected.

func limitAnswersToSYNs(_, _ string, _ syscall.RawConn) error { return nil }

func (filter) attach(*net.TCPListener) error { return nil }

func detachFilter(syscall.Conn) {}
