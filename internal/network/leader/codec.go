package leader

import (
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// gRPC's own codec takes a buffer of 1 MiB for any message of over 32 KiB, clears all of it, and keeps it until the message has left.
// A trainer of a large origin sends each of a hundred nodes about 50 KB at every step. So publishes have buffers of every power of two.
var buffers, _ = mem.NewBinaryTieredBufferPool(12, 13, 14, 15, 16, 17, 18, 19, 20) // it fails only for sizes beyond an int

// codec puts the same bytes on the wire as gRPC's own.
type codec struct{ encoding.CodecV2 }

func newCodec() codec { return codec{encoding.GetCodecV2(protocodec.Name)} }

// Name is empty, so that the call's content type stays the usual one.
func (codec) Name() string { return "" }

func (c codec) Marshal(value any) (mem.BufferSlice, error) {
	message, isProto := value.(proto.Message)
	if !isProto {
		return c.CodecV2.Marshal(value)
	}
	size := proto.Size(message)
	if mem.IsBelowBufferPoolingThreshold(size) {
		return c.CodecV2.Marshal(value)
	}
	buffer := buffers.Get(size)
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*buffer)[:0], message)
	if err != nil {
		buffers.Put(buffer)
		return nil, err
	}
	*buffer = encoded
	return mem.BufferSlice{mem.NewBuffer(buffer, buffers)}, nil
}
