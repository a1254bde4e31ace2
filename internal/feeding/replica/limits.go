package replica

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// Trust flows down. Whatever a receiver says, its sender keeps only a bounded amount of it, and
// only while the connection lasts. These are the limits on a frame as a whole. Each is
// well above what a peer that follows the protocol can need.

const (
	// maxMessages matters because an empty message is 2 bytes on the wire, and fifty times that once decoded.
	maxMessages = 16 << 10
	// A host's report is a few lines of text. A relay's has some figures for each partition as well.
	maxHostReport        = 4 << 10
	maxRelayReport       = 32 << 10
	reportPartitionBytes = 32
)

// messagesField is the number of Frame.messages.
var messagesField = (&wire.Frame{}).ProtoReflect().Descriptor().Fields().ByName("messages").Number()

// decodeFrame decodes a frame, unless it is over a limit.
func (p *Peer) decodeFrame(encoded []byte, frame *wire.Frame) error {
	messages := 0
	for rest := encoded; len(rest) > 0; {
		field, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if field == messagesField {
			messages++
		}
		rest = rest[length:]
	}
	if messages > maxMessages {
		return fmt.Errorf("it has %d messages, and the limit is %d", messages, maxMessages)
	}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, frame); err != nil {
		return err
	}
	partitions, offer := p.node.options.Partitions, frame.Offer
	if max(len(offer.GetFeeds()), len(offer.GetHears()), len(offer.GetHops()), len(offer.GetAges())) > partitions {
		return errors.New("it offers more partitions than there are")
	}
	if len(frame.Report) > p.reportLimit() {
		return fmt.Errorf("its report has %d bytes, and the limit is %d", len(frame.Report), p.reportLimit())
	}
	return nil
}

func (p *Peer) reportLimit() int {
	if p.remote.Role == Host {
		return maxHostReport
	}
	return maxRelayReport + reportPartitionBytes*p.node.options.Partitions
}
