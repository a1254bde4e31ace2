package fanout

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

var seeds = flag.Uint64("seeds", 500, "how many seeds to simulate")

const simulatedKeys = 12

// simulate drives two to four relays and some hosts through random faults. Any relay may import any row at any time, and
// any node may follow any relays. It returns the first promise that was broken.
func simulate(seed uint64, planted bug) (r *region, broken string) {
	random := rand.New(rand.NewPCG(seed, 1))
	r = newRegion(planted, func(string, ...any) {}, func(format string, arguments ...any) {
		if broken == "" {
			broken = fmt.Sprintf(format, arguments...)
		}
	})
	relays := 2 + random.IntN(3)
	for i := range relays + 1 + random.IntN(2) {
		r.add(fmt.Sprint("node-", i), i < relays)
	}
	w := world{region: r, random: random, relays: r.nodes[:relays], importer: r.nodes[0], saved: map[*node]*node{}, calm: 2 + random.IntN(30)}
	for step := 0; step < 1500 && broken == ""; step++ {
		r.check(w.step())
	}
	w.heal()
	return r, broken
}

type world struct {
	*region
	random   *rand.Rand
	relays   []*node
	importer *node
	saved    map[*node]*node
	// calm is how much rarer than in the worst world faults are.
	calm int
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (w *world) someKeys() []int { return w.random.Perm(simulatedKeys)[:1+w.random.IntN(4)] }

// step does one thing, and returns the node that it may have changed.
func (w *world) step() *node {
	switch choice := w.random.IntN(20); {
	case choice == 0:
		w.publish(w.someKeys()...)
	case choice < 3:
		w.fetch(w.importer, true, w.someKeys()...)
	case choice == 3:
		if from, to := pick(w.random, w.relays), pick(w.random, w.nodes); from != to && w.session(from, to) == nil {
			w.subscribe(from, to)
		}
	case choice < 6 && w.random.IntN(w.calm) == 0:
		return w.fault(pick(w.random, w.nodes))
	case len(w.sessions) > 0:
		return w.turn(pick(w.random, w.sessions))
	}
	return w.importer
}

func (w *world) turn(s *session) *node {
	switch choice := w.random.IntN(12); {
	case choice == 0 && s.failed:
		w.cut(func(other *session) bool { return other == s })
	case choice == 0:
		w.drain(s)
	case choice == 1:
		w.sendLacking(s)
	case choice == 2:
		w.sendProgress(s)
	case choice == 3:
		w.acknowledge(s)
	case choice < 7:
		w.sendBlock(s)
	case len(s.inFlight) > 0:
		w.deliver(s, w.random.IntN(4*w.calm) > 0)
	}
	return s.to
}

func (w *world) fault(n *node) *node {
	saved := w.saved[n]
	switch choice := w.random.IntN(13); {
	case choice < 2:
		w.importer = pick(w.random, w.relays)
	case choice < 5:
		w.isolate(n)
	case choice == 5:
		w.trim(n, w.random.IntN(6))
	case choice == 6 && n.relay:
		w.fetch(n, false, w.someKeys()...)
	case choice == 7:
		w.lose(n, w.random.IntN(simulatedKeys))
	case choice == 8:
		w.flip(n)
	case saved == nil || choice == 9:
		w.saved[n] = n.snapshot()
	case choice == 10:
		w.restart(n, saved)
	default:
		w.rollBack(n, saved)
	}
	return n
}

// flip changes a bit of some positions that a node keeps.
func (w *world) flip(n *node) {
	places := []*Held{&n.log.held, &n.log.last}
	for i := range n.log.entries {
		entry := &n.log.entries[i]
		places = append(places, &entry.Names, &entry.Held, &entry.resumesFrom)
	}
	if place := pick(w.random, places[:pick(w.random, []int{2, len(places)})]); len(*place) > 0 {
		*place = slices.Clone(*place)
		(*place)[w.random.IntN(len(*place))] ^= 1 << w.random.IntN(8)
	}
}

// heal has every node rejoin one relay that has everything. Each must then have everything too.
func (w *world) heal() {
	w.fetch(w.importer, true, w.random.Perm(simulatedKeys)...)
	for _, n := range w.nodes {
		if n != w.importer {
			w.subscribe(w.importer, n)
			w.drain(w.session(w.importer, n))
		}
		if w.check(n); n.frontier != w.version {
			w.broken("%s ends at frontier %d of %d", n.name, n.frontier, w.version)
		}
	}
}

func TestNoResumptionLeavesAHole(t *testing.T) {
	var resumed, across, compared int
	for seed := range *seeds {
		r, broken := simulate(seed, noBug)
		if broken != "" {
			t.Fatalf("seed %d: %s", seed, broken)
		}
		resumed, across, compared = resumed+r.resumed, across+r.across, compared+r.compared
	}
	t.Logf("%d sessions resumed, %d of them at another relay, and %d compared", resumed, across, compared)
	if 3*resumed < compared || 3*across < resumed {
		t.Error("too few sessions resume for the test to show much")
	}
}

func TestTheSimulationCatchesPlantedBugs(t *testing.T) {
	for _, planted := range []bug{
		noGap, blindNames, keepsBranch, keepsLostPositions, holdsWhileLacking, holdsAfterFailure, holdsTheEnd, resumesAtTheEnd,
		sparesAnEarlierLife, promisesUnreceived,
	} {
		const tried = 100
		caught, example := 0, ""
		for seed := range uint64(tried) {
			if _, broken := simulate(seed, planted); broken != "" {
				caught, example = caught+1, broken
			}
		}
		if t.Logf("%s: caught on %d of %d seeds, as in: %s", planted, caught, tried, example); caught == 0 {
			t.Errorf("no seed notices that %s", planted)
		}
	}
}
