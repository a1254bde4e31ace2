package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// faultyOrigin leads group 0, and gives each request the version 100 + its sequence.
type faultyOrigin struct {
	freshetv1.UnimplementedPublishServiceServer
	loseFirst bool   // the first answer of the first stream is never sent
	loseLast  bool   // nor is its third and last
	breakWith error  // ends the first stream
	refuse    uint64 // a sequence that is always refused
	flip      uint64 // bits of each version that flip on the way back, on the first stream
	unsummed  bool   // those answers have lost their checksums too
	streams   atomic.Int32
}

func (o *faultyOrigin) WatchLeaders(_ *freshetv1.WatchLeadersRequest, stream freshetv1.PublishService_WatchLeadersServer) error {
	for stream.Send(&freshetv1.WatchLeadersResponse{Terms: map[uint32]uint64{0: 1}}) == nil {
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

func (o *faultyOrigin) PublishToNode(stream freshetv1.PublishService_PublishToNodeServer) error {
	firstStream := o.streams.Add(1) == 1
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		first := firstStream && request.Call == 1
		response := &freshetv1.PublishToNodeResponse{}
		switch sequence := request.Stamp.Sequence; {
		case first && o.breakWith != nil:
			return o.breakWith
		case first && o.loseFirst && sequence == 1:
		case first && o.loseLast && sequence == 3:
		case sequence == o.refuse:
			refusal := &freshetv1.CallRefusal{Code: uint32(codes.InvalidArgument), Message: "refused", Sequence: sequence}
			response.Answers = []*freshetv1.CallAnswer{{Call: request.Call, Refusal: refusal}}
		default:
			answer := &freshetv1.PublishToGroupResponse{Version: 100 + sequence, Sequence: sequence}
			if !first || !o.unsummed {
				answer.Checksum = batch.AcknowledgementChecksum(answer) + request.Call
			}
			if first {
				answer.Version ^= o.flip
			}
			response.Answers = []*freshetv1.CallAnswer{{Call: request.Call, Published: answer}}
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// sendThree pushes three parts through a lane to the origin.
func sendThree(t *testing.T, origin *faultyOrigin) (parts []*part) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	freshetv1.RegisterPublishServiceServer(server, origin)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	leaders := leader.NewFinder([]string{listener.Addr().String()}, func(address string) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	})
	t.Cleanup(leaders.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	l := &lane{writer: "trainer", epoch: 1, changed: make(chan struct{})}
	for range 3 {
		p := &part{ctx: ctx, rows: &freshetv1.Rows{}, done: make(chan struct{})}
		l.push(p)
		parts = append(parts, p)
	}
	go l.run(ctx, leaders)
	return parts
}

func TestEachPartGetsItsOwnAnswer(t *testing.T) {
	for name, origin := range map[string]*faultyOrigin{
		"after a lost answer":                {loseFirst: true},
		"after a lost answer, and a refusal": {loseFirst: true, refuse: 2},
		"after a lost last answer":           {loseLast: true},
		"after a damaged frame":              {breakWith: status.Error(codes.Internal, "stream terminated by RST_STREAM")},
	} {
		t.Run(name, func(t *testing.T) {
			for _, p := range sendThree(t, origin) {
				answer, err := p.wait()
				if p.sequence == origin.refuse {
					if status.Code(err) != codes.InvalidArgument {
						t.Errorf("part %d got %v, %v, and not its refusal", p.sequence, answer, err)
					}
				} else if answer.GetVersion() != 100+p.sequence {
					t.Errorf("part %d got %v, %v", p.sequence, answer, err)
				}
			}
		})
	}
}

func TestAVersionThatFlipsInAnAcknowledgementIsNoticed(t *testing.T) {
	for _, p := range append(sendThree(t, &faultyOrigin{flip: 1 << 20}), sendThree(t, &faultyOrigin{flip: 1 << 20, unsummed: true})...) {
		if answer, err := p.wait(); answer.GetVersion() != 100+p.sequence {
			t.Errorf("part %d was acknowledged at version %d (%v)", p.sequence, answer.GetVersion(), err)
		}
	}
}
