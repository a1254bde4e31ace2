package port

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

func TestAWriteToAClientThatReadsNothingFails(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // its connections are never accepted, and so never read
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for answer := make([]byte, 1<<20); err == nil; {
		_, err = deadlineConn{conn.(*net.TCPConn), 50 * time.Millisecond}.Write(answer)
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error(err)
	}
}
