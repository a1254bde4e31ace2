package ledger

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/knownbug"
)

// The origin's running machines are rolled back while the region is away, so no term begins. Their clocks are right, so the log has a gap.
func TestALossIsSeenThoughRolledBackMachinesBeginNoTerm(t *testing.T) {
	rollBackWhileTheRegionIsAway(t, clocksAreSetRight)
}

// Another publish gets the very version of the relay's last mark.
func TestALossIsSeenThoughRolledBackMachinesIssueItsVersionAgain(t *testing.T) {
	if knownbug.StillFails(t, "the relay is fed, and serves a row that the origin has lost") {
		return
	}
	rollBackWhileTheRegionIsAway(t, clocksStayBack)
}

// rolledBackClocks is what becomes of the wall clocks of machines that are rolled back.
type rolledBackClocks int

const (
	clocksAreSetRight rolledBackClocks = iota
	clocksStayBack
)

func rollBackWhileTheRegionIsAway(t *testing.T, clocks rolledBackClocks) {
	s := newLeaderAndRelay(t)
	s.connect()
	s.elect()
	s.publish(1, 1)
	s.run(5 * time.Second)
	snapshot, wall := slices.Clone(s.log), noon.Add(s.now)
	lost := row.Version(s.publish(1, 2))
	s.run(5 * time.Second)
	if got, answered := s.lookUp(1); !answered || got.Version != lost {
		t.Fatalf("the relay was not fed: %v", got)
	}

	s.startOn(snapshot)
	if clocks == clocksAreSetRight {
		wall = noon.Add(s.now)
	}
	entry, err := PublishEntry(wall, Stamp{}, batch.Batch{Table: table, IDs: []uint64{2}, Values: []byte{3, 0, 0, 0}}, siteShape, 0)
	if err != nil {
		t.Fatal(err)
	}
	s.commit(entry)
	s.connect()
	s.run(4 * siteBound)
	if got, answered := s.lookUp(1); answered && got.Version == lost {
		t.Error("four bounds later the relay is fed, and serves a row that the origin has lost")
	}
	if got, answered := s.lookUp(2); answered && got.Deleted() {
		t.Error("four bounds later the relay says that a published row is absent")
	}
	s.origin.Copy(partition.BaseModel.Copy(0)).Audit()
	s.run(time.Minute)
	if got, answered := s.lookUp(1); answered && got.Version < lost {
		t.Errorf("after an audit, the relay went back from version %d to %d", lost, got.Version)
	}
}

// runWithHost is run, with a host on a new connection to the relay.
func (s *leaderAndRelay) runWithHost(host *serving.Node, length time.Duration) {
	down, up := s.relay.Connect(s.now, host.Options().Self, func() {}), host.Connect(s.now, s.relay.Options().Self, func() {})
	defer down.Close()
	defer up.Close()
	for end := s.now + length; s.now < end; {
		s.run(time.Second / 4)
		host.Tick(s.now)
		for _, ends := range [][2]*replica.Peer{{down, up}, {up, down}} {
			if err := ends[1].Receive(s.now, ends[0].Next(s.now, nil, math.Inf(1))); err != nil {
				s.t.Fatal(err)
			}
		}
	}
}

// The origin's running machines are rolled back, and the relay loses its folder, so only a host has the lost row.
// The leader has seen its clock jump, and named its term anew.
func TestALossIsSeenThoughOnlyAHostIsAheadOfRolledBackMachines(t *testing.T) {
	rollBackWhileOnlyAHostIsAhead(t, clocksAreSetRight)
}

// The group never issues the lost version again, but the relay cannot know.
func TestALossIsSeenThoughOnlyAHostIsAheadOfClocksThatStayBack(t *testing.T) {
	if knownbug.StillFails(t, "the host serves a row that the origin has lost") {
		return
	}
	rollBackWhileOnlyAHostIsAhead(t, clocksStayBack)
}

func rollBackWhileOnlyAHostIsAhead(t *testing.T, clocks rolledBackClocks) {
	s := newLeaderAndRelay(t)
	host := serving.NewHost(serving.HostOptions{
		Options: siteOptions("host", "east", replica.Host, 1), Relays: func(partition.ID) []string { return []string{"relay"} },
	})
	defer host.Close()
	host.Hold(0, partition.BaseModel.Copy(0))
	serves := func(version row.Version) (found bool) {
		err := host.NewReader().Lookup(func() time.Duration { return s.now }, partition.BaseModel, table, []row.Key{table.Key(1)}, func(_ int, r row.Row) { found = r.Version == version })
		return found && err == nil
	}
	s.connect()
	s.elect()
	s.publish(1, 1)
	s.runWithHost(host, 5*time.Second)
	snapshot := slices.Clone(s.log)
	lost := row.Version(s.publish(1, 2))
	if s.runWithHost(host, 5*time.Second); !serves(lost) {
		t.Fatalf("the host was not fed: %v", host.Ready(s.now))
	}

	s.startOn(snapshot)
	s.relay = newLeaderAndRelay(t).relay
	if clocks == clocksAreSetRight {
		s.elect()
	}
	s.publish(2, 3)
	s.connect()
	if s.runWithHost(host, 4*siteBound); serves(lost) {
		t.Error("four bounds later the host serves a row that the origin has lost")
	}
}
