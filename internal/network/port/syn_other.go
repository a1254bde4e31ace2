//go:build !linux

package port

import (
	"net"
	"net/netip"
	"syscall"
)

func limitAnswersToSYNs(_, _ string, _ syscall.RawConn) error { return nil }

func dropSYNs(*net.TCPListener, []netip.Addr, func(netip.Addr) bool) {}
