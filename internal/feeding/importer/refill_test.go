package importer

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// The origin and a host have 8 MB of rows at version 2. This counts the rows that the relay holds,
// in its copy and in its fetch together, after every frame. Package e2e weighs a real relay, with -heavy.
func TestARefillHoldsFewRowsTwice(t *testing.T) {
	const rows, feedMemory = 32_000, 1 << 20
	table := row.NewTable("items", row.FP32, 64)
	var writes []exporter.Write
	for id := range uint64(rows) {
		writes = append(writes, exporter.Write{Table: table, Key: table.Key(id), Value: make([]byte, table.Width())})
	}
	fill := func(c *serving.Copy, version row.Version) {
		for _, write := range writes {
			c.Partition.Merge(c.Partition.Rows.Table(table), row.Row{Key: write.Key, Version: version, Value: write.Value}, feed.Arrival{})
		}
		c.Partition.Rows.Advance(version)
	}
	for name, hasOldRows := range map[string]bool{"an empty disk": false, "an old disk": true} {
		t.Run(name, func(t *testing.T) {
			as := func(name, site string, role replica.Role) replica.Options {
				return replica.Options{
					Self:       replica.Identity{Name: name, Site: site, Role: role, Incarnation: 1},
					Partitions: 1, Target: time.Minute, Bound: 2 * time.Minute, FeedMemory: feedMemory,
				}
			}
			relays := func(partition.ID) []string { return []string{"relay", "sibling"} }
			origin := exporter.New(exporter.Options{Options: as("origin", "home", replica.Origin), Regions: []string{"east"}})
			host := serving.NewHost(serving.HostOptions{Options: as("host", "east", replica.Host), Relays: relays})
			relay := New(Options{
				Options: as("relay", "east", replica.Relay), Relays: relays,
				Route: func(partition.ID, route.View) route.Choice { return route.Choice{Site: "home"} },
			})
			t.Cleanup(func() { origin.Close(); relay.Close(); host.Close() })
			origin.Hold(0, partition.BaseModel.Copy(0)).Commit(0, 2, writes)
			origin.Copy(partition.BaseModel.Copy(0)).SetLeading(true)
			fill(host.Hold(0, partition.BaseModel.Copy(0)), 2)
			held := relay.Hold(0, partition.BaseModel.Copy(0))
			if hasOldRows {
				fill(held, 1)
			}
			links := [][2]*replica.Peer{
				{origin.Connect(0, relay.Options().Self, func() {}), relay.Connect(0, origin.Options().Self, func() {})},
				{host.Connect(0, relay.Options().Self, func() {}), relay.Connect(0, host.Options().Self, func() {})},
			}

			most, accepted := 0, 0
			for now := time.Duration(0); held.Partition.Rows.Frontier < 2; now += 10 * time.Millisecond {
				origin.Copy(partition.BaseModel.Copy(0)).Confirm(2, now)
				origin.Tick(now)
				relay.Tick(now)
				host.Tick(now)
				for _, ends := range links {
					for i := range ends {
						if err := ends[1-i].Receive(now, ends[i].Next(now, nil, math.Inf(1))); err != nil || now > time.Minute {
							t.Fatalf("after %v the relay has not caught up: %v", now, err)
						}
					}
				}
				if in := held.RemoteInbound(); in != nil {
					if r, refills := in.Refill.(*refill); refills && r.fetch != nil {
						own, _, _ := held.Partition.Rows.Size()
						fetched, _, _ := r.fetch.rows.Rows.Size()
						most, accepted = max(most, own+fetched), max(accepted, r.fetch.accepted)
					}
				}
			}
			if allowed := rows + (feedMemory+spareBytes+256<<10)/table.Width(); most > allowed || most < rows {
				t.Errorf("the relay held %d rows at once, of a partition of %d", most, rows)
			}
			if !hasOldRows && accepted < rows/2 {
				t.Errorf("only %d rows were seen to come from the host", accepted)
			}
		})
	}
}
