package replica_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// A comparison holds the frontier still, as a slow link does. A relay that left
// each sender for that would begin a long one again for ever, and get no row.
func TestARelayGoesRoundASenderOnlyOnceTheyHaveCompared(t *testing.T) {
	for _, comparing := range []bool{true, false} {
		p, diverted := newPair(t), false
		p.route = func(_ partition.ID, view route.View) route.Choice {
			diverted = diverted || view.Diverted != ""
			return route.Choice{Site: "home", Alternative: "west"}
		}
		p.origin.Copy(partition.BaseModel.Copy(0)).Commit(0, 1, []exporter.Write{{Table: items, Key: 1, Value: make([]byte, items.Width())}})
		p.run(t, 60, func(encoded []byte) []byte {
			var frame wire.Frame
			_ = proto.Unmarshal(encoded, &frame)
			if comparing && slices.ContainsFunc(frame.Messages, func(m *wire.Message) bool { return m.GetDifferences() != nil }) {
				return nil
			}
			return encoded
		})
		if diverted == comparing {
			t.Errorf("still comparing: %t, went round: %t", comparing, diverted)
		}
	}
}

// A site may look fresher though its rows come from us, as after a restart. The loop
// comes apart when that site stops offering, and the diversion must not close it again.
func TestADiversionEndsOnceItsSiteHasBeenLeft(t *testing.T) {
	p, moves := newPair(t), 0
	p.route = func(_ partition.ID, view route.View) route.Choice {
		switch {
		case view.Diverted != "" && view.Source == "home":
			moves++
			return route.Choice{Site: view.Diverted}
		case moves == 0:
			return route.Choice{Site: "home", Alternative: "west"}
		}
		return route.Choice{Site: "home"}
	}
	p.run(t, 60, untouched)
	if moves != 1 {
		t.Errorf("the relay moved %d times to a site that at once stopped offering", moves)
	}
}

func TestASenderFlapsIfItsConnectionBreaksTwiceWithinATarget(t *testing.T) {
	p, flapping := newPair(t), false
	p.route = func(_ partition.ID, view route.View) route.Choice {
		flapping = slices.ContainsFunc(view.Offers, func(o route.Offer) bool { return o.Flapping })
		return route.Choice{Site: "home"}
	}
	reconnect := func() {
		p.toRelay.Close()
		p.toOrigin.Close()
		p.toRelay, p.toOrigin = p.origin.Connect(p.now, p.relay.Options().Self, func() {}), p.relay.Connect(p.now, p.origin.Options().Self, func() {})
	}
	for i, step := range []struct {
		breaks  bool
		seconds int
		want    bool
	}{{false, 5, false}, {true, 70, false}, {true, 10, false}, {true, 170, true}, {false, 20, false}} {
		if step.breaks {
			reconnect()
		}
		if p.run(t, step.seconds, untouched); flapping != step.want {
			t.Errorf("after step %d, flapping is %t", i, flapping)
		}
	}
}
