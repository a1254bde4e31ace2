package replica_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// The protocol is tested in package simulation. These tests feed it what no peer should send.

var (
	items  = row.NewTable("items", row.FP16, 2)
	layers = row.NewTable("layers", row.FP32, 0)
)

// pair is an origin that feeds a relay.
type pair struct {
	now    time.Duration
	origin *exporter.Node
	relay  *importer.Node
	// route is how the relay chooses a site.
	route             func(partition.ID, route.View) route.Choice
	toRelay, toOrigin *replica.Peer
	// forged: an end has been given a frame that the other never sent, so either may rightly hang up.
	forged bool
}

func pairRelays(partition.ID) []string { return []string{"relay", "sibling"} }

// newPair lets a test change the origin's options.
func newPair(t testing.TB, changes ...func(*replica.Options)) *pair {
	options := replica.Options{Partitions: 2, Target: time.Minute, Bound: 2 * time.Minute, Delta: true, FeedMemory: 1 << 20}
	origin, relay := options, options
	origin.Self = replica.Identity{Name: "origin", Site: "home", Role: replica.Origin, Incarnation: 1}
	relay.Self = replica.Identity{Name: "relay", Site: "east", Role: replica.Relay, Incarnation: 2}
	for _, change := range changes {
		change(&origin)
	}
	p := &pair{route: func(partition.ID, route.View) route.Choice { return route.Choice{Site: "home"} }}
	p.origin = exporter.New(exporter.Options{Options: origin, Regions: []string{"east", "west"}})
	p.relay = importer.New(importer.Options{
		Options: relay, Relays: pairRelays,
		Route: func(id partition.ID, view route.View) route.Choice { return p.route(id, view) },
	})
	t.Cleanup(func() { p.origin.Close(); p.relay.Close() })
	p.origin.Hold(0, partition.BaseModel.Copy(0)).SetLeading(true)
	p.relay.Hold(0, partition.BaseModel.Copy(0))
	p.toRelay, p.toOrigin = p.origin.Connect(0, relay.Self, func() {}), p.relay.Connect(0, origin.Self, func() {})
	return p
}

// run exchanges frames for some seconds, and shows each to tap first.
func (p *pair) run(t testing.TB, seconds int, tap func(frame []byte) []byte) {
	for range 4 * seconds {
		p.now += time.Second / 4
		p.origin.Tick(p.now)
		p.relay.Tick(p.now)
		for _, ends := range [][2]*replica.Peer{{p.toRelay, p.toOrigin}, {p.toOrigin, p.toRelay}} {
			if err := ends[1].Receive(p.now, tap(ends[0].Next(p.now, nil, math.Inf(1)))); err != nil && !(p.forged && strings.Contains(err.Error(), "echoes a ping")) {
				t.Fatal(err)
			}
		}
	}
}

func (p *pair) publish(version row.Version) {
	value := []byte{byte(version), 0, 0, 0}
	p.origin.Copy(partition.BaseModel.Copy(0)).Commit(p.now, version, []exporter.Write{{Table: items, Key: 1, Value: value}, {Table: items, Key: 2}, {Table: layers, Key: 3, Value: value}})
	p.origin.Copy(partition.BaseModel.Copy(0)).Confirm(version, p.now)
}

// fill puts rows straight into a relay's or host's copy, as if a sender had fed them.
func fill(c *serving.Copy, version row.Version, writes []exporter.Write) {
	for _, write := range writes {
		c.Partition.Merge(c.Partition.Rows.Table(write.Table), row.Row{Key: write.Key, Version: version, Value: write.Value}, feed.Arrival{})
	}
	c.Partition.Rows.Advance(version)
}

func untouched(frame []byte) []byte { return frame }

func TestAFrontierMovesOnlyOnAProgressThatFits(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Frame, *wire.Message){
		"another incarnation": func(frame *wire.Frame, _ *wire.Message) { frame.Incarnation++ },
		"a gap in the span": func(_ *wire.Frame, message *wire.Message) {
			if progress := message.GetProgress(); progress != nil {
				progress.From++
			}
		},
		"a lost block": func(_ *wire.Frame, message *wire.Message) {
			if message.GetRows() != nil {
				message.Session += 1000
			}
		},
		"a damaged layer": func(_ *wire.Frame, message *wire.Message) {
			if piece := message.GetPiece(); piece != nil {
				piece.Data[0]++
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.publish(5)
			p.run(t, 10, func(encoded []byte) []byte {
				var frame wire.Frame
				if err := proto.Unmarshal(encoded, &frame); err != nil {
					t.Fatal(err)
				}
				for _, message := range frame.Messages {
					if message.GetProgress() != nil || name != "another incarnation" {
						spoil(&frame, message)
					}
				}
				encoded, _ = proto.Marshal(&frame)
				return encoded
			})
			if frontier := p.relay.Status(p.now).Copies[0].Frontier; frontier != 0 {
				t.Fatalf("the frontier moved to %d", frontier)
			}
			p.run(t, 10, untouched)
			if frontier := p.relay.Status(p.now).Copies[0].Frontier; frontier != 5 {
				t.Fatalf("with sound frames the frontier is %d", frontier)
			}
		})
	}
}

// FuzzReceive hands a frame to both ends, at any point of a real exchange, and as a note.
func FuzzReceive(f *testing.F) {
	exchange := func(t testing.TB, p *pair, tap func([]byte) []byte) {
		p.publish(5)
		p.run(t, 4, tap)
		p.publish(6)
		p.origin.Copy(partition.BaseModel.Copy(0)).Audit()
		p.run(t, 2, tap)
	}
	frames := uint8(0)
	exchange(f, newPair(f), func(frame []byte) []byte {
		f.Add(frames, frame)
		frames++
		return frame
	})
	f.Fuzz(func(t *testing.T, at uint8, data []byte) {
		p := newPair(t)
		exchange(t, p, func(frame []byte) []byte {
			if at--; at == math.MaxUint8 {
				p.forged = true
				_, _ = p.toRelay.Receive(p.now, data), p.toOrigin.Receive(p.now, data)
			}
			return frame
		})
		p.origin.Copy(partition.BaseModel.Copy(0)).SetLeading(false)
		p.origin.Copy(partition.BaseModel.Copy(0)).ApplyNote(p.now, data)
	})
}

// After an override, an origin may stamp versions that a region has already passed.
func TestARegionAheadOfTheOriginGoesStale(t *testing.T) {
	p := newPair(t)
	p.run(t, 3, untouched)
	p.publish(9)
	p.run(t, 3, untouched)
	if err := p.relay.Ready(p.now); err != nil {
		t.Fatal(err)
	}

	p.origin.CloseCopy(partition.BaseModel.Copy(0))
	p.origin.Hold(p.now, partition.BaseModel.Copy(0)).SetLeading(true)
	for range 3 {
		p.publish(5)
		p.run(t, 60, untouched)
	}
	if p.relay.Ready(p.now) == nil {
		t.Error("the relay takes itself to be fresh, and lacks the origin's rows")
	}

	p.publish(10)
	p.run(t, 3, untouched)
	if err := p.relay.Ready(p.now); err != nil {
		t.Errorf("once the origin has passed it: %v", err)
	}
}
