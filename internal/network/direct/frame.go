// Package direct carries LookupMany without gRPC, over connections that take one call at a time.
//
// A gRPC call passes through three goroutines at each end, and its answer is copied several times.
// Here a host answers on the goroutine that read the request, with one write, and the values are read straight into a buffer.
//
// A connection settles on [Protocol] under TLS, and begins with [Preface] either way. Numbers are little-endian.
//
//	request  | 32 bits: id's bytes     | 32 bits: message's bytes | cluster id | LookupManyRequest                 |
//	answer   | 32 bits: values' bytes  | 32 bits: message's bytes | values     | LookupManyResponse without values |
//	refusal  | 32 bits: all ones       | 32 bits: message's bytes |              google.rpc.Status                 |
package direct

import (
	"encoding/binary"
	"math"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// Protocol is the name in TLS's ALPN.
	Protocol = "freshet-lookup/1"
	// Preface begins no HTTP request, TLS record or feed.
	Preface = "\xf6L1"
	// HeaderBytes is the size of the two numbers that begin a frame.
	HeaderBytes = 8
	// MaxRequestBytes holds the most ids that a lookup may have, and its tables' names.
	MaxRequestBytes = 580 << 10

	refused = math.MaxUint32
)

// Finish appends the message to a frame that has room for its header and then its raw bytes, and fills in the header.
func Finish(frame []byte, message proto.Message) ([]byte, error) {
	rawEnd := len(frame)
	frame, err := proto.MarshalOptions{}.MarshalAppend(frame, message)
	if err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint32(frame, uint32(rawEnd-HeaderBytes))
	binary.LittleEndian.PutUint32(frame[4:], uint32(len(frame)-rawEnd))
	return frame, nil
}

// Refusal returns the frame for a gRPC error.
func Refusal(reason error) ([]byte, error) {
	frame, err := Finish(make([]byte, HeaderBytes), status.Convert(reason).Proto())
	if err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint32(frame, refused)
	return frame, nil
}

// Sizes reads a frame's header.
func Sizes(header []byte) (raw, message int) {
	return int(binary.LittleEndian.Uint32(header)), int(binary.LittleEndian.Uint32(header[4:]))
}
