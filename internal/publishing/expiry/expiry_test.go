package expiry

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

const day = 24 * time.Hour

// group is one leader with a log that commits at once. Its keys count from 0, and version 0 is a deleted row.
type group struct {
	now      time.Duration
	version  row.Version
	versions []row.Version
	policy   Policy
	clock    Clock

	timekeeper Timekeeper
	sweeper    Sweeper
	// room is how many more rows the pacer lets go.
	room int
}

func newGroup(rows int, policy Policy) *group {
	g := &group{versions: make([]row.Version, rows), policy: policy, room: rows}
	g.publish(rows)
	return g
}

func (g *group) ScanVersions(_ row.Table, from Cursor, limit int, visit func(row.Key, row.Version)) (Cursor, bool) {
	end := min(int(from.Key)+limit, len(g.versions))
	for key := int(from.Key); key < end; key++ {
		if g.versions[key] != 0 {
			visit(row.Key(key), g.versions[key])
		}
	}
	return Cursor{Key: row.Key(end % len(g.versions))}, true
}

func (g *group) publish(rows int) {
	g.version++
	for key := range rows {
		g.versions[key] = g.version
	}
	g.timekeeper.NotePublish(g.now, g.policy.TTL)
}

// run lets time pass, in which so many of the first rows are published each hour.
func (g *group) run(span time.Duration, trained int) {
	for end := g.now + span; g.now < end; g.now += time.Hour {
		if trained > 0 {
			g.publish(trained)
		}
		for g.step() {
		}
	}
}

func (g *group) step() (hasMore bool) {
	if tick, due := g.timekeeper.Next(g.now, g.clock, g.policy.TTL); due {
		g.clock = g.clock.Advance(tick, g.version).Advance(tick, g.version) // a repeat must change nothing
		return true
	}
	switch g.sweeper.Step(g, g.clock, g.policy.MaxShare) {
	case Rest:
		return false
	case Allow:
		g.allow()
	case Delete:
		keys := g.sweeper.Batch()[:min(len(g.sweeper.Batch()), g.room)]
		for _, key := range keys {
			g.versions[key] = 0
		}
		g.sweeper.Deleted(len(keys))
		g.room -= len(keys)
		return len(keys) > 0
	}
	return true
}

func (g *group) allow() {
	census, _ := g.sweeper.Census()
	g.clock = g.clock.Allow(census.Cutoff)
}

func (g *group) changeLeader() {
	g.timekeeper, g.sweeper = Timekeeper{}, Sweeper{}
	g.now += 1000 * day // each node's clock has its own zero
}

func (g *group) expect(t *testing.T, live int, held bool) {
	t.Helper()
	got := 0
	g.ScanVersions(0, Cursor{}, len(g.versions), func(row.Key, row.Version) { got++ })
	if _, isHeld := g.sweeper.Census(); got != live || isHeld != held {
		t.Fatalf("after %v of training, %d rows live and held is %v: want %d and %v", g.clock.Trained, got, isHeld, live, held)
	}
}

func TestRowsExpireAfterATTLOfTrainingWhateverTheTimeBetween(t *testing.T) {
	g := newGroup(10_000, Policy{30 * day, 0.25})
	g.run(20*day, 9000)
	g.run(100*day, 0)
	g.run(5*day, 9000)
	g.changeLeader()
	g.run(5*day, 9000)
	g.expect(t, 10_000, false)
	g.run(day, 9000)
	g.expect(t, 9000, false)

	g.run(29*day, 8000)
	g.expect(t, 9000, false)
	g.run(3*day, 8000)
	g.expect(t, 8000, false)
	if len(g.clock.Markers) > markersPerTTL+2 {
		t.Errorf("the clock has %d markers", len(g.clock.Markers))
	}
}

func TestAMassExpiryNeedsOneWordFromTheOperator(t *testing.T) {
	g := newGroup(10_000, Policy{30 * day, 0.25})
	g.run(90*day, 2000)
	g.expect(t, 10_000, true)
	g.allow()
	g.room = 100
	g.run(day, 2000)
	g.expect(t, 9900, false)
	g.changeLeader()
	g.room = 10_000
	g.run(day, 2000)
	g.expect(t, 2000, false)

	g.run(90*day, 1000) // the word was for those rows only
	g.expect(t, 2000, true)
	g.policy.MaxShare = 0.5
	g.run(day, 0)
	g.expect(t, 1000, false)
}

func TestALongerTTLOrNoneStopsASweep(t *testing.T) {
	for _, policy := range []Policy{{60 * day, 1}, {}} {
		g := newGroup(10_000, Policy{30 * day, 1})
		g.room = 100
		g.run(31*day, 1)
		g.policy, g.room = policy, 10_000
		g.run(20*day, 1)
		g.expect(t, 9900, false)
	}
}
