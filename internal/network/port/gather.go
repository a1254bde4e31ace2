package port

import "github.com/larkfeed/freshet/internal/network/cork"

// gathering is a TLS connection that makes one system call for each write.
type gathering struct {
	rationed
	below *cork.Conn
}

// Write must not run beside itself, and gRPC has one writer.
func (g gathering) Write(p []byte) (int, error) { return g.below.Gather(g.Conn, p) }

// Close says no goodbye, which would wait behind a write that is stuck.
func (g gathering) Close() error { return g.below.Close() }
