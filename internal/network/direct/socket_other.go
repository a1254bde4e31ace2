//go:build !linux

package direct

import "net"

// Quiet does nothing here: only on Linux may a program make system calls by itself.
func Quiet(conn net.Conn) net.Conn { return conn }
