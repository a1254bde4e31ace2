package importer

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A relay that serves is busy with lookups, and has little of the way back. If the origin does not hear its bid, it is refused.
func TestReportsOfLookupsKeepToTheirShareOfAThinWayBack(t *testing.T) {
	const rows, span, step = 2000, time.Minute, 10 * time.Millisecond
	table := row.NewTable("items", row.FP32, 1)
	var writes []exporter.Write
	var keys []row.Key
	for id := range uint64(rows) {
		keys = append(keys, table.Key(id))
		writes = append(writes, exporter.Write{Table: table, Key: table.Key(id), Value: make([]byte, table.Width())})
	}
	for name, c := range map[string]struct {
		heard       bool
		rate, least float64
	}{
		"while it is refused":    {false, 4000, 0},
		"while it imports":       {true, 4000, 0.01},
		"with no room for those": {true, 500, 0},
	} {
		t.Run(name, func(t *testing.T) {
			as := func(name, site string, role replica.Role) replica.Options {
				self := replica.Identity{Name: name, Site: site, Role: role, Incarnation: 1}
				return replica.Options{Self: self, Partitions: 1, Target: 10 * time.Second, Bound: time.Hour}
			}
			origin := exporter.New(exporter.Options{Options: as("origin", "home", replica.Origin), Regions: []string{"east"}})
			relay := New(Options{
				Options: as("relay", "east", replica.Relay), Serves: true,
				Relays: func(partition.ID) []string { return []string{"relay", "sibling"} },
				Route:  func(partition.ID, route.View) route.Choice { return route.Choice{Site: "home"} },
			})
			t.Cleanup(func() { origin.Close(); relay.Close() })
			origin.Hold(0, partition.BaseModel.Copy(0)).Commit(0, 2, writes)
			origin.Copy(partition.BaseModel.Copy(0)).SetLeading(true)
			relay.Hold(0, partition.BaseModel.Copy(0))
			down, up := origin.Connect(0, relay.Options().Self, func() {}), relay.Connect(0, origin.Options().Self, func() {})

			reader, reported := relay.NewReader(), 0
			for now := time.Duration(0); now < span; now += step {
				if now%(10*step) == 0 {
					_ = reader.Lookup(func() time.Duration { return now }, partition.BaseModel, table, keys[int(now/step)%(rows-100):][:100], func(int, row.Row) {})
				}
				origin.Copy(partition.BaseModel.Copy(0)).Confirm(2, now)
				origin.Tick(now)
				relay.Tick(now)
				if err := up.Receive(now, down.Next(now, nil, 1e6)); err != nil {
					t.Fatal(err)
				}
				encoded := up.Next(now, nil, c.rate)
				var frame wire.Frame
				if err := proto.Unmarshal(encoded, &frame); err != nil {
					t.Fatal(err)
				}
				for _, message := range frame.Messages {
					reported += proto.Size(message.GetReads())
				}
				if !c.heard {
					continue
				}
				if err := down.Receive(now, encoded); err != nil {
					t.Fatal(err)
				}
			}
			if share := float64(reported) / span.Seconds() / c.rate; share > 1.25*reportShare || share < c.least {
				t.Errorf("they took %.3f of the connection, and may take %v", share, reportShare)
			}
		})
	}
}
