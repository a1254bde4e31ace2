package origin

import (
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// maxMore is how many further requests one message may hold. An empty one takes 3 bytes on the wire, and 150 once decoded.
const maxMore = 65_536

var moreField = new(freshetv1.PublishToGroupRequest).ProtoReflect().Descriptor().Fields().ByName("more").Number()

// codec is Protocol Buffers, except that it counts the requests of a message before it decodes them.
type codec struct{ encoding.CodecV2 }

func withCodec() grpc.ServerOption {
	return grpc.ForceServerCodecV2(codec{encoding.GetCodecV2(protocodec.Name)})
}

func (c codec) Unmarshal(data mem.BufferSlice, message any) error {
	request, isPublish := message.(*freshetv1.PublishToGroupRequest)
	if !isPublish {
		return c.CodecV2.Unmarshal(data, message)
	}
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	if takeMore(whole.ReadOnlyData(), maxMore) < 0 {
		return fmt.Errorf("more: a message may have at most %d: send the rest in another", maxMore)
	}
	return proto.Unmarshal(whole.ReadOnlyData(), request)
}

// takeMore takes one from allowed for each request in an encoded request's `more`, at any depth, and returns what is left.
// It stops below zero, and at malformed bytes, which decoding then refuses.
func takeMore(encoded []byte, allowed int) int {
	for len(encoded) > 0 && allowed >= 0 {
		number, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break
		}
		if number == moreField && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			inner, _ := protowire.ConsumeBytes(encoded[tagSize:])
			allowed = takeMore(inner, allowed-1)
		}
		encoded = encoded[size:]
	}
	return allowed
}
