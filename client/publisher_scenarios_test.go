package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// scriptedOrigin is a node of publisher_scenarios.json, which explains the exported fields.
type scriptedOrigin struct {
	freshetv1.UnimplementedPublishServiceServer
	Term, Reaches uint64
	Named         bool
	Faults        map[uint64][]string

	number    int
	all       []*scriptedOrigin
	address   string
	mu        sync.Mutex
	resigned  bool
	clock     uint64
	published []uint64
}

func (o *scriptedOrigin) WatchLeaders(_ *freshetv1.WatchLeadersRequest, stream freshetv1.PublishService_WatchLeadersServer) error {
	for ; ; time.Sleep(20 * time.Millisecond) {
		o.mu.Lock()
		news := &freshetv1.WatchLeadersResponse{Terms: termOfGroupZero(o.Term), Reached: termOfGroupZero(o.Reaches)}
		o.mu.Unlock()
		for _, node := range o.all {
			news.Origins = append(news.Origins, node.address)
		}
		if err := stream.Send(news); err != nil {
			return err
		}
	}
}

func termOfGroupZero(term uint64) map[uint32]uint64 {
	if term == 0 {
		return nil
	}
	return map[uint32]uint64{0: term}
}

func (o *scriptedOrigin) PublishToNode(stream freshetv1.PublishService_PublishToNodeServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, request := range append([]*freshetv1.PublishToGroupRequest{message}, message.More...) {
			answer, err := o.answer(request, false)
			if err == nil && answer != nil {
				err = stream.Send(&freshetv1.PublishToNodeResponse{Answers: []*freshetv1.CallAnswer{answer}})
			}
			if err != nil {
				return err
			}
		}
	}
}

func (o *scriptedOrigin) PublishToGroup(stream freshetv1.PublishService_PublishToGroupServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		request.Call = 0
		answer, _ := o.answer(request, request.PassOn && o.Reaches > 0)
		if answer.GetPublished() == nil {
			return status.Error(codes.Unavailable, "it was not passed on")
		}
		if err := stream.Send(answer.Published); err != nil {
			return err
		}
	}
}

// answer returns nil for silence, and an error to end the stream.
func (o *scriptedOrigin) answer(request *freshetv1.PublishToGroupRequest, passedOn bool) (*freshetv1.CallAnswer, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	sequence := request.Stamp.Sequence
	refusal := func(code codes.Code, now *freshetv1.ClockReading) (*freshetv1.CallAnswer, error) {
		return &freshetv1.CallAnswer{Call: request.Call, Refusal: &freshetv1.CallRefusal{Code: uint32(code), Message: "refused", Sequence: sequence, Now: now}}, nil
	}
	latest := slices.Max(append(o.published, 0))
	switch {
	case o.resigned:
		return nil, nil
	case o.Term == 0 && !passedOn:
		return refusal(codes.Unavailable, nil)
	case request.Expires.GetClock() != o.clock:
		return refusal(codes.Aborted, &freshetv1.ClockReading{Clock: o.clock})
	case request.After > latest:
		return refusal(codes.Aborted, nil)
	case sequence < latest && !slices.Contains(o.published, sequence):
		return refusal(codes.OutOfRange, nil)
	}

	var fault string
	if left := o.Faults[sequence]; len(left) > 0 {
		fault, o.Faults[sequence] = left[0], left[1:]
	}
	var code codes.Code
	switch {
	case code.UnmarshalJSON([]byte(strconv.Quote(fault))) == nil:
		return refusal(code, nil)
	case fault == "break":
		return nil, status.Error(codes.Internal, "stream terminated by RST_STREAM")
	case fault == "expired":
		o.clock = 7
		return refusal(codes.Aborted, &freshetv1.ClockReading{Clock: o.clock})
	case fault == "resign":
		o.resigned = true
		successor := o.all[o.number]
		successor.mu.Lock()
		defer successor.mu.Unlock()
		successor.Term = o.Term + 1
		return nil, nil
	}

	o.published = append(o.published, sequence)
	answer := &freshetv1.PublishToGroupResponse{Version: 100*uint64(o.number) + sequence, Sequence: sequence, Now: &freshetv1.ClockReading{Clock: o.clock}}
	answer.Checksum = batch.AcknowledgementChecksum(answer) + request.Call
	switch fault {
	case "lose":
		return nil, nil
	case "flip":
		answer.Version ^= 1 << 20
	case "unsummed":
		answer.Version ^= 1 << 20
		answer.Checksum = request.Call
	}
	return &freshetv1.CallAnswer{Call: request.Call, Published: answer}, nil
}

// startScripted returns the addresses that a publisher is given.
func startScripted(t *testing.T, nodes []*scriptedOrigin) (given []string) {
	var listeners []net.Listener
	for i, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, listener)
		node.number, node.all, node.address = i+1, nodes, listener.Addr().String()
		if !node.Named {
			given = append(given, node.address)
		}
	}
	for i, node := range nodes {
		server := grpc.NewServer()
		freshetv1.RegisterPublishServiceServer(server, node)
		go server.Serve(listeners[i])
		t.Cleanup(server.Stop)
	}
	return given
}

// publishThree returns the outcomes of three parts on one lane.
func publishThree(t *testing.T, addresses []string) (outcomes []any) {
	leaders := leader.NewFinder(addresses, (&Origin{}).dial)
	defer leaders.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	l := &lane{writer: "trainer", epoch: 1}
	var parts []*part
	for range 3 {
		p := pushEmpty(ctx, l)
		parts = append(parts, p)
	}
	go l.run(ctx, leaders)
	for _, p := range parts {
		switch answer, err := p.wait(); {
		case err == nil:
			outcomes = append(outcomes, answer.Version)
		case errors.Is(err, ErrFenced):
			outcomes = append(outcomes, "fenced")
		default:
			outcomes = append(outcomes, status.Convert(err).Message())
		}
	}
	return outcomes
}

func TestPublisherScenarios(t *testing.T) {
	var file struct {
		Scenarios []struct {
			Name     string
			Nodes    []*scriptedOrigin
			Outcomes []any
		}
	}
	text, err := os.ReadFile("../api/testdata/publisher_scenarios.json")
	if err := errors.Join(err, json.Unmarshal(text, &file)); err != nil || len(file.Scenarios) == 0 {
		t.Fatal("no scenarios:", err)
	}
	for _, scenario := range file.Scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			got := publishThree(t, startScripted(t, scenario.Nodes))
			if fmt.Sprint(got) != fmt.Sprint(scenario.Outcomes) {
				t.Errorf("got %v, want %v", got, scenario.Outcomes)
			}
		})
	}
}
