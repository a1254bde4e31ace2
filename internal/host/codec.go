package host

import (
	"math/bits"
	"runtime"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

const (
	// workersPerCore goroutines take calls in turn, so that a call finds a stack that has already grown.
	workersPerCore = 16
	// writeBuffer lets several answers leave in one system call.
	writeBuffer = 256 << 10
	// requestWindow holds the largest request. Fixing it ends gRPC's probing with pings.
	requestWindow = 1 << 20
	// callsPerConnection bounds the lookups and unsent answers that one client can make a
	// host hold. Past it they wait in the client, whose deadline or hedge then applies.
	callsPerConnection = 256
)

func serverOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{encoding.GetCodecV2(protocodec.Name)}),
		grpc.NumStreamWorkers(uint32(workersPerCore * runtime.GOMAXPROCS(0))),
		grpc.MaxConcurrentStreams(callsPerConnection),
		grpc.WriteBufferSize(writeBuffer),
		grpc.StaticStreamWindowSize(requestWindow),
		grpc.StaticConnWindowSize(requestWindow),
		grpc.WaitForHandlers(true),
	}
}

// valueBuffers recycles the values of answers. Allocating them would have the
// collector run all the time, given how little headroom a host has.
var valueBuffers = new(dirtyPool)

// dirtyPool is a mem.BufferPool that does not clear its buffers, as gRPC's own do:
// a lookup writes every byte. It has a pool for each power of two, up to 4 MiB.
type dirtyPool [23]sync.Pool

func (p *dirtyPool) Get(length int) *[]byte {
	class := bits.Len(uint(max(length, 1) - 1))
	if class >= len(p) {
		return new(make([]byte, length))
	}
	buffer, ok := p[class].Get().(*[]byte)
	if !ok {
		buffer = new(make([]byte, 1<<class))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

func (p *dirtyPool) Put(buffer *[]byte) {
	if class := bits.Len(uint(cap(*buffer))) - 1; class >= 0 && class < len(p) {
		p[class].Put(buffer)
	}
}

var valuesField = new(freshetv1.LookupResponse).ProtoReflect().Descriptor().Fields().ByName("values").Number()

// codec is Protocol Buffers, except that it sends a lookup's values from where
// they lie, as the last field, and then gives them to valueBuffers.
type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(message any) (mem.BufferSlice, error) {
	response, ok := message.(*freshetv1.LookupResponse)
	if !ok {
		return c.CodecV2.Marshal(message)
	}
	values := response.Values
	response.Values = nil
	size := proto.Size(response) + protowire.SizeTag(valuesField) + protowire.SizeVarint(uint64(len(values)))
	head, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(make([]byte, 0, size), response)
	if err != nil {
		return nil, err
	}
	head = protowire.AppendVarint(protowire.AppendTag(head, valuesField, protowire.BytesType), uint64(len(values)))
	return mem.BufferSlice{mem.SliceBuffer(head), mem.NewBuffer(&values, valueBuffers)}, nil
}
