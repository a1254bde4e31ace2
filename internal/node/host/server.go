package host

import (
	"context"
	"runtime"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/tap"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/admission"
)

const (
	// workersPerCore goroutines take calls in turn, so that a call finds a stack that has already grown.
	workersPerCore = 16
	// writeBuffer lets several answers leave in one system call.
	writeBuffer = 256 << 10
	// requestWindow holds the largest request. Fixing it ends gRPC's probing with pings.
	requestWindow = 1 << 20
	// callsPerConnection keeps one client from taking all of maxCalls. Past it they
	// wait in the client, whose deadline or hedge then applies.
	callsPerConnection = 256
)

const (
	maxCalls = 4 * callsPerConnection
	// queueRowsPerCore take about a twentieth of a second. A feed waits in the same queue.
	queueRowsPerCore = 2 * freshetv1.MaxLookupRows
	unsentBytes      = 4 * freshetv1.MaxLookupBytes
)

func newGate() *admission.Gate {
	return admission.New(admission.Limits{
		Calls: maxCalls, QueueRows: int64(queueRowsPerCore * runtime.GOMAXPROCS(0)), UnsentBytes: unsentBytes,
	})
}

func (h *host) serverOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(withBuffer),
		grpc.ForceServerCodecV2(codec{encoding.GetCodecV2(protocodec.Name)}),
		grpc.NumStreamWorkers(uint32(workersPerCore * runtime.GOMAXPROCS(0))),
		grpc.MaxConcurrentStreams(callsPerConnection),
		grpc.WriteBufferSize(writeBuffer),
		grpc.StaticStreamWindowSize(requestWindow),
		grpc.StaticConnWindowSize(requestWindow),
		grpc.WaitForHandlers(true),
	}
}

var lookupMethods = "/" + freshetv1.LookupService_ServiceDesc.ServiceName + "/"

// admit lets all else pass, so that an overloaded host can still be asked how it is.
func (h *host) admit(ctx context.Context, call *tap.Info) (context.Context, error) {
	if !strings.HasPrefix(call.FullMethodName, lookupMethods) {
		return ctx, nil
	}
	ctx, err := h.gate.Enter(ctx)
	if err != nil {
		h.metrics.record(0, 0, err)
	}
	return ctx, err
}
