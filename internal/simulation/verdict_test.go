package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// With no host to take a side, the name used to decide, and so gave every job to the first relay (bug 1334).
func TestARelayThatIsCutFromBothItsSiblingsIsTheOneFoundSick(t *testing.T) {
	for index := range 3 {
		w := newFullDirectWorld(t, 1)
		w.timeout, w.rate, w.localRate = realTimeout, 20_000, math.Inf(1)
		w.recordRelays()
		relays := []*node{w.relay("east", 0), w.relay("east", 1), w.relay("east", 2)}
		w.listRelays("east", 0, 1, 2)
		w.start(relays[2])
		w.awaitStage("east", placement.Settled, w.trainSteadily)
		for _, host := range w.withRole(replica.Host) {
			w.stop(host)
		}
		w.run(3*target, w.trainSteadily)

		lost := relays[index]
		others := slices.Delete(relays, index, index+1)
		for _, other := range others {
			w.cutBothWays(lost, other, time.Hour)
		}
		w.run(2*bound, w.trainSteadily)
		w.run(5*bound, w.trainSteadily, func() {
			for _, other := range others {
				w.expectReady(other)
			}
			if sick := w.leader.replica.SickRelays(); len(sick) != 1 || sick[0].Relay != lost.Name {
				w.fatalf("%s is cut off, and the verdicts are %v", lost.Name, sick)
			}
		})
	}
}

func TestARobbedRelayThatIsLateOnceInEachSecondKeepsItsImport(t *testing.T) {
	w := newBusyWorld(t, 1)
	relay, sibling := w.named("east-relay-0"), w.named("east-relay-1")
	sibling.replica.SetProcess(health.Process{Supply: health.Supply{Cores: 5}})
	relay.replica.SetProcess(health.Process{Supply: health.Supply{Cores: 5, Stolen: 0.5}})
	for range 30 {
		relay.replica.Peers()[0].IntakeBehind(w.clock(relay))
		w.run(time.Second, w.trainSteadily, func() {
			if sick := w.foundSick(); len(sick) > 0 {
				w.fatalf("%v are found sick", sick)
			}
		})
	}
}

func TestARelayOnABadPathIsFoundSickThoughBothRelaysAreRobbed(t *testing.T) {
	w := newBusyWorld(t, 1)
	relay, sibling := w.named("east-relay-0"), w.named("east-relay-1")
	for _, n := range []*node{relay, sibling} {
		n.replica.SetProcess(health.Process{Supply: health.Supply{Cores: 5, Stolen: 0.3}})
	}
	relay.sickness.losesLargeFrom = home
	w.run(2*bound, w.trainSteadily)
	w.run(bound, w.trainSteadily, w.expectHostsReady)
	if sick := w.foundSick(); !slices.Equal(sick, []string{relay.Name}) {
		w.fatalf("%v are found sick", sick)
	}
}

// Frontiers that are seconds apart look alike. Each row that was still to come would end the new import.
func TestARelayTakesNoImportBackWhileItsSiblingsRowsPileUp(t *testing.T) {
	w := newFullDirectWorld(t, 1)
	w.timeout, w.rate, w.localRate = realTimeout, 200_000, math.Inf(1)
	w.options.Target, w.options.Bound = 150*time.Second, 4*time.Minute
	w.plan = w.newPlan(0)
	for _, n := range w.nodes {
		w.stop(n)
		w.start(n)
	}
	relay, sibling := w.named("east-relay-0"), w.named("east-relay-1")
	train, _ := w.smallSteps(4000)
	w.run(bound, w.trainSteadily)
	w.rob(relay, sibling, bound, w.trainSteadily)
	for len(w.foundSick()) > 0 {
		w.run(step)
	}
	// The hosts hear of the relay's log within two seconds. A burst of writes begins meanwhile.
	w.run(time.Second/2, w.trainSteadily)
	relay.sickness, w.restarts = sickness{rate: 60_000, onlyLocal: relay.Site}, 0
	w.digestTime = step // the origin takes a while to find what the relay lacks, as in a large shard
	w.run(4*time.Second, train, train, train, train)
	w.run(bound, w.trainSteadily)
	relay.sickness = sickness{}
	w.run(bound, w.trainSteadily)
	if w.imported(relay) != 1 || w.restarts > 2 {
		w.fatalf("it imports %d partitions, and its sibling's rows ended the import %d times", w.imported(relay), w.restarts)
	}
}
