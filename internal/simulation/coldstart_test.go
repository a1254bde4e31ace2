package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

// longAbsence is more than it takes for a relay to be suspended.
const longAbsence = 20 * time.Second

// followRelays does for a member what package origin, a ledger and package group do together.
func (w *world) followRelays(n *node) {
	relays := lineage.Relays{Regions: map[string]string{}, Connected: n.exporter.Testifiers(0)}
	for _, relay := range w.withRole(replica.Relay) {
		relays.Regions[relay.Name] = relay.Site
	}
	if leads := n == w.leader; leads != n.leads {
		n.leads = leads
		n.lineage.SetLeading(leads)
	}
	if since := n.lineage.Advance(w.clock(n), relays); since != 0 {
		n.exporter.AskForClaims(since)
	}
	if n.lineage.Unwitnessed() == nil {
		w.cold = false
	} else if !w.cold {
		n.lineage.SetWitnessed(true)
	}
	if transitions, due := n.lineage.DueTransitions(); due && n.leads && n.applied == len(w.log) {
		e := entry{transitions: transitions}
		if version := lineage.VersionFor(transitions, w.version); version != 0 {
			w.issue(version)
			e.version, e.terms = w.version, w.terms
		}
		w.log = append(w.log, e)
	}
}

func (n *node) register(transitions []lineage.Transition) {
	n.lineage.Register(transitions)
	for _, t := range transitions {
		for held := range n.replica.Copies {
			if t.To == lineage.Suspended {
				n.exporter.Copy(held.ID).EndFeedTo(t.Relay)
			}
		}
	}
}

// resume is `freshet resume`.
func (w *world) resume() error {
	for ; ; w.run(step) {
		if w.leader == nil {
			continue
		}
		without, err := w.leader.lineage.MayResume()
		if err == lineage.ErrNotLeading {
			continue
		}
		if len(without) > 0 {
			w.logResume()
			w.leader.lineage.EndColdStartWith(w.terms.TermOf(w.version).ID)
			w.run(step)
		}
		return err
	}
}

// logResume does what a ledger does with the entry of a resume.
func (w *world) logResume() {
	w.elected = true
	w.issue(w.version.Resumed(w.wallClock))
	w.terms.Resumes = w.terms.Resumes.With(w.version)
	w.log = append(w.log, entry{version: w.version, terms: w.terms})
}

func (w *world) mustResume() {
	w.t.Helper()
	if err := w.resume(); err != nil {
		w.fatalf("%v", err)
	}
}

func (w *world) expectWaitFor(want lineage.Wait) {
	w.t.Helper()
	if _, got := w.leader.lineage.ColdStart(); !w.cold || fmt.Sprintf("%#v", got) != fmt.Sprintf("%#v", want) {
		w.fatalf("cold is %v, and the origin waits for %#v, want %#v", w.cold, got, want)
	}
}

func (w *world) expectWitnessed() {
	w.t.Helper()
	if err := w.leader.lineage.Unwitnessed(); err != nil {
		w.fatalf("%v", err)
	}
}

func (w *world) stopAll(names ...string) {
	for _, name := range names {
		w.stop(w.named(name))
	}
}

func (w *world) startAll(names ...string) {
	for _, name := range names {
		w.start(w.named(name))
	}
}

// highestInRegions returns the highest version that any relay or host has now.
func (w *world) highestInRegions() (highest row.Version) {
	for _, n := range w.withRole(replica.Relay, replica.Host) {
		if n.replica == nil {
			continue
		}
		for held := range n.replica.Copies {
			highest = max(highest, held.Position().Highest)
		}
	}
	return highest
}

func TestALossOfPowerNeedsEveryRelayAndNoOperator(t *testing.T) {
	t.Parallel()
	w := twoRegions(t, true).withSeals()
	w.losePowerAndRestore(w.backUp())
	w.endRestore()
	w.stopAll("west-relay-1")
	w.run(3 * longAbsence)
	w.expectWaitFor(lineage.Wait{Absent: []string{"west-relay-1"}})
	w.expectRefusing("east-relay-0", "east-host-0", "west-relay-0")
	w.startAll("west-relay-1")
	w.run(target, w.train)
	w.expectWitnessed()
	w.converge()
}

// The east has forgotten the lost publishes, and the west, which has not, is out of reach.
func TestAnUnwitnessedOriginFeedsNoRegion(t *testing.T) {
	t.Parallel()
	w := twoRegions(t, false).withSeals()
	backup := w.loseSomePublishes()
	w.stopAll("west-relay-0", "west-relay-1")
	w.restore(backup)
	east := []string{"east-relay-0", "east-relay-1", "east-host-0", "east-host-1"}
	for _, name := range east {
		w.wipe(name)
	}
	w.run(3*longAbsence, w.serveAllEverywhere)
	w.expectRefusing(east...)
	w.expectWaitFor(lineage.Wait{Absent: []string{"west-relay-0", "west-relay-1"}, Emptied: east[:2]})

	w.startAll("west-relay-0")
	w.run(target)
	if w.resume() == nil {
		w.fatalf("a resume was accepted against a relay's word")
	}
}

func TestARelayWhoseSealsAreDamagedIsNoWitness(t *testing.T) {
	t.Parallel()
	w := newWorldWithRestores(t, oneRegionSeed(t)).withSeals()
	relay := w.named("east-relay-1")
	w.stop(relay)
	relay.disk.FlipBit("seals", 800)
	w.restartOriginOn(w.backUp())
	w.start(relay)
	w.run(target)
	w.expectWaitFor(lineage.Wait{Emptied: []string{relay.Name}})
	w.mustResume()
	w.run(target, w.train)
	w.converge()
}

func TestARestoreIsSeenThoughEveryFileOfMarksIsDamaged(t *testing.T) {
	t.Parallel()
	w := newWorldWithRestores(t, oneRegionSeed(t)).withSeals()
	backup := w.loseSomePublishes()
	regional := w.withRole(replica.Relay, replica.Host)
	for _, n := range regional {
		w.stop(n)
		n.disk.FlipBit("known", 800)
	}
	w.restore(backup)
	for _, n := range regional {
		w.start(n)
	}
	w.run(2*target, w.serveAllEverywhere)
	if !w.cold || w.resume() == nil {
		w.fatalf("the loss was not seen")
	}
}

// A member that is cut off from the other two keeps its connections to the relays, and what they said before the lost publishes.
func TestWhatRelaysSaidBeforeAColdStartDoesNotEndIt(t *testing.T) {
	t.Parallel()
	w := newWorldWithRestores(t, oneRegionSeed(t)).withSeals()
	for _, relay := range w.withRole(replica.Relay) {
		relay.paused = true
	}
	w.cold = true
	for _, n := range w.withRole(replica.Origin) {
		n.lineage.SetWitnessed(false)
	}
	w.run(w.timeout / 2)
	w.expectWaitFor(lineage.Wait{})
	for _, relay := range w.withRole(replica.Relay) {
		relay.paused = false
	}
	w.run(target)
	w.expectWitnessed()
}

func TestALossOfPowerWaitsEvenForRelaysThatWereLongDead(t *testing.T) {
	t.Parallel()
	w := twoRegions(t, true).withSeals()
	dead := []string{"east-relay-0", "west-relay-1"}
	w.stopAll(dead...)
	w.run(longAbsence, w.train)
	w.restartOriginOn(w.backUp())
	w.run(target)
	w.expectWaitFor(lineage.Wait{Absent: dead})
	w.mustResume()
	w.run(2*target, w.train)
	w.expectWitnessed()
	w.expectAnswering("east-host-0", "west-host-0")
	w.startAll(dead...)
	w.run(target, w.train)
	w.converge()
}

// The backup has a relay as suspended. That relay came back afterwards, and was the only one to be fed.
func TestABackupDoesNotPassForCurrentWhileItsSuspendedRelayIsAway(t *testing.T) {
	t.Parallel()
	others := []string{"east-relay-1", "west-relay-0", "west-relay-1"}
	w := twoRegions(t, true).withSeals()
	w.stopAll("east-relay-0")
	w.run(longAbsence, w.train)
	w.stopAll(others...)
	backup := w.backUp()
	w.startAll("east-relay-0")
	w.run(longAbsence, w.train)
	w.mustResume()
	w.run(3*target, w.train)
	w.expectAnswering("east-relay-0", "east-host-0")

	w.stopAll("east-relay-0", "east-host-0", "east-host-1")
	w.restore(backup)
	w.startAll(others...)
	w.run(3*target, w.serveAllEverywhere)
	w.expectWaitFor(lineage.Wait{Absent: []string{"east-relay-0"}})
	w.startAll("east-relay-0")
	w.run(target)
	if w.resume() == nil {
		w.fatalf("the loss was not seen")
	}
}

// The relays die one after another.
func TestWhicheverRelayReturnsFirstIsFed(t *testing.T) {
	t.Parallel()
	w := twoRegions(t, false).withSeals()
	for _, name := range []string{"east-relay-0", "west-relay-0", "east-relay-1", "west-relay-1"} {
		w.stopAll(name)
		w.run(longAbsence, w.train)
	}
	w.startAll("east-relay-0")
	w.run(3*target, w.train)
	w.expectAnswering("east-relay-0")
}

// Hosts show old rows under a resume's version. They must go on doing so through crashes, old disks, further resumes and overrides.
func TestFaultsAndResumes(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed)
		for round := range 3 {
			w.run(w.between(time.Second, 2*bound), w.train, w.maybeFault)
			w.serveAllOnRunningHosts()
			if round == 2 && w.chance(0.5) {
				w.override(w.random.IntN(len(w.log) + 1))
			} else {
				w.logResume()
			}
		}
		w.run(2*bound, w.train, w.maybeFault)
		w.heal()
		w.converge()
		w.serveAllOnRunningHosts()
	})
}

func (w *world) serveAllOnRunningHosts() {
	for _, host := range w.withRole(replica.Host) {
		if host.running() {
			w.serveAll(host)
		}
	}
}

// Relays die, return and lose the origin, for long. Then the origin goes back to some moment, and the relays that were
// dead at that moment die again. It may go on by itself only if no region has ever had a version that it lacks.
func TestNoBackupIsWitnessedThatLacksWhatARegionHasHad(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorldWithRestores(t, seed).withSeals()
		relays := w.withRole(replica.Relay)
		var highest row.Version
		live := func(length time.Duration) {
			w.run(length, func() {
				highest = max(highest, w.highestInRegions())
				if w.chance(0.1) {
					w.publish(w.rows[:1])
				}
			})
			highest = max(highest, w.highestInRegions())
		}
		var dead []*node
		for range 1 + w.random.IntN(2) {
			dead = append(dead, pick(w.random, relays...))
			w.stop(dead[len(dead)-1])
		}
		live(longAbsence)
		backup := w.backUp()
		for range w.random.IntN(3) {
			for _, n := range relays {
				switch {
				case slices.Contains(dead, n) || w.chance(0.1):
					w.start(n)
				case w.chance(0.5):
					w.stop(n)
				default:
					for _, member := range w.withRole(replica.Origin) {
						w.cutFor([2]string{member.Name, n.Name}, time.Hour)
					}
				}
			}
			live(w.between(step, 2*target))
		}
		for _, n := range relays {
			w.stop(n)
		}
		w.heal()
		w.restore(backup)
		for _, n := range relays {
			if !slices.Contains(dead, n) {
				w.start(n)
			}
		}
		for end := w.now + longAbsence; w.cold && w.now < end; {
			w.run(step)
		}
		if !w.cold && highest > backup.version {
			w.fatalf("the origin goes on from %d, though a region has had %d", backup.version, highest)
		}
		t.Logf("witnessed=%v lost=%v", !w.cold, highest > backup.version)
	})
}
