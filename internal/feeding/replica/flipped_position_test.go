package replica_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// flipOnce returns a tap that damages the first message which flip can damage.
func flipOnce(t *testing.T, flip func(*wire.Message) bool) func([]byte) []byte {
	flipped := false
	t.Cleanup(func() {
		if !flipped {
			t.Error("no message was damaged")
		}
	})
	return func(encoded []byte) []byte {
		var frame wire.Frame
		if flipped || proto.Unmarshal(encoded, &frame) != nil || !slices.ContainsFunc(frame.Messages, flip) {
			return encoded
		}
		flipped = true
		encoded, _ = proto.Marshal(&frame)
		return encoded
	}
}

// A relay that took the damaged term would be on a log that never was, and refuse every sender.
func TestAPositionThatFlipsOnItsWayPutsNoCopyOnAnotherLog(t *testing.T) {
	for name, flip := range map[string]func(*wire.Message){
		"id":        func(m *wire.Message) { m.Position.Ids[0] ^= 1 << 50 },
		"after":     func(m *wire.Message) { m.Position.Afters[0] ^= 1 },
		"restamped": func(m *wire.Message) { m.Position.Restamped ^= 1 << 40 },
		"its tag":   func(m *wire.Message) { m.Position = nil },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.origin.Copy(partition.BaseModel.Copy(0)).SetHistory(history.History{Terms: []history.Term{{ID: 7}}}, false)
			p.publish(5)
			p.run(t, 30, flipOnce(t, func(m *wire.Message) bool {
				if m.Position == nil || m.GetSubscribe() != nil {
					return false
				}
				flip(m)
				return true
			}))
			got, want := p.relay.Copy(partition.BaseModel.Copy(0)).Position(), p.origin.Copy(partition.BaseModel.Copy(0)).Position()
			if !slices.Equal(got.Terms, want.Terms) || got.Highest != want.Highest || got.Restamped != want.Restamped {
				t.Errorf("the relay is at %+v, and the origin at %+v", got, want)
			}
		})
	}
}

// The origin would take the damaged claim for a publish that it has lost.
func TestASubscriptionThatFlipsOnItsWayClaimsNothing(t *testing.T) {
	for name, flip := range map[string]func(*wire.Message){
		"frontier": func(m *wire.Message) { m.GetSubscribe().Frontier ^= 1 << 50 },
		"marked":   func(m *wire.Message) { m.GetSubscribe().Marked ^= 1 << 50 },
		"known":    func(m *wire.Message) { m.GetSubscribe().Known.Version ^= 1 << 50 },
		"its term": func(m *wire.Message) { m.GetSubscribe().Known.Term ^= 1 << 50 },
		"position": func(m *wire.Message) { m.Position.Ids[0] ^= 1 << 50 },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.origin.Close()
			self := replica.Identity{Name: "origin", Site: "home", Role: replica.Origin, Incarnation: 1}
			p.origin = exporter.New(exporter.Options{
				Options: replica.Options{Self: self, Partitions: 2, Target: p.relay.Copy(partition.BaseModel.Copy(0)).Options.Target, FeedMemory: 1 << 20},
				Regions: []string{"east"},
				Admit: func(_ time.Duration, s exporter.Subscription) bool {
					if s.Diverged || s.Theirs > s.Own || s.Known.Version != 0 && s.Known.Term != 7 {
						t.Errorf("the origin believes %+v", s)
					}
					return true
				},
			})
			p.origin.Hold(0, partition.BaseModel.Copy(0)).SetLeading(true)
			p.origin.Copy(partition.BaseModel.Copy(0)).SetHistory(history.History{Terms: []history.Term{{ID: 7}}}, false)
			reconnect := func() {
				p.toRelay.Close()
				p.toOrigin.Close()
				p.toRelay, p.toOrigin = p.origin.Connect(p.now, p.relay.Copy(partition.BaseModel.Copy(0)).Options.Self, func() {}), p.relay.Connect(p.now, self, func() {})
			}
			reconnect()
			p.publish(5)
			p.run(t, 30, untouched)

			reconnect()
			p.publish(6)
			p.run(t, 30, flipOnce(t, func(m *wire.Message) bool {
				if m.GetSubscribe() == nil {
					return false
				}
				flip(m)
				return true
			}))
			if got := p.relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Frontier; got != 6 {
				t.Errorf("the relay's frontier is %d, not 6", got)
			}
		})
	}
}
