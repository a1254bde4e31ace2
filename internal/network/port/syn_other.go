//go:build !linux

package port

import "syscall"

func limitAnswersToSYNs(_, _ string, _ syscall.RawConn) error { return nil }
