package lookup

import (
	"context"
	"runtime"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/admission"
)

const (
	// workersPerCore goroutines take calls in turn, so that a call finds a stack that has already grown.
	workersPerCore = 16
	// writeBuffer lets several answers leave in one system call.
	writeBuffer = 256 << 10
	// requestBytes holds the most ids that a lookup may have, at their longest encoding, and a table's name.
	// LookupMany's ids are a byte shorter each, which leaves room for its names.
	// gRPC refuses a longer request on seeing its length.
	requestBytes = 9*freshetv1.MaxLookupRows + 4<<10
	// requestWindow is what gRPC buffers of a request before it has looked at that length.
	// Fixing it ends gRPC's probing with pings.
	requestWindow = 128 << 10
	// connectionWindow lets many requests be on their way.
	connectionWindow = 1 << 20
)

const (
	// turnsPerCore lets a small lookup pass a large one. A feed competes with only so many lookups.
	turnsPerCore = 2
	// queueRowsPerCore take about a twentieth of a second.
	queueRowsPerCore = 2 * freshetv1.MaxLookupRows
	// UnsentBytes is the most memory that answers may take while they wait for the network.
	UnsentBytes = 4 * freshetv1.MaxLookupBytes
)

func newAdmissionController() *admission.Controller {
	cores := runtime.GOMAXPROCS(0)
	return admission.New(admission.Limits{
		Turns: turnsPerCore * cores, QueueRows: int64(queueRowsPerCore * cores), UnsentBytes: UnsentBytes,
	})
}

// ServerOptions are those that the service needs of its port.
func (s *Service) ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(withBuffer),
		grpc.ForceServerCodecV2(codec{encoding.GetCodecV2(protocodec.Name)}),
		grpc.NumStreamWorkers(uint32(workersPerCore * runtime.GOMAXPROCS(0))),
		grpc.MaxRecvMsgSize(requestBytes),
		grpc.WriteBufferSize(writeBuffer),
		grpc.StaticStreamWindowSize(requestWindow),
		grpc.StaticConnWindowSize(connectionWindow),
		grpc.WaitForHandlers(true),
	}
}

var lookupMethods = "/" + freshetv1.LookupService_ServiceDesc.ServiceName + "/"

// admit lets all else pass, so that an overloaded host can still be asked how it is.
func (s *Service) admit(ctx context.Context, method string) context.Context {
	if !strings.HasPrefix(method, lookupMethods) {
		return ctx
	}
	return s.controller.Enter(ctx)
}
