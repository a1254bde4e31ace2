package mux

import (
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/health"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// The remote hears only whole frames, and judges this node by the pings and echoes in them. On a thin connection one
// posted message, such as the answer to a comparison, could take ten seconds. So it goes in parts, each in a frame of its own.
//
// Order is kept: from a message's first part until its last, no other message leaves.

const (
	// A part takes partTime at the connection's rate, and so about a second if the link's other connections are busy too.
	partTime = 300 * time.Millisecond
	// Below leastPart bytes, headers would take much of a frame.
	leastPart = 400
	// For cutMemory after a part, a message is taken to need usualParts frames.
	cutMemory  = time.Minute
	usualParts = 8
)

func partBytes(bytesPerSecond float64) int {
	return int(min(max(bytesPerSecond*partTime.Seconds(), leastPart), MaxFrame/2))
}

// takeOutbox moves a frame's worth of the outbox to it, and returns its size. The lock is held.
func (c *Conn) takeOutbox(turn Turn, frame *wire.Frame) (size int) {
	if math.IsInf(turn.BytesPerSecond, 1) && len(c.uncut) == 0 {
		c.outbox = takePosted(c.outbox, frame, &size, turn.Pace.Bytes)
		return size
	}
	part := partBytes(turn.BytesPerSecond)
	if len(c.uncut) == 0 && len(c.outbox) > 0 && proto.Size(c.outbox[0]) > part {
		c.uncut, _ = proto.Marshal(&wire.Frame{Messages: c.outbox[:1]}) // as in Next
		c.uncutSession, c.uncutOfReceiver = c.outbox[0].Session, isReceivers(c.outbox[0])
		c.outbox[0], c.outbox = nil, c.outbox[1:]
	}
	if len(c.uncut) > 0 {
		size = min(part, len(c.uncut))
		frame.Part, c.uncut = c.uncut[:size], c.uncut[size:]
		c.cutsUntil = turn.Now + cutMemory
		if len(c.uncut) > 0 {
			return size
		}
		frame.LastPart, c.uncut = true, nil
	}
	for len(c.outbox) > 0 && size < turn.Pace.Bytes {
		bytes := proto.Size(c.outbox[0])
		if size+bytes > part {
			break
		}
		frame.Messages, size = append(frame.Messages, c.outbox[0]), size+bytes
		c.outbox[0], c.outbox = nil, c.outbox[1:]
	}
	return size
}

// joinPart keeps a frame's part. After the last, it puts the message ahead of the frame's own.
// A message is held to the same limits however it comes.
func (c *Conn) joinPart(frame *wire.Frame) error {
	if len(c.joined)+len(frame.Part) > MaxFrame {
		return errors.New("a message's parts are more than a frame may be")
	}
	c.joined = append(c.joined, frame.Part...)
	if !frame.LastPart {
		if len(c.joined) > 0 && len(frame.Messages) > 0 {
			return errors.New("a message has overtaken the parts of another")
		}
		return nil
	}
	var whole wire.Frame
	if err := c.decodeFrame(c.joined, &whole); err != nil {
		return err
	}
	if len(whole.Messages) != 1 {
		return errors.New("its parts are not those of one message")
	}
	frame.Messages, c.joined = append(whole.Messages, frame.Messages...), nil
	return nil
}

// isReceivers reports whether a posted message is of a session in which this end receives. Any other has a number that the remote chose.
func isReceivers(message *wire.Message) bool {
	switch message.Body.(type) {
	case *wire.Message_Subscribe, *wire.Message_Differences, *wire.Message_Check, *wire.Message_Hurry, *wire.Message_Verify, *wire.Message_Receipt, *wire.Message_Unsubscribe:
		return true
	}
	return false
}

// HoldsPosted reports whether a receiver's message, for which its sender may be waiting, has yet to leave in full.
func (c *Conn) HoldsPosted(session uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	awaited := func(message *wire.Message) bool {
		return isReceivers(message) && message.Session == session && message.GetHurry() == nil
	}
	return len(c.uncut) > 0 && c.uncutOfReceiver && c.uncutSession == session || slices.ContainsFunc(c.outbox, awaited)
}

// Withdraw takes back what a receiver has posted in a session that it is ending, as far as that has not begun to leave.
// It reports whether that included the subscription, so that the remote will never hear of the session.
func (c *Conn) Withdraw(session uint64) (unheardOf bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outbox = slices.DeleteFunc(c.outbox, func(message *wire.Message) bool {
		switch message.Body.(type) {
		case *wire.Message_Subscribe:
			unheardOf = unheardOf || message.Session == session
		case *wire.Message_Differences, *wire.Message_Check, *wire.Message_Hurry, *wire.Message_Verify, *wire.Message_Receipt:
		default:
			return false // a sender's messages have the remote's numbers
		}
		return message.Session == session
	})
	return unheardOf
}

// MessageWait returns how long a posted message may lately have waited for the budget, in all of its frames.
func (c *Conn) MessageWait(now time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	wait := c.meter.FrameWait(now)
	if now < c.cutsUntil {
		wait = min(usualParts*wait, health.LongestWait)
	}
	return wait
}
