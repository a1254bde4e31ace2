package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
)

// Both relays wait a little for their cores, and use as many, as on virtual machines. One is left a fifth of the CPU that its work takes.
func TestARobbedRelaysImportMovesOnceAndReturnsOnce(t *testing.T) {
	for seed := range firstSeeds(2) {
		w := newBusyWorld(t, seed)
		relay, sibling := w.named("east-relay-0"), w.named("east-relay-1")
		setTheft := func(n *node, stolen float32) {
			n.replica.SetProcess(health.Process{Slowdown: 1.5, Cores: 2, Supply: health.Supply{Cores: 5, Stolen: stolen}})
		}
		cpu := &processor{speed: math.Inf(1), owed: map[*node]float64{}, received: map[string]bool{}}
		relay.sickness.cpu = cpu
		w.run(target, w.trainSteadily)
		cpu.speed = cpu.spent / target.Seconds() / 5
		setTheft(relay, 0.8)
		setTheft(sibling, 0.1)
		w.run(4*time.Second, w.trainSteadily)
		w.run(3*bound, w.trainSteadily, w.expectHostsReady, func() {
			if sick := w.foundSick(); !slices.Equal(sick, []string{relay.Name}) || w.imported(sibling) != 2 {
				w.fatalf("seed %d: %v are found sick, and the sibling imports %d partitions", seed, sick, w.imported(sibling))
			}
		})

		relay.sickness.cpu = nil
		setTheft(relay, 0)
		for deadline := w.now + time.Minute; w.imported(relay) != 1 || len(w.foundSick()) > 0; {
			if w.run(time.Second, w.trainSteadily, w.expectHostsReady); w.now > deadline {
				w.fatalf("seed %d: it has not got its work back", seed)
			}
		}
	}
}

// A session that has once caught up may lag again. The rows that were still to come would each end the new import.
func TestARelayThatLagsBehindItsSiblingDoesNotTakeItsImportBack(t *testing.T) {
	w := newBusyWorld(t, 1)
	relay, sibling := w.named("east-relay-0"), w.named("east-relay-1")
	sibling.replica.SetProcess(health.Process{Supply: health.Supply{Cores: 5}})
	relay.replica.SetProcess(health.Process{Supply: health.Supply{Cores: 5, Stolen: 0.8}})
	w.run(4*time.Second, w.trainSteadily, func() { relay.replica.Peers()[0].IntakeBehind(w.clock(relay)) })

	// The verdict ends 6 s after the theft.
	relay.replica.SetProcess(health.Process{})
	w.run(3*time.Second, w.trainSteadily)
	w.stalling = sibling
	w.run(5*time.Second, w.trainSteadily, func() {
		if w.imported(relay) > 0 {
			w.fatalf("it imports, though its frontier is behind its sibling's")
		}
	})
	if sick := w.foundSick(); len(sick) > 0 {
		w.fatalf("%v are still found sick", sick)
	}
	w.stalling = nil
	if w.run(2*time.Second, w.trainSteadily); w.imported(relay) != 1 {
		w.fatalf("it has not got its work back")
	}
}

// rob has a relay found starved, and leaves its import with its sibling for some time.
func (w *world) rob(relay, sibling *node, length time.Duration, step func()) {
	sibling.replica.SetProcess(health.Process{Supply: health.Supply{Cores: 5}})
	relay.replica.SetProcess(health.Process{Supply: health.Supply{Cores: 5, Stolen: 0.8}})
	w.run(length, step, func() { relay.replica.Peers()[0].IntakeBehind(w.clock(relay)) })
	if w.imported(relay) > 0 {
		w.fatalf("the robbed relay still imports")
	}
	relay.replica.SetProcess(health.Process{})
}

// The sibling took nothing from the sick relay, so no host has a position in what that has logged since (bug 1150).
func TestNoHostComparesWhenAnImportReturnsAfterAVerdict(t *testing.T) {
	for seed := range firstSeeds(4) {
		w := newRejoiningWorld(t, seed, seed&1 != 0, seed&2 != 0)
		relay, sibling := w.relay("east", 0), w.relay("east", 1)
		imports := w.imported(relay)
		w.rob(relay, sibling, 2*bound, w.train)
		r := &rejoins{world: w}
		w.run(3*bound, r.look, w.train)
		if r.count == 0 || w.imported(relay) != imports {
			w.fatalf("hosts began %d sessions, and the relay imports %d partitions of %d", r.count, w.imported(relay), imports)
		}
	}
}

// On busy relays that comparison takes longer than a sibling takes to ask for it.
func TestAnImportWaitsForASiblingsLongComparisonButNotForEver(t *testing.T) {
	w := newBusyWorld(t, 1)
	relay, sibling := w.named("east-relay-0"), w.named("east-relay-1")
	w.rob(relay, sibling, 2*bound, w.trainSteadily)
	w.unanswering = sibling
	w.run(30*time.Second, w.trainSteadily, w.expectHostsReady, func() {
		if w.imported(relay) > 0 {
			w.fatalf("it imports, though its sibling is still being compared with it")
		}
	})
	if w.run(15*time.Second, w.trainSteadily, w.expectHostsReady); w.imported(relay) != 1 {
		w.fatalf("it has not got its work back")
	}
}

// One stolen slice of time makes a reader late, and says nothing of whether the relay keeps up (bug 1151).
func TestARobbedRelayThatIsLateForAMomentKeepsItsImport(t *testing.T) {
	w := newBusyWorld(t, 1)
	relay, sibling := w.named("east-relay-0"), w.named("east-relay-1")
	sibling.replica.SetProcess(health.Process{Supply: health.Supply{Cores: 5}})
	relay.replica.SetProcess(health.Process{Supply: health.Supply{Cores: 5, Stolen: 0.5}})
	for range 10 {
		relay.replica.Peers()[0].IntakeBehind(w.clock(relay))
		w.run(target+50*time.Millisecond, w.trainSteadily, func() {
			if sick := w.foundSick(); len(sick) > 0 {
				w.fatalf("%v are found sick", sick)
			}
		})
	}
}
