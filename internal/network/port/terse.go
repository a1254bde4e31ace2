package port

import (
	"bytes"
	"net"
	"sync/atomic"
)

// probeLines is how many lines a caller without a certificate may send for each answer. A browser sends about twenty.
const probeLines = 64

// terse holds a caller to probeLines. net/http takes a hundred bytes of memory for each line, however short.
type terse struct {
	net.Conn
	lines atomic.Int64
}

func (t *terse) Read(into []byte) (int, error) {
	n, err := t.Conn.Read(into)
	if t.lines.Add(int64(bytes.Count(into[:n], []byte("\n")))) > probeLines {
		return 0, errMisbehaves
	}
	return n, err
}

func (t *terse) Write(p []byte) (int, error) {
	t.lines.Store(0)
	return t.Conn.Write(p)
}
