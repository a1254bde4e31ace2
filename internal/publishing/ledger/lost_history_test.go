package ledger

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

const siteBound = 15 * time.Second

var siteShape = partition.Shape{Partitions: 1, Groups: 1}

// leaderAndRelay is a group's leader and one relay, wired as an origin node wires them. The log stands for Raft.
type leaderAndRelay struct {
	t      *testing.T
	now    time.Duration
	log    [][]byte
	ledger *Ledger
	origin *exporter.Node
	relay  *importer.Node
	// toRelay and toOrigin are nil while the link is cut.
	toRelay, toOrigin *replica.Peer
	lives             uint64
	// seal is nil unless the leader makes seals.
	seal func(int, replica.Identity, time.Duration) history.Seal
}

func siteOptions(name, site string, role replica.Role, incarnation uint64) replica.Options {
	return replica.Options{
		Self: replica.Identity{Name: name, Site: site, Role: role, Incarnation: incarnation}, Partitions: 1,
		Target: 10 * time.Second, Bound: siteBound, Delta: true, FeedMemory: 1 << 20, Log: slog.New(slog.DiscardHandler),
	}
}

func newLeaderAndRelay(t *testing.T) *leaderAndRelay {
	s := &leaderAndRelay{t: t}
	s.relay = importer.New(importer.Options{
		Options: siteOptions("relay", "east", replica.Relay, 1),
		Relays:  func(partition.ID) []string { return []string{"relay", "sibling"} },
		Route:   func(partition.ID, route.View) route.Choice { return route.Choice{Site: "home"} },
	})
	t.Cleanup(s.relay.Close)
	s.relay.Hold(0, partition.BaseModel.Copy(0))
	s.startOn(nil)
	return s
}

// startOn replaces the leader by one that has this log. The link is cut.
func (s *leaderAndRelay) startOn(log [][]byte) {
	s.cut()
	s.lives++
	s.origin = exporter.New(exporter.Options{
		Options: siteOptions("origin", "home", replica.Origin, s.lives), Regions: []string{"east"}, Seal: s.seal,
		Admit: func(now time.Duration, asked exporter.Subscription) bool {
			return s.ledger.Refusals().Admit(now, asked)
		},
	})
	s.t.Cleanup(s.origin.Close)
	s.ledger, s.log = New(s.origin, siteShape, 0), nil
	s.ledger.Reset(s.now)
	for _, data := range log {
		s.commit(data)
	}
	s.ledger.SetLeading(true)
}

func (s *leaderAndRelay) commit(data []byte) uint64 {
	version, err := s.ledger.Apply(s.now, data)
	if err != nil {
		s.t.Fatal(err)
	}
	s.log = append(s.log, data)
	return version
}

func (s *leaderAndRelay) elect() {
	s.commit(TermEntry(s.lives<<32 | uint64(len(s.log)+1)))
}

func (s *leaderAndRelay) publish(id uint64, value byte) uint64 {
	data, err := entry.EncodePublish(noon.Add(s.now), entry.Stamp{}, batch.Batch{Table: table, IDs: []uint64{id}, Values: []byte{value, 0, 0, 0}}, siteShape, 0)
	if err != nil {
		s.t.Fatal(err)
	}
	return s.commit(data)
}

func (s *leaderAndRelay) cut() {
	if s.toRelay != nil {
		s.toRelay.Close()
		s.toOrigin.Close()
		s.toRelay, s.toOrigin = nil, nil
	}
}

func (s *leaderAndRelay) connect() {
	s.toRelay = s.origin.Connect(s.now, s.relay.Options().Self, func() {})
	s.toOrigin = s.relay.Connect(s.now, s.origin.Options().Self, func() {})
}

func (s *leaderAndRelay) run(length time.Duration) {
	for end := s.now + length; s.now < end; {
		s.now += time.Second / 4
		s.ledger.Confirm(s.now)
		s.origin.Tick(s.now)
		s.relay.Tick(s.now)
		if s.toRelay == nil {
			continue
		}
		for _, ends := range [][2]*replica.Peer{{s.toRelay, s.toOrigin}, {s.toOrigin, s.toRelay}} {
			if err := ends[1].Receive(s.now, ends[0].Next(s.now, nil, math.Inf(1))); err != nil {
				s.t.Fatal(err)
			}
		}
	}
}

// lookUp returns the relay's answer, unless it refuses.
func (s *leaderAndRelay) lookUp(id uint64) (answer row.Row, answered bool) {
	err := s.relay.NewReader().Lookup(func() time.Duration { return s.now }, partition.BaseModel, table, []row.Key{table.Key(id)}, func(_ int, r row.Row) {
		answer, answer.Value = r, slices.Clone(r.Value)
	})
	return answer, err == nil
}

// The origin goes back to an earlier state while a region is away, and goes on. When the region returns it must be
// refused, or brought to the origin's rows under higher versions.
func TestALossIsSeenHoweverManyTermsHavePassed(t *testing.T) {
	for name, elections := range map[string]int{
		"control: one term": 1, "control: 255 terms": 255, "257 terms": 257, "no new term, as when running machines are rolled back": 0,
	} {
		t.Run(name, func(t *testing.T) {
			s := newLeaderAndRelay(t)
			s.connect()
			s.elect()
			s.publish(1, 1)
			s.run(5 * time.Second)
			backup := slices.Clone(s.log)
			lost := row.Version(s.publish(1, 2))
			s.run(5 * time.Second)
			if got, answered := s.lookUp(1); !answered || got.Version != lost {
				t.Fatalf("the relay was not fed: %v", got)
			}

			s.startOn(backup)
			s.run(time.Second)
			for range elections {
				s.elect()
				s.publish(2, 3)
			}
			s.publish(2, 3)
			s.connect()
			s.run(4 * siteBound)
			if got, answered := s.lookUp(1); answered && got.Version == lost {
				t.Errorf("four bounds later the relay is fed, and serves a row that the origin has lost; the origin reports %v as ahead", s.ledger.Refusals().Ahead(s.now))
			}
			s.origin.Copy(partition.BaseModel.Copy(0)).Audit()
			s.run(time.Minute)
			if got, answered := s.lookUp(1); answered && got.Version < lost {
				t.Errorf("after an audit, the relay went back from version %d to %d", lost, got.Version)
			}
		})
	}
}

// If the same backup is restored again, a salvage of the region is judged from there.
func TestARegionThatFollowsAnOverrideRemembersWhatItSharesWithTheBackup(t *testing.T) {
	s := newLeaderAndRelay(t)
	s.connect()
	s.elect()
	version := row.Version(s.publish(1, 1))
	backup, backedUp := slices.Clone(s.log), s.ledger.history.At(version)
	s.run(5 * time.Second)
	s.publish(1, 2)
	s.run(5 * time.Second)

	s.startOn(backup)
	overridden := row.Version(s.commit(OverrideEntry(noon.Add(s.now), 7, 0)))
	s.connect()
	s.run(siteBound)
	if got := s.relay.Copy(partition.BaseModel.Copy(0)).Position(); got.Highest != overridden || history.LastShared(got, backedUp) != version {
		t.Errorf("the relay is at %+v, and the backup at %+v", got, backedUp)
	}
}

// The version flips on its way into the relay's store, after its block has passed its checksum.
func TestAnElectionJustAfterAFlippedVersionLeavesTheRegionFed(t *testing.T) {
	for name, election := range map[string]bool{"control": false, "election": true} {
		t.Run(name, func(t *testing.T) {
			s := newLeaderAndRelay(t)
			s.connect()
			s.elect()
			version := row.Version(s.publish(1, 1))
			s.run(5 * time.Second)
			relay := s.relay.Copy(partition.BaseModel.Copy(0)).Partition
			arriving := row.Row{Key: table.Key(1), Version: version, Value: []byte{1, 0, 0, 0}}
			arrival := feed.Arrival{Now: s.now, Sum: arriving.Sum(table)}
			arriving.Version |= 1 << 60
			relay.Merge(relay.Rows.Table(table), arriving, arrival)

			s.startOn(s.log)
			if election {
				s.elect()
			}
			s.publish(2, 2)
			s.connect()
			s.run(20 * siteBound)
			if got, answered := s.lookUp(2); !answered || got.Deleted() {
				t.Errorf("twenty bounds later the relay says %q, and the origin reports %v as holding lost publishes", s.relay.Ready(s.now), s.ledger.Refusals().Ahead(s.now))
			}
			if got, _ := s.lookUp(1); got.Version != version {
				t.Errorf("row 1 was published at version %d, and is served at %d", version, got.Version)
			}
		})
	}
}

// An entry has a fingerprint of its rows, which is made before it is logged or sent.
func TestAnEntryThatHasFlippedInMemoryIsNotStored(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	data := f.entry(stamp(1, 1), 1)
	data[len(data)-4] ^= 4
	if _, err := f.Apply(0, data); err != nil || f.Poll(0).Damaged {
		return
	}
	f.View().Read(table, []row.Key{table.Key(1)}, func(_ int, r row.Row) {
		if !bytes.Equal(r.Value, []byte{1, 0, 0, 0}) {
			t.Errorf("01000000 was published, and %x is stored under a good checksum", r.Value)
		}
	})
}

// writers.go says that "forgetting can never undo a fence". The open is one that was held up, or is repeated.
func TestForgettingAWriterUndoesNoFence(t *testing.T) {
	for name, others := range map[string]int{"control": maxPublishers - 1, "forgotten": maxPublishers} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.apply(stamp(1, 0), 0, nil)
			f.apply(stamp(1, 1), 1, nil)
			f.apply(stamp(2, 0), 0, nil)
			newest := f.apply(stamp(2, 1), 2, nil)
			for i := range uint64(others) {
				other := entry.Stamp{Writer: fmt.Sprint(i), Epoch: 3 + i}
				f.apply(other, 0, nil)
				other.Sequence = 1
				data, err := entry.EncodePublish(noon, other, batch.Batch{Table: table, Deletes: []uint64{2}}, shape, 0)
				if _, applied := f.Apply(0, data); err != nil || applied != nil {
					t.Fatal(err, applied)
				}
			}
			_, opened := f.Apply(0, f.entry(stamp(1, 0), 0))
			_, retried := f.Apply(0, f.entry(stamp(1, 1), 1))
			t.Logf("the replaced trainer's open gave %v, and the retry of its publish %v", opened, retried)
			f.expect(2, newest)
		})
	}
}

// Here the version is planted under a good checksum, so only the origin's marks can show it up.
func TestARelayWithAVersionThatWasNeverIssuedIsRepairedByTheSameLeader(t *testing.T) {
	s := newLeaderAndRelay(t)
	s.connect()
	s.elect()
	version := row.Version(s.publish(1, 1))
	s.run(5 * time.Second)
	rows := s.relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows
	slot, _ := rows.Table(table).Find(table.Key(1))
	rows.Table(table).Set(slot, version|1<<60, []byte{1, 0, 0, 0})
	rows.RaiseCeiling(version | 1<<60)

	s.startOn(s.log)
	s.publish(2, 2)
	s.connect()
	s.run(20 * siteBound)
	if got, answered := s.lookUp(2); !answered || got.Deleted() {
		t.Errorf("twenty bounds later the relay says %q, and the origin reports %v as holding lost publishes", s.relay.Ready(s.now), s.ledger.Refusals().Ahead(s.now))
	}
	if got, _ := s.lookUp(1); got.Version != version {
		t.Errorf("row 1 was published at version %d, and is served at %d", version, got.Version)
	}
}

// The origin cannot tell this relay from one that holds a lost publish, so it must neither feed it nor let it go on answering.
func TestARelayWithAVersionThatWasNeverIssuedRefusesAndIsNamedAfterAnElection(t *testing.T) {
	s := newLeaderAndRelay(t)
	s.connect()
	s.elect()
	version := row.Version(s.publish(1, 1))
	s.run(5 * time.Second)
	rows := s.relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows
	slot, _ := rows.Table(table).Find(table.Key(1))
	rows.Table(table).Set(slot, version|1<<60, []byte{1, 0, 0, 0})
	rows.RaiseCeiling(version | 1<<60)

	s.startOn(s.log)
	s.elect()
	s.publish(2, 2)
	s.connect()
	s.run(2 * siteBound)
	if got, answered := s.lookUp(1); answered || !slices.Contains(s.ledger.Refusals().Ahead(s.now), "relay") {
		t.Errorf("the relay serves %v (%v), and the origin names %v", got, answered, s.ledger.Refusals().Ahead(s.now))
	}
}
