package mux

import (
	"bytes"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// catalogEndpoint adds a trailer to its first frame, and keeps the first frame that it hears with messages.
type catalogEndpoint struct {
	quietEndpoint
	trailer, heard *wire.Frame
}

func (e *catalogEndpoint) WriteTrailer(frame *wire.Frame) {
	frame.Catalog, frame.CatalogChange, frame.ReturnedCatalog = e.trailer.GetCatalog(), e.trailer.GetCatalogChange(), e.trailer.GetReturnedCatalog()
	e.trailer = nil
}

func (e *catalogEndpoint) ReadFrame(_ time.Duration, frame *wire.Frame, _ time.Duration) error {
	if len(frame.Messages) > 0 {
		e.heard = &wire.Frame{Catalog: frame.Catalog, CatalogChange: frame.CatalogChange, ReturnedCatalog: frame.ReturnedCatalog}
	}
	return nil
}

func TestACatalogThatIsLongerThanAFrameArrivesWithItsRows(t *testing.T) {
	long := bytes.Repeat([]byte("0123456"), MaxFrame/3)
	for name, trailer := range map[string]*wire.Frame{
		"whole": {Catalog: long}, "changed": {CatalogChange: long}, "returned": {ReturnedCatalog: &wire.SignedCatalog{Catalog: long, Signature: []byte{1}}},
	} {
		for _, rate := range []float64{1e5, math.Inf(1)} {
			want, to, options := proto.CloneOf(trailer), &catalogEndpoint{}, Options{Name: "remote", Partitions: 2, Target: time.Minute}
			sender, receiver := New(0, options, &catalogEndpoint{trailer: trailer}, func() {}), New(0, options, to, func() {})
			attachBusy(sender)
			for now := time.Second; to.heard == nil; now += time.Millisecond {
				frame := sender.Next(now, nil, rate)
				if err := receiver.Receive(now, frame); err != nil || len(frame) == 0 || len(frame) > MaxFrame {
					t.Fatalf("%s: a frame has %d bytes, or is refused: %v", name, len(frame), err)
				}
			}
			if !proto.Equal(to.heard, want) || !proto.Equal(trailer, want) {
				t.Errorf("%s: the first rows have come without all of it, or the sender's copy has changed", name)
			}
		}
	}
}

func TestPartsOfACatalogGetRoundNoLimit(t *testing.T) {
	part := &wire.Frame{CatalogPart: make([]byte, 1<<20)}
	for name, c := range map[string]struct {
		parts int
		last  *wire.Frame
	}{
		"parts without end": {catalog.MaxBytes >> 20, part},
		"rows before it":    {1, &wire.Frame{Messages: []*wire.Message{hurry()}}},
		"rows with a part":  {0, &wire.Frame{Messages: []*wire.Message{hurry()}, CatalogPart: []byte{0}}},
	} {
		conn, heard := open(0)
		encoded, _ := proto.Marshal(part)
		for range c.parts {
			if err := conn.Receive(0, encoded); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		if encoded, _ = proto.Marshal(c.last); conn.Receive(0, encoded) == nil || len(heard.messages) > 0 {
			t.Errorf("%s: the frame is taken in", name)
		}
	}
}
