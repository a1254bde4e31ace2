package port

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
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

// stallsOnLargeAnswers is a socket whose deadline passes during any write of more than a kilobyte.
type stallsOnLargeAnswers struct{ net.Conn }

func (c stallsOnLargeAnswers) Write(p []byte) (int, error) {
	if len(p) > 1<<10 {
		return 0, os.ErrDeadlineExceeded
	}
	return c.Conn.Write(p)
}

type stallingListener struct{ net.Listener }

func (l stallingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return deadlineConn{stallsOnLargeAnswers{conn}, stallTimeout}, err
}

// After a failed write gRPC sends nothing more, but leaves the connection open and takes its requests (bug 1770).
func TestAClientIsAnsweredAgainAfterAnAnswerHasStalled(t *testing.T) {
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	freshetv1.RegisterPublishServiceServer(server, echo{})
	go server.Serve(stallingListener{listener})
	defer server.Stop()
	conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	client := freshetv1.NewPublishServiceClient(conn)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := client.Read(ctx, &freshetv1.ReadRequest{Ids: make([]uint64, 10)}); status.Code(err) != codes.Unavailable {
		t.Errorf("the call whose answer stalled got %v, and should learn that its connection has ended", err)
	}
	if _, err := client.Read(ctx, &freshetv1.ReadRequest{}, grpc.WaitForReady(true)); err != nil {
		t.Errorf("the next call got %v", err)
	}
}
