package importer

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// The origin has nothing to say while it waits for those answers.
func TestASessionIsNotGivenUpWhileItsOwnAnswersWait(t *testing.T) {
	var first *replica.Inbound
	compareOverAThinWayBack(t, func(now time.Duration, held *replica.Copy) {
		if first == nil {
			first = held.RemoteInbound()
		}
		if held.RemoteInbound() != first {
			t.Fatalf("after %v the session has ended", now)
		}
	})
}

// A relay begins and ends a session each time that a sibling in a crash loop goes and comes.
func TestSessionsThatHaveEndedHoldUpNoOthersOnAThinWayBack(t *testing.T) {
	const churn = time.Minute
	usual := compareOverAThinWayBack(t, func(time.Duration, *replica.Copy) {})
	took := compareOverAThinWayBack(t, func(now time.Duration, held *replica.Copy) {
		if in := held.RemoteInbound(); in != nil && now < churn {
			in.Unsubscribe()
		}
	})
	if took > churn+usual+5*time.Second {
		t.Errorf("the comparison ended %v after the last session began, and usually takes %v", took-churn, usual)
	}
}

// compareOverAThinWayBack has a relay with an old version of every row list them all, at 200 bytes a second.
// It returns when the relay has caught up.
func compareOverAThinWayBack(t *testing.T, eachStep func(now time.Duration, held *replica.Copy)) (now time.Duration) {
	const rows, step, rate = 2000, 100 * time.Millisecond, 200
	table := row.NewTable("items", row.FP32, 1)
	var writes []exporter.Write
	for id := range uint64(rows) {
		writes = append(writes, exporter.Write{Table: table, Key: table.Key(id), Value: make([]byte, table.Width())})
	}
	as := func(name, site string, role replica.Role) replica.Options {
		self := replica.Identity{Name: name, Site: site, Role: role, Incarnation: 1}
		return replica.Options{Self: self, Partitions: 1, Target: 10 * time.Second, Bound: time.Hour}
	}
	origin := exporter.New(exporter.Options{Options: as("origin", "home", replica.Origin), Regions: []string{"east"}})
	relay := New(Options{
		Options: as("relay", "east", replica.Relay),
		Relays:  func(partition.ID) []string { return []string{"relay"} },
		Route:   func(partition.ID, route.View) route.Choice { return route.Choice{Site: "home"} },
	})
	t.Cleanup(func() { origin.Close(); relay.Close() })
	origin.Hold(0, partition.BaseModel.Copy(0)).Commit(0, 3, writes)
	origin.Copy(partition.BaseModel.Copy(0)).SetLeading(true)
	held := relay.Hold(0, partition.BaseModel.Copy(0))
	old := held.Partition.Rows.Table(table)
	held.Partition.Rows.RaiseCeiling(2)
	for _, write := range writes {
		old.Set(old.Insert(write.Key), 2, write.Value)
	}
	for _, name := range "abcdefghijklmnopqrst" { // a subscription names them all
		held.Partition.Rows.Table(row.NewTable(string(name), row.FP32, 1))
	}
	down, up := origin.Connect(0, relay.Options().Self, func() {}), relay.Connect(0, origin.Options().Self, func() {})

	for paidAt := now; held.Partition.Rows.Frontier < 3; {
		now += step
		origin.Copy(partition.BaseModel.Copy(0)).Confirm(3, now)
		origin.Tick(now)
		up.SetHeld(now, 0)
		relay.Tick(now)
		if err := up.Receive(now, down.Next(now, nil, 1e6)); err != nil {
			t.Fatal(err)
		}
		if now >= paidAt {
			frame := up.Next(now, nil, rate)
			paidAt = now + time.Duration(len(frame))*time.Second/rate
			if err := down.Receive(now, frame); err != nil {
				t.Fatal(err)
			}
		}
		if eachStep(now, held.Copy); now > 10*time.Minute {
			t.Fatal("the relay has not caught up")
		}
	}
	return now
}
