//go:build !linux

package port

import (
	"errors"
	"syscall"
)

// Other systems have no filter for a socket, so callers of other sites are refused once they have connected.

func limitAnswersToSYNs(_, _ string, _ syscall.RawConn) error { return nil }

func (l *listener) steer(filter) error {
	if addressOf(l.Addr()).IsLoopback() {
		return nil // no other site can call it
	}
	return errors.New("only Linux can")
}
