package origin

import (
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/node/intake"
)

var (
	moreField  = new(freshetv1.PublishToGroupRequest).ProtoReflect().Descriptor().Fields().ByName("more")
	termsField = new(freshetv1.RescueRequest).ProtoReflect().Descriptor().Fields().ByName("terms")
)

// codec is Protocol Buffers, except that it counts the messages inside a large one before it decodes them.
type codec struct{ encoding.CodecV2 }

func withCodec() grpc.ServerOption {
	return grpc.ForceServerCodecV2(codec{encoding.GetCodecV2(protocodec.Name)})
}

func (c codec) Unmarshal(data mem.BufferSlice, message any) error {
	var field protoreflect.FieldDescriptor
	var most int
	switch message := message.(type) {
	case *intake.Message:
		message.Decode(data)
		return nil
	case *freshetv1.PublishToGroupRequest:
		field, most = moreField, intake.MaxMore
	case *freshetv1.RescueRequest:
		field, most = termsField, history.MaxTerms
	default:
		return c.CodecV2.Unmarshal(data, message)
	}
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	if takeEach(field, whole.ReadOnlyData(), most) >= 0 {
		return proto.Unmarshal(whole.ReadOnlyData(), message.(proto.Message))
	}
	if request, isPublish := message.(*freshetv1.PublishToGroupRequest); isPublish {
		// gRPC turns a codec's error into INTERNAL. So the intake is shown too many, and refuses them with the code that is promised.
		request.More = make([]*freshetv1.PublishToGroupRequest, most+1)
		return nil
	}
	return fmt.Errorf("%s: a message may have at most %d: send fewer", field.Name(), most)
}

// takeEach takes one from allowed for each value of a field in an encoded message, at any depth, and returns what is left.
// It stops below zero, and at malformed bytes, which decoding then refuses.
func takeEach(field protoreflect.FieldDescriptor, encoded []byte, allowed int) int {
	for len(encoded) > 0 && allowed >= 0 {
		number, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break
		}
		if number == field.Number() && kind == protowire.BytesType {
			allowed--
			if field.Message() == field.ContainingMessage() {
				_, _, tagSize := protowire.ConsumeTag(encoded)
				inner, _ := protowire.ConsumeBytes(encoded[tagSize:])
				allowed = takeEach(field, inner, allowed)
			}
		}
		encoded = encoded[size:]
	}
	return allowed
}
