package mux

import (
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A relay with five connections on a quarter of 100 kbit/s gets about 300 bytes a second through each. One message of
// a comparison may have 3 KB. The far end hears whole frames, and takes a relay that is silent for 7 s to be freezing.
func TestOneLargeMessageDoesNotSilenceAThinConnection(t *testing.T) {
	const rate, longestSilence = 300, 7 * time.Second
	c, _ := open(0)
	c.Post(&wire.Message{Body: &wire.Message_Rows{Rows: &wire.Rows{Block: make([]byte, 3<<10)}}})
	if takes := time.Duration(len(c.Next(0, nil, rate))) * time.Second / rate; takes > longestSilence {
		t.Errorf("no ping can leave for %v", takes.Round(time.Second))
	}
}

func numbered(session, bytes int) *wire.Message {
	return &wire.Message{Session: uint64(session), Body: &wire.Message_Rows{Rows: &wire.Rows{Block: make([]byte, bytes)}}}
}

// A session's End is posted, and the rows of the next session must not arrive before it.
func TestMessagesInPartsArriveWholeInOrderAndAheadOfRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	sender, _ := open(0)
	receiver, heard := open(0)
	busy := attachBusy(sender)
	sender.PostIfRoom(hurry())
	var posted []*wire.Message
	for i := range 200 {
		posted = append(posted, numbered(i, random.IntN(1<<random.IntN(14))))
		sender.Post(posted[i])
	}
	for now := time.Second; busy.turns == 0; now += time.Second {
		frame := sender.Next(now, nil, []float64{0, 300, 5000, 1e9}[random.IntN(4)])
		if err := receiver.Receive(now, frame); err != nil || receiver.ping != sender.PingAt(now) {
			t.Fatalf("at %v a frame has no ping, or is refused: %v", now, err)
		}
	}
	for i, want := range append(posted, hurry()) {
		if i >= len(heard.messages) || !proto.Equal(heard.messages[i], want) {
			t.Fatalf("message %d has not arrived in its place", i)
		}
	}
}

func TestPartsGetRoundNoLimit(t *testing.T) {
	encode := func(frame *wire.Frame) []byte {
		encoded, _ := proto.Marshal(frame)
		return encoded
	}
	holding := func(messages ...*wire.Message) []*wire.Frame {
		return []*wire.Frame{{Part: encode(&wire.Frame{Messages: messages}), LastPart: true}}
	}
	half := &wire.Frame{Part: make([]byte, MaxFrame/2)}
	for name, frames := range map[string][]*wire.Frame{
		"parts without end": {half, half, {Part: []byte{0}}},
		"two messages":      holding(hurry(), hurry()),
		"no message":        holding(),
		"too many reads":    holding(&wire.Message{Body: &wire.Message_Reads{Reads: &wire.Reads{PrefixGaps: make([]uint64, tally.MaxReport+1)}}}),
		"out of order":      {{Part: []byte{0}}, {Messages: []*wire.Message{hurry()}}},
	} {
		c, heard := open(0)
		for i, frame := range frames {
			if err := c.Receive(0, encode(frame)); (err != nil) != (i == len(frames)-1) || len(heard.messages) > 0 {
				t.Errorf("%s: frame %d gave %v, and %d messages were taken in", name, i, err, len(heard.messages))
			}
		}
	}
}

// A receiver gives its sender longer while its own answers wait. Short frames must not hide that.
func TestAMessageInPartsCountsAsWaitingLongerThanAFrame(t *testing.T) {
	c, _ := open(0)
	c.SetHeld(0, 0)
	c.Post(numbered(1, 3<<10))
	c.Next(0, nil, 300)
	c.SetHeld(time.Second, 0)
	if frame, message := c.FrameWait(time.Second), c.MessageWait(time.Second); frame != time.Second || message != 5*time.Second {
		t.Errorf("a frame waits %v, and a message %v", frame, message)
	}
}
