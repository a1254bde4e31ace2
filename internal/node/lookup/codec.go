package lookup

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/admission"
	"github.com/larkfeed/freshet/internal/network/direct"
)

// Besides its values, an answer takes at most so much for each row, and so much once.
const (
	rowOverhead    = 24
	answerOverhead = 512
)

// leastCapacity is that of the smallest slice that gRPC puts back once it has been sent.
const leastCapacity = 1<<10 + 1

// answerBuffer returns room for an answer's values, with capacity for its other fields.
// It leaves room before them for the header of a direct answer.
func answerBuffer(ctx context.Context, rows, valueBytes int) ([]byte, error) {
	values, _, err := answerBufferWithScratch(ctx, rows, valueBytes, 0)
	return values, err
}

// answerBufferWithScratch also returns room beyond that capacity, where other fields can wait until they are marshalled.
func answerBufferWithScratch(ctx context.Context, rows, valueBytes, scratchBytes int) (values, scratch []byte, err error) {
	end := direct.HeaderBytes + max(valueBytes+rows*rowOverhead+answerOverhead, leastCapacity)
	// A wide row or a layer is as much work as a row for each kilobyte.
	buffer, err := admission.From(ctx).Begin(max(rows, valueBytes>>10), end+scratchBytes)
	if err != nil {
		return nil, nil, err
	}
	return buffer[direct.HeaderBytes:end:end][:valueBytes], buffer[end:], nil
}

// buffered is an answer whose values lie in its call's buffer.
type buffered struct {
	message any
	buffer  *admission.Buffer
}

// withBuffer takes a call's buffer to the codec, which is not told of the call.
func withBuffer(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	call := admission.From(ctx)
	if call == nil || call.Buffer == nil {
		return response, err
	}
	if err != nil {
		call.Buffer.Put(nil)
		return nil, err
	}
	return buffered{response, call.Buffer}, nil
}

var (
	lookupValues = valuesField(new(freshetv1.LookupResponse))
	manyValues   = valuesField(new(freshetv1.LookupManyResponse))
	scanValues   = valuesField(new(freshetv1.ScanResponse))
)

func valuesField(m proto.Message) protowire.Number {
	return m.ProtoReflect().Descriptor().Fields().ByName("values").Number()
}

// codec is Protocol Buffers, except that it sends values from where they lie, as
// the first field, and the other fields behind them.
type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(message any) (mem.BufferSlice, error) {
	answer, ok := message.(buffered)
	if !ok {
		return c.CodecV2.Marshal(message)
	}
	switch m := answer.message.(type) {
	case *freshetv1.LookupResponse:
		return marshal(m, lookupValues, &m.Values, answer.buffer)
	case *freshetv1.LookupManyResponse:
		return marshal(m, manyValues, &m.Values, answer.buffer)
	case *freshetv1.ScanResponse:
		return marshal(m, scanValues, &m.Values, answer.buffer)
	}
	return nil, errors.New("only lookups and scans have buffers")
}

func marshal(m proto.Message, number protowire.Number, field *[]byte, buffer *admission.Buffer) (mem.BufferSlice, error) {
	values := *field
	*field = nil
	head := protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.BytesType), uint64(len(values)))
	body, err := proto.MarshalOptions{}.MarshalAppend(values, m)
	return mem.BufferSlice{mem.SliceBuffer(head), mem.NewBuffer(&body, buffer)}, err
}
