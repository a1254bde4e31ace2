package replica_test

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Both nodes of a pair hold heldCopy, and none of unheldCopies.
var (
	heldCopy     = partition.BaseModel.Copy(0)
	unheldCopies = map[string]partition.CopyID{
		"another partition": {Partition: 1},
		"no such partition": {Partition: 99},
		"another model":     {Model: "ads"},
	}
)

// eachMessage returns a tap that lets visit read and change the messages of both directions.
func eachMessage(t *testing.T, visit func(*wire.Message)) func([]byte) []byte {
	return func(encoded []byte) []byte {
		var frame wire.Frame
		if err := proto.Unmarshal(encoded, &frame); err != nil {
			t.Fatal(err)
		}
		for _, message := range frame.Messages {
			visit(message)
		}
		encoded, err := proto.Marshal(&frame)
		if err != nil {
			t.Fatal(err)
		}
		return encoded
	}
}

func TestASubscriptionToACopyThatIsNotHeldIsEnded(t *testing.T) {
	for name, unheld := range unheldCopies {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.publish(5)
			var subscribed, ended uint64
			p.run(t, 10, eachMessage(t, func(message *wire.Message) {
				switch {
				case message.GetSubscribe() != nil:
					message.SetCopyID(unheld)
					subscribed = message.Session
				case message.GetStart() != nil:
					t.Errorf("a session began, of partition %v", message.CopyID())
				case message.GetEnd() != nil && message.CopyID() == unheld:
					ended = message.Session
				}
			}))
			if subscribed == 0 || ended != subscribed {
				t.Errorf("session %d was asked for, and session %d of that copy was ended", subscribed, ended)
			}
		})
	}
}

func TestRowsOfACopyThatIsNotHeldAreIgnored(t *testing.T) {
	for name, unheld := range unheldCopies {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.publish(5)
			p.run(t, 10, eachMessage(t, func(message *wire.Message) {
				if message.GetRows() != nil || message.GetPiece() != nil {
					message.SetCopyID(unheld)
				}
			}))
			if held := p.relay.Status(p.now).Copies[0]; held.Rows != 0 || held.Frontier != 0 {
				t.Fatalf("the relay took %d rows, and its frontier is %d", held.Rows, held.Frontier)
			}
			p.run(t, 10, untouched)
			if held := p.relay.Status(p.now).Copies[0]; held.Frontier != 5 {
				t.Fatalf("with sound frames the frontier is %d", held.Frontier)
			}
		})
	}
}

func TestAnOfferCoversOnlyTheCopyThatItNames(t *testing.T) {
	var offer replica.Offer
	offer.Feeds.AddIf(true, heldCopy)
	offer.SetImport(heldCopy, 1, 30)
	if !offer.Feeds.Has(heldCopy) || !offer.Imports(heldCopy) || offer.Age(heldCopy) != 30 {
		t.Errorf("the copy is not offered: %+v", offer)
	}
	for name, unheld := range unheldCopies {
		if offer.Feeds.Has(unheld) || offer.Imports(unheld) || offer.Age(unheld) != 0 {
			t.Errorf("%s is offered too", name)
		}
	}
}

func TestALookupInAnotherModelIsRefused(t *testing.T) {
	c := newChain(t, "relay")
	reader := c.addHost("relay").NewReader()
	for c.now < 3*chainTarget {
		c.step()
	}
	lookUp := func(model partition.Model) error {
		return reader.Lookup(func() time.Duration { return c.now }, model, coldTable, []row.Key{coldTable.Key(1)}, func(int, row.Row) {})
	}
	var refusal *serving.NotReady
	if err := lookUp("ads"); !errors.As(err, &refusal) || refusal.Copy.Model != "ads" {
		t.Errorf("model ads: got %v, want a refusal that names it", err)
	}
	if err := lookUp(partition.BaseModel); err != nil {
		t.Errorf("the base model: %v", err)
	}
}
