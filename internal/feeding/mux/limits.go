package mux

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// Trust flows down. Whatever a receiver says, its sender keeps only a bounded amount of it, and
// only while the connection lasts. These are the limits on a frame as a whole. Each is
// well above what a peer that follows the protocol can need.

const (
	// MaxFrame is the size of the largest frame.
	MaxFrame = 2 << 20
	// MaxMessages matters because an empty message is 2 bytes on the wire, and fifty times that once decoded.
	MaxMessages = 16 << 10
)

// MaxClaims is how many claims a frame may carry. So many fit in the size of a relay's report.
func MaxClaims(partitions int) int { return 1000 + partitions }

// bytesForEachName is how much of a peer's report limit one entry of its health report counts as.
const bytesForEachName = 32

// The numbers of Frame.messages, Frame.health and Frame.claims.
var (
	messagesField = fieldOf(new(wire.Frame), "messages")
	healthField   = fieldOf(new(wire.Frame), "health")
	claimsField   = fieldOf(new(wire.Frame), "claims")
)

// decodeFrame decodes a frame, unless it is over a limit.
func (c *Conn) decodeFrame(encoded []byte, frame *wire.Frame) error {
	messages, healthBytes, claimsBytes := 0, 0, 0
	for rest := encoded; len(rest) > 0; {
		field, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			return protowire.ParseError(length)
		}
		switch field {
		case messagesField:
			messages++
		case healthField:
			healthBytes += length
		case claimsField:
			claimsBytes += length
		}
		rest = rest[length:]
	}
	if messages > MaxMessages {
		return fmt.Errorf("it has %d messages, and the limit is %d", messages, MaxMessages)
	}
	if healthBytes > c.options.MaxReport {
		return fmt.Errorf("its health report has %d bytes, and the limit is %d", healthBytes, c.options.MaxReport)
	}
	if claimsBytes > c.options.MaxReport {
		return fmt.Errorf("its claims have %d bytes, and the limit is %d", claimsBytes, c.options.MaxReport)
	}
	if err := unmarshalBorrowing(encoded, frame); err != nil {
		return err
	}
	for _, message := range frame.Messages {
		if len(message.Model) > partition.MaxModelName {
			return errors.New("a message names a model whose name is too long")
		}
		reads := message.GetReads()
		if rows := max(len(reads.GetPrefixGaps()), len(reads.GetCounts())); rows > tally.MaxReport {
			return fmt.Errorf("a report of reads names %d rows, and the limit is %d", rows, tally.MaxReport)
		}
	}
	if err := c.checkOffer(frame.Offer, partition.MaxModels-1); err != nil {
		return err
	}
	said := frame.Health
	if names := len(said.GetSiblings()) + len(said.GetComplaints()) + len(said.GetVerdicts()) + len(said.GetHearsay()); names*bytesForEachName > c.options.MaxReport {
		return fmt.Errorf("its health report names %d relays, which is too many", names)
	}
	if len(frame.Report) > c.options.MaxReport {
		return fmt.Errorf("its report has %d bytes, and the limit is %d", len(frame.Report), c.options.MaxReport)
	}
	return nil
}

func (c *Conn) checkOffer(offer *wire.Offer, mostOthers int) error {
	if max(len(offer.GetFeeds()), len(offer.GetHears()), len(offer.GetHops()), len(offer.GetAges())) > c.options.Partitions {
		return errors.New("it offers more partitions than there are")
	}
	if len(offer.GetOthers()) > mostOthers || len(offer.GetModel()) > partition.MaxModelName {
		return errors.New("it offers models that no cluster can have")
	}
	for _, other := range offer.GetOthers() {
		if err := c.checkOffer(other, 0); err != nil {
			return err
		}
	}
	return nil
}

// copies returns the most that either end can hold.
func (c *Conn) copies() int {
	if c.options.Models == nil {
		return c.options.Partitions
	}
	return c.options.Partitions * len(c.options.Models())
}

// restingOnSeals are the fields that a relay may act on only once its seals are saved: any that can hold a version.
var restingOnSeals = []protowire.Number{messagesField, fieldOf(new(wire.Frame), "part")}

// ClaimsIn decodes only the claims of a frame. It returns nil if there are none, or if Receive would refuse them.
// It also reports whether the frame has any field of restingOnSeals.
func (c *Conn) ClaimsIn(encoded []byte) (_ *wire.Claims, restsOnSeals bool) {
	var fields []byte
	for rest := encoded; len(rest) > 0; {
		field, _, length := protowire.ConsumeField(rest)
		if length < 0 || field == claimsField && len(fields)+length > c.options.MaxReport {
			return nil, restsOnSeals
		}
		if field == claimsField {
			fields = append(fields, rest[:length]...)
		}
		restsOnSeals = restsOnSeals || slices.Contains(restingOnSeals, field)
		rest = rest[length:]
	}
	var frame wire.Frame
	if len(fields) == 0 || unmarshalCopying(fields, &frame) != nil {
		return nil, restsOnSeals
	}
	return frame.Claims, restsOnSeals
}

// outboxOverflows reports whether more messages wait than several times what the sessions of a sound peer can need.
func (c *Conn) outboxOverflows() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.outbox) > 1024+128*c.copies()
}
