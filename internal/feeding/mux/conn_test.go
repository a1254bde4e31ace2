package mux

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// quietEndpoint adds nothing to frames, and keeps what arrives.
type quietEndpoint struct {
	messages []*wire.Message
	pingSent time.Duration
}

func (*quietEndpoint) WriteHeader(Turn, *wire.Frame) {}
func (*quietEndpoint) WriteTrailer(*wire.Frame)      {}

func (e *quietEndpoint) ReadFrame(_ time.Duration, frame *wire.Frame, pingSent time.Duration) error {
	e.messages = append(e.messages, frame.Messages...)
	e.pingSent = pingSent
	return nil
}

func open(now time.Duration) (*Conn, *quietEndpoint) {
	endpoint := &quietEndpoint{}
	return New(now, Options{Name: "remote", Partitions: 2, Target: time.Minute}, endpoint, func() {}), endpoint
}

// busySession always has rows to send, and follows them with a Progress.
type busySession struct {
	stream *Stream
	turns  int
}

func attachBusy(c *Conn) *busySession {
	s := &busySession{}
	s.stream = c.Attach(partition.BaseModel.Copy(0), s)
	s.stream.RequestTurns(true, false)
	return s
}

func (s *busySession) Take(turn Turn, messages []*wire.Message) []*wire.Message {
	s.turns++
	s.stream.RequestTurns(true, false)
	return append(messages,
		&wire.Message{Body: &wire.Message_Rows{Rows: &wire.Rows{Block: make([]byte, turn.Pace.Bytes)}}},
		&wire.Message{Body: &wire.Message_Progress{Progress: &wire.Progress{}}},
	)
}

func hurry() *wire.Message { return &wire.Message{Body: &wire.Message_Hurry{Hurry: &wire.Hurry{}}} }

// The two ends' clocks are an hour apart, and the answer is held up. Neither may make it look younger.
func TestAFrameIsDatedByThePingThatItEchoes(t *testing.T) {
	asker, heard := open(0)
	answerer, _ := open(time.Hour)
	attachBusy(answerer)
	if err := answerer.Receive(time.Hour, asker.Next(time.Second, nil, math.Inf(1))); err != nil {
		t.Fatal(err)
	}
	answer := answerer.Next(time.Hour, nil, math.Inf(1))
	if err := asker.Receive(time.Minute, answer); err != nil || heard.pingSent != time.Second {
		t.Errorf("the answer is dated %v, and the ping left at 1s (%v)", heard.pingSent, err)
	}
	if other, _ := open(0); other.Receive(time.Second/2, answer) == nil {
		t.Error("a connection took an echo of a ping that it cannot have sent yet")
	}
}

func TestPostedMessagesGoAheadOfRows(t *testing.T) {
	from, _ := open(0)
	to, heard := open(0)
	attachBusy(from)
	from.Post(hurry())
	if err := to.Receive(0, from.Next(0, nil, math.Inf(1))); err != nil {
		t.Fatal(err)
	}
	if len(heard.messages) < 2 || heard.messages[0].GetHurry() == nil || heard.messages[1].GetRows() == nil {
		t.Errorf("of %d messages, the first two are not the posted one and then rows", len(heard.messages))
	}
}

func TestEachStepOfLatenessDoublesAStreamsTurns(t *testing.T) {
	for steps := range LateSteps + 1 {
		c, _ := open(0)
		punctual, late := attachBusy(c), attachBusy(c)
		late.stream.SetLateness(steps, false)
		for punctual.turns < 20 {
			c.Next(0, nil, 1e6)
		}
		if ratio := float64(late.turns) / float64(punctual.turns<<steps); ratio < 0.9 || ratio > 1.1 {
			t.Errorf("a stream that is %d steps late had %d turns to another's %d", steps, late.turns, punctual.turns)
		}
	}
}

func TestAPeerThatNeverReadsIsDropped(t *testing.T) {
	c, _ := open(0)
	for range 10_000 {
		c.PostIfRoom(hurry())
	}
	if err := c.Receive(0, nil); err != nil {
		t.Fatalf("messages that may be lost filled the outbox: %v", err)
	}
	for range 10_000 {
		c.Post(hurry())
	}
	if c.Receive(0, nil) == nil {
		t.Error("the connection goes on taking requests, though their answers pile up")
	}
}

func TestMessagesThatMayBeLostHoldUpNoOthers(t *testing.T) {
	from, _ := open(0)
	to, heard := open(0)
	for range 10 {
		from.PostIfRoom(&wire.Message{Body: &wire.Message_Rows{Rows: &wire.Rows{Block: make([]byte, 1000)}}})
	}
	from.Post(hurry())
	if err := to.Receive(0, from.Next(0, nil, 500)); err != nil {
		t.Fatal(err)
	}
	if heard.messages[0].GetHurry() == nil {
		t.Error("the message that a session waits for did not come first")
	}
}

func TestAReportOfTooManyReadsEndsTheConnection(t *testing.T) {
	for rows, allowed := range map[int]bool{tally.MaxReport: true, tally.MaxReport + 1: false} {
		reads := &wire.Reads{PrefixGaps: make([]uint64, rows), Counts: make([]uint32, rows)}
		frame, err := proto.Marshal(&wire.Frame{Messages: []*wire.Message{{Body: &wire.Message_Reads{Reads: reads}}}})
		if err != nil {
			t.Fatal(err)
		}
		c, _ := open(0)
		if err := c.Receive(0, frame); (err == nil) != allowed {
			t.Errorf("a report of %d rows: %v", rows, err)
		}
	}
}

// Each end numbers the sessions in which it receives, so a sender's message may have the number of one of ours.
func TestAMessageOfTheRemotesSessionIsNotHeldForOursOfTheSameNumber(t *testing.T) {
	for name, c := range map[string]struct {
		message *wire.Message
		held    bool
	}{
		"a receiver's": {&wire.Message{Body: &wire.Message_Subscribe{Subscribe: &wire.Subscribe{CheckSecret: make([]byte, 5000)}}}, true},
		"a sender's":   {&wire.Message{Body: &wire.Message_Rows{Rows: &wire.Rows{Block: make([]byte, 5000)}}}, false},
	} {
		conn, _ := open(0)
		c.message.Session = 7
		conn.Post(c.message)
		waiting := conn.HoldsPosted(7)
		conn.Next(time.Second, nil, 1000)
		if inParts := conn.HoldsPosted(7); waiting != c.held || inParts != c.held {
			t.Errorf("%s message counts as held: %v while it waits, and %v while it leaves in parts", name, waiting, inParts)
		}
	}
}
