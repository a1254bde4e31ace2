package mux

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// Nearly all of a frame is blocks, and protobuf would copy each to the heap. A host would spend
// a seventh of its time on making and collecting those copies. So protobuf
// is given the frame without its blocks, and each message is then pointed at its block in the frame itself.

// These lead from a message to its block, which it has either by itself or inside a Forwarded.
var (
	blockOfRows      = []protowire.Number{fieldOf(new(wire.Message), "rows"), fieldOf(new(wire.Rows), "block")}
	blockOfForwarded = []protowire.Number{fieldOf(new(wire.Message), "forwarded"), fieldOf(new(wire.Forwarded), "rows"), blockOfRows[1]}
)

func fieldOf(message proto.Message, name protoreflect.Name) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// borrower holds the working memory for decoding frames without copying their blocks.
type borrower struct {
	// outline is a frame without its blocks.
	outline []byte
	// blocks has the block of each of its messages, or nil.
	blocks [][]byte
}

// borrowers is shared, since a relay may have thousands of connections.
var borrowers = sync.Pool{New: func() any { return new(borrower) }}

// unmarshalBorrowing is unmarshalCopying, except that the frame's blocks alias encoded.
func unmarshalBorrowing(encoded []byte, frame *wire.Frame) error {
	b := borrowers.Get().(*borrower)
	defer borrowers.Put(b)
	b.outline, b.blocks = b.outline[:0], b.blocks[:0]
	for len(encoded) > 0 {
		number, field, contents, err := nextField(encoded)
		if err != nil {
			return err
		}
		encoded = encoded[len(field):]
		if number != messagesField || contents == nil {
			b.outline = append(b.outline, field...)
			continue
		}
		b.blocks = append(b.blocks, nil)
		if err := b.appendWithoutBlock(number, contents, blockOfForwarded, blockOfRows); err != nil {
			return err
		}
	}
	if err := unmarshalCopying(b.outline, frame); err != nil {
		return err
	}
	for i, message := range frame.Messages {
		if rows := message.GetRows(); rows != nil {
			rows.Block = b.blocks[i]
		} else if rows := message.GetForwarded().GetRows(); rows != nil {
			rows.Block = b.blocks[i]
		}
	}
	return nil
}

// appendWithoutBlock appends a nested message to the outline. It leaves out the field that any of the paths leads to, and notes that as the last block.
func (b *borrower) appendWithoutBlock(number protowire.Number, message []byte, paths ...[]protowire.Number) error {
	// The length is known only at the end, so it gets a varint of fixed size. That is enough for a MaxFrame.
	b.outline = append(protowire.AppendTag(b.outline, number, protowire.BytesType), 0, 0, 0, 0)
	start := len(b.outline)
	for len(message) > 0 {
		number, field, contents, err := nextField(message)
		if err != nil {
			return err
		}
		message = message[len(field):]
		switch path := pathThrough(number, paths); {
		case path == nil || contents == nil:
			b.outline = append(b.outline, field...)
		case len(path) == 1:
			b.blocks[len(b.blocks)-1] = contents
		default:
			if err := b.appendWithoutBlock(number, contents, path[1:]); err != nil {
				return err
			}
		}
	}
	length := len(b.outline) - start
	copy(b.outline[start-4:], []byte{byte(length) | 0x80, byte(length>>7) | 0x80, byte(length>>14) | 0x80, byte(length >> 21)})
	return nil
}

// pathThrough returns the path that begins with a field, or nil.
func pathThrough(number protowire.Number, paths [][]protowire.Number) []protowire.Number {
	for _, path := range paths {
		if path[0] == number {
			return path
		}
	}
	return nil
}

// nextField returns the first field of an encoded message. Its contents are nil unless it is of bytes or a message.
func nextField(encoded []byte) (number protowire.Number, field, contents []byte, err error) {
	number, kind, length := protowire.ConsumeField(encoded)
	if length < 0 {
		return 0, nil, nil, protowire.ParseError(length)
	}
	field = encoded[:length:length]
	if kind == protowire.BytesType {
		_, _, tagLength := protowire.ConsumeTag(field)
		contents, _ = protowire.ConsumeBytes(field[tagLength:])
	}
	return number, field, contents, nil
}

func unmarshalCopying(encoded []byte, frame *wire.Frame) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, frame)
}
