package intake

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// MaxMore is how many further requests one message may hold. An empty one takes 3 bytes on the wire, and 150 once decoded.
const MaxMore = 65_536

var (
	errTooMany = fmt.Errorf("more: a message may have at most %d: send fewer", MaxMore)
	errNested  = errors.New("more: a request in it has `more` too: list them all in the first")

	requestFields = new(freshetv1.PublishToGroupRequest).ProtoReflect().Descriptor().Fields()
	moreField     = requestFields.ByName("more").Number()
	rowsField     = requestFields.ByName("rows").Number()
	valuesField   = requestFields.ByName("rows").Message().Fields().ByName("values").Number()
)

// Message is one message of PublishToNode. The server's codec must fill it with Decode.
type Message struct {
	// requests have no More. Their rows' values lie in buffer.
	requests []sizedRequest
	buffer   *buffer
	// refusal is why the message is invalid. gRPC would turn an error of the codec into INTERNAL.
	refusal error
}

type sizedRequest struct {
	*freshetv1.PublishToGroupRequest
	bytes int
}

// Decode gives what proto.Unmarshal would, without a copy of the values.
func (m *Message) Decode(data mem.BufferSlice) {
	m.buffer = newBuffer(data.Len())
	data.CopyTo(m.buffer.bytes)
	m.refusal = m.addRequest(m.buffer.bytes)
}

func (m *Message) addRequest(encoded []byte) error {
	at, request := len(m.requests), new(freshetv1.PublishToGroupRequest)
	if at > MaxMore {
		return errTooMany
	}
	m.requests = append(m.requests, sizedRequest{request, len(encoded)})
	return unmarshalExcept(encoded, request, rowsField, moreField, func(field protowire.Number, inner []byte) error {
		switch {
		case field == moreField && at > 0:
			return errNested
		case field == moreField:
			m.requests[at].bytes -= len(inner)
			return m.addRequest(inner)
		case request.Rows == nil:
			request.Rows = new(freshetv1.Rows)
		}
		return unmarshalExcept(inner, request.Rows, valuesField, valuesField, func(_ protowire.Number, values []byte) error {
			request.Rows.Values = values[:len(values):len(values)]
			return nil
		})
	})
}

// unmarshalExcept merges encoded fields into a message, except that it passes the contents of two of them to take.
func unmarshalExcept(encoded []byte, into proto.Message, one, other protowire.Number, take func(protowire.Number, []byte) error) error {
	merge := func(fields []byte) error {
		if len(fields) == 0 {
			return nil
		}
		return proto.UnmarshalOptions{Merge: true, AllowPartial: true}.Unmarshal(fields, into)
	}
	unmerged := 0
	for at := 0; at < len(encoded); {
		field, kind, size := protowire.ConsumeField(encoded[at:])
		if size < 0 {
			return protowire.ParseError(size)
		}
		if kind == protowire.BytesType && (field == one || field == other) {
			_, _, tagSize := protowire.ConsumeTag(encoded[at:])
			inner, _ := protowire.ConsumeBytes(encoded[at+tagSize:])
			if err := merge(encoded[unmerged:at]); err != nil {
				return err
			}
			if err := take(field, inner); err != nil {
				return err
			}
			unmerged = at + size
		}
		at += size
	}
	return merge(encoded[unmerged:])
}
