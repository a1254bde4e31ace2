package client

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// punctualOrigin leads group 0. It refuses a request that arrives expired, and all that follow in its call.
// It answers a message after commit, and its answers arrive one every spacing.
type punctualOrigin struct {
	freshetv1.UnimplementedPublishServiceServer
	commit, spacing time.Duration
}

func (punctualOrigin) WatchLeaders(_ *freshetv1.WatchLeadersRequest, stream freshetv1.PublishService_WatchLeadersServer) error {
	for stream.Send(&freshetv1.WatchLeadersResponse{Terms: map[uint32]uint64{0: 1}}) == nil {
		time.Sleep(time.Second)
	}
	return nil
}

func punctualReading() *freshetv1.ClockReading {
	return &freshetv1.ClockReading{Clock: 1, Milliseconds: uint64(leader.Now().Milliseconds())}
}

func (o punctualOrigin) PublishToNode(stream freshetv1.PublishService_PublishToNodeServer) error {
	type judged struct {
		*freshetv1.PublishToGroupRequest
		isRefused bool
		due       time.Duration
	}
	unanswered, ended := make(chan judged, 1000), map[uint64]bool{}
	go func() {
		defer close(unanswered)
		for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
			for _, r := range append([]*freshetv1.PublishToGroupRequest{message}, message.More...) {
				ended[r.Call] = ended[r.Call] || r.Expires.Milliseconds <= punctualReading().Milliseconds
				unanswered <- judged{r, ended[r.Call], leader.Now() + o.commit}
			}
		}
	}()
	for r := range unanswered {
		time.Sleep(max(r.due-leader.Now(), o.spacing))
		answer := &freshetv1.CallAnswer{Call: r.Call}
		if r.isRefused {
			answer.Refusal = &freshetv1.CallRefusal{Code: uint32(codes.Aborted), Sequence: r.Stamp.Sequence, Now: punctualReading()}
		} else {
			answer.Published = &freshetv1.PublishToGroupResponse{Version: 1, Sequence: r.Stamp.Sequence, Now: punctualReading()}
			answer.Published.Checksum = batch.AcknowledgementChecksum(answer.Published) + r.Call
		}
		_ = stream.Send(&freshetv1.PublishToNodeResponse{Answers: []*freshetv1.CallAnswer{answer}}) // Recv ends too
	}
	return nil
}

// narrowStream takes 50 ms for each request, also for those that share a message.
type narrowStream struct{ grpc.ClientStream }

func (s narrowStream) SendMsg(message any) error {
	if request, ok := message.(*freshetv1.PublishToGroupRequest); ok {
		time.Sleep(50 * time.Millisecond * time.Duration(1+len(request.More)))
	}
	return s.ClientStream.SendMsg(message)
}

// overNarrowPath runs a lane to an origin until the test ends. It must be called in a bubble of synctest.
func overNarrowPath(t *testing.T, origin punctualOrigin) *lane {
	time.Sleep(time.Hour - leader.Now()) // a bubble's time begins before the process did
	listener, server := bufconn.Listen(1<<20), grpc.NewServer()
	freshetv1.RegisterPublishServiceServer(server, origin)
	go server.Serve(listener)
	narrow := func(ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, d, c, method, options...)
		return narrowStream{stream}, err
	}
	leaders := leader.NewFinder([]string{"origin"}, func(address string) (*grpc.ClientConn, error) {
		return grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStreamInterceptor(narrow),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	})
	t.Cleanup(func() {
		leaders.Close()
		server.Stop()
		time.Sleep(time.Minute) // for the goroutines that sleep
	})
	leaders.Clock(0).Hear(punctualReading())
	l := &lane{allowance: new(allowance)}
	go l.run(t.Context(), leaders)
	synctest.Wait()
	return l
}

// The path carries 100 requests in the 5 s in which 500 are made. In order of arrival, each turn would come when the time was nearly up.
// The clock is fake, and the answers come at many times, as on machines of any speed.
func TestCallersThatTimeOutLeaveTheOthersMostOfThePath(t *testing.T) {
	for _, commit := range []time.Duration{1, 5, 15, 30, 60, 90} {
		for _, spacing := range []time.Duration{0, 1, 10} {
			origin := punctualOrigin{commit: commit * time.Millisecond, spacing: spacing * time.Millisecond}
			t.Run(fmt.Sprint(origin.commit, " and ", origin.spacing), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					l := overNarrowPath(t, origin)
					var callers sync.WaitGroup
					var succeeded atomic.Int32
					for range 500 {
						time.Sleep(10 * time.Millisecond)
						callers.Go(func() {
							ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
							defer cancel()
							if _, err := pushEmpty(ctx, l).wait(); err == nil {
								succeeded.Add(1)
							}
						})
					}
					callers.Wait()
					if t.Logf("%d succeeded", succeeded.Load()); succeeded.Load() < 60 {
						t.Errorf("%d publishes succeeded, where the path had room for 100", succeeded.Load())
					}
				})
			})
		}
	}
}
