package ledger

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

// sealedRegion is a leader whose log has a key, and two relays. One of them imports, and feeds the other.
type sealedRegion struct {
	*leaderAndRelay
	relays []*importer.Node
	// links has the two ends of each connection. The first is between the relays.
	links [][2]*replica.Peer
	// bytesPerSecond is the leader's share of the link.
	bytesPerSecond float64
	// startsCold has each new leader begin with a cold start, as one does whose whole group has restarted.
	startsCold bool
}

func newSealedRegion(t *testing.T, bytesPerSecond float64) *sealedRegion {
	s := &sealedRegion{leaderAndRelay: &leaderAndRelay{t: t}, bytesPerSecond: bytesPerSecond}
	for i, name := range []string{"relay", "sibling"} {
		relay := importer.New(importer.Options{
			Options: siteOptions(name, "east", replica.Relay, uint64(i+1)),
			Relays:  func(partition.ID) []string { return []string{"relay", "sibling"} },
			Route:   func(partition.ID, route.View) route.Choice { return route.Choice{Site: "home"} },
		})
		t.Cleanup(relay.Close)
		relay.Hold(0, partition.BaseModel.Copy(0))
		s.relays = append(s.relays, relay)
	}
	s.join(s.relays[0].Node.Node, s.relays[1].Node.Node)
	s.lead([][]byte{append([]byte{entry.KindKey}, make([]byte, len(lineage.Key{}))...)}, true)
	s.publishAndFeed(1)
	return s
}

func (s *sealedRegion) join(a, b *replica.Node) {
	s.links = append(s.links, [2]*replica.Peer{a.Connect(s.now, b.Options().Self, func() {}), b.Connect(s.now, a.Options().Self, func() {})})
}

// lead replaces the leader by one that has this log. One that makes no seals leaves what the oldest folders hold.
func (s *sealedRegion) lead(log [][]byte, seals bool) {
	for _, ends := range s.links[1:] {
		ends[0].Close()
		ends[1].Close()
	}
	s.links, s.lives = s.links[:1], s.lives+1
	options := exporter.Options{
		Options: siteOptions("origin", "home", replica.Origin, s.lives), Regions: []string{"east"},
		Admit: func(now time.Duration, asked exporter.Subscription) bool {
			return s.ledger.Refusals().Admit(now, asked)
		},
	}
	if seals {
		options.Seal = func(_ int, relay replica.Identity, heard time.Duration) history.Seal {
			return s.ledger.Refusals().SealFor(relay, heard)
		}
	}
	s.origin = exporter.New(options)
	s.t.Cleanup(s.origin.Close)
	s.ledger, s.log = New(s.origin, siteShape, 0), nil
	s.ledger.Reset(s.now)
	for _, data := range log {
		s.commit(data)
	}
	s.ledger.Refusals().SetWitnessed(!s.startsCold)
	s.ledger.SetLeading(true)
	s.elect()
	s.step() // so that the relays have something to say
	for _, relay := range s.relays {
		s.join(s.origin.Node, relay.Node.Node)
	}
	s.pass(8 * time.Second) // longer than publishes wait for a second witness
}

func (s *sealedRegion) step() {
	s.now += 50 * time.Millisecond
	s.ledger.Confirm(s.now)
	s.exchange()
}

// exchange is a step in which the leader judges no claims.
func (s *sealedRegion) exchange() {
	s.origin.Tick(s.now)
	for _, relay := range s.relays {
		relay.Tick(s.now)
	}
	for i, ends := range s.links {
		rate := math.Inf(1)
		if i > 0 {
			rate = s.bytesPerSecond
		}
		if err := errors.Join(ends[1].Receive(s.now, ends[0].Next(s.now, nil, rate)), ends[0].Receive(s.now, ends[1].Next(s.now, nil, rate))); err != nil {
			s.t.Fatal(err)
		}
	}
}

func (s *sealedRegion) pass(length time.Duration) {
	for end := s.now + length; s.now < end; {
		s.step()
	}
}

// publishAndFeed returns as soon as both relays have a new row.
func (s *sealedRegion) publishAndFeed(value byte) {
	version := row.Version(s.publish(1, value))
	lacksIt := func(relay *importer.Node) bool {
		return relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Ceiling() < version
	}
	for end := s.now + time.Minute; slices.ContainsFunc(s.relays, lacksIt); s.step() {
		if s.now > end {
			s.t.Fatal("the relays were not fed")
		}
	}
}

// expectHaltedOn rolls the origin's disks back beneath their file systems.
func (s *sealedRegion) expectHaltedOn(backup [][]byte) {
	s.t.Helper()
	s.lead(backup, true)
	s.pass(time.Minute)
	if err := s.ledger.Refusals().Halted(s.now); !errors.Is(err, lineage.ErrBehind) {
		s.t.Errorf("halted is %v, though %v are ahead", err, s.ledger.Refusals().Ahead(s.now))
	}
}

// recallUnsealed restarts the relays on folders which say that some of their versions came without a seal.
func (s *sealedRegion) recallUnsealed() {
	for _, relay := range s.relays {
		kept, _ := relay.Seals()
		seals := kept[0]
		seals.Unsealed = true
		relay.RecallSeals(map[int]history.Seals{0: seals})
	}
}

// The relays' folders have versions that no seal covers, and the origin's disks have been rolled back.
func TestStoredMarksWithoutSealsHaltARestoredGroup(t *testing.T) {
	s := newSealedRegion(t, math.Inf(1))
	backup := slices.Clone(s.log)
	s.lead(backup, false)
	s.publishAndFeed(2)
	s.pass(2 * time.Second)
	s.recallUnsealed()
	s.startsCold = true
	s.expectHaltedOn(backup)
}

// The link is thin, so the connection is still resting from the last seal when the origin stops.
func TestABackupThatIsYoungerThanTheRestBetweenSealsIsHalted(t *testing.T) {
	s := newSealedRegion(t, 500)
	s.pass(time.Minute)
	s.publishAndFeed(2)
	backup := slices.Clone(s.log)
	s.publishAndFeed(3)
	s.expectHaltedOn(backup)
}

// Until then, a thief could make a witness of an honest relay.
func TestARelayKeepsSealsAgainOnceALeaderMakesThem(t *testing.T) {
	s := newSealedRegion(t, math.Inf(1))
	for _, seals := range []bool{true, false, true} {
		s.lead(s.log, seals)
		s.publishAndFeed(byte(s.lives))
		if !seals {
			s.recallUnsealed()
		}
		for _, relay := range s.relays {
			kept, _ := relay.Seals()
			relay.RecallSeals(kept) // as after a restart
			if _, complete := relay.Seals(); complete != seals {
				t.Errorf("the leader makes seals: %v, and %s keeps them: %v", seals, relay.Options().Self.Name, complete)
			}
		}
		if err := s.ledger.Refusals().Halted(s.now); err != nil {
			t.Error(err)
		}
	}
}

// A relay that has had no mark for a while repeats its claims. Rows are fed before the leader has judged those.
func TestRowsComeWithTheirSealJustAfterARelayHasRepeatedItsClaims(t *testing.T) {
	s := newSealedRegion(t, math.Inf(1))
	s.pass(2 * time.Second)
	repeated := func(claim exporter.Testimony) bool { return claim.Relay == "relay" && claim.Heard == s.now }
	for end := s.now + time.Minute; !slices.ContainsFunc(s.origin.Testimonies(0), repeated); s.exchange() {
		if s.now += 50 * time.Millisecond; s.now > end {
			t.Fatal("the relay did not repeat its claims")
		}
	}
	version := row.Version(s.publish(1, 2))
	for range 10 {
		s.now += 50 * time.Millisecond
		s.exchange()
	}
	for _, relay := range s.relays {
		kept, _ := relay.Seals()
		held, sealed := relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Ceiling(), max(kept[0].Direct.Version, kept[0].PassedOn.Version)
		if held != version || sealed != version {
			t.Errorf("%s has version %d and a seal of %d, want both of %d", relay.Options().Self.Name, held, sealed, version)
		}
	}
}

// A leader seals for a new connection only once it has judged the relay's first claims, so it may feed it no sooner.
func TestRowsComeWithTheirSealJustAfterARelayHasReconnected(t *testing.T) {
	s := newSealedRegion(t, math.Inf(1))
	s.pass(2 * time.Second)
	for _, ends := range s.links[1:] {
		ends[0].Close()
		ends[1].Close()
	}
	s.links = s.links[:1]
	for _, relay := range s.relays {
		s.join(s.origin.Node, relay.Node.Node)
	}
	version := row.Version(s.publish(1, 2))
	for range 10 {
		s.now += 50 * time.Millisecond
		s.exchange()
	}
	for _, relay := range s.relays {
		kept, _ := relay.Seals()
		held, sealed := relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Ceiling(), max(kept[0].Direct.Version, kept[0].PassedOn.Version)
		if held > sealed {
			t.Errorf("%s has a row that its seals do not cover: version %d, and a seal of %d", relay.Options().Self.Name, held, sealed)
		}
	}
	s.pass(5 * time.Second) // holding the row back is right only until the claims are judged
	for _, relay := range s.relays {
		if relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Ceiling() != version {
			t.Errorf("%s was not fed", relay.Options().Self.Name)
		}
	}
}
