package simulation

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// largePacket is the size above which a path with a wrong MTU loses frames. The rows here are few and narrow.
const largePacket = 150

// sickness is what is wrong with a relay that is up. The zero value is health.
type sickness struct {
	// losesLargeFrom and losesLargeTo name a site. A large frame from it, or to it, holds up its connection for ever.
	losesLargeFrom, losesLargeTo string
	// rate is the most bytes a second on each connection, or zero. With onlyLocal it spares those to other sites.
	rate      float64
	onlyLocal string
	// lockedOut has the origin refuse its subscriptions.
	lockedOut bool
	// cpu, unless nil, limits the rows that it takes in and sends.
	cpu *processor
}

func (s sickness) rateWith(other *node) float64 {
	if s.rate == 0 || s.onlyLocal != "" && other.Site != s.onlyLocal {
		return math.Inf(1)
	}
	return s.rate
}

func (w *world) losesLarge(from, to *node) bool {
	return to.sickness.losesLargeFrom == from.Site || from.sickness.losesLargeTo == to.Site
}

func (w *world) admits(_ time.Duration, s exporter.Subscription) bool {
	return !w.named(s.Relay).sickness.lockedOut
}

// ailment is one way for a relay to be sick.
type ailment struct {
	name string
	// Unless named is false, some node must find the relay sick.
	named  bool
	sicken func(w *world, relay *node, length time.Duration)
}

func having(what func(relay *node) sickness) func(*world, *node, time.Duration) {
	return func(w *world, relay *node, length time.Duration) {
		relay.sickness = what(relay)
		w.after(length, func() { relay.sickness = sickness{} })
	}
}

// cutFrom cuts a relay from the nodes of its region that match, in the direction from the relay, and perhaps back.
func cutFrom(bothWays bool, matches func(other *node) bool) func(*world, *node, time.Duration) {
	return func(w *world, relay *node, length time.Duration) {
		for _, other := range w.nodes {
			if other.Site == relay.Site && other != relay && matches(other) {
				w.cutFor([2]string{relay.Name, other.Name}, length)
				if bothWays {
					w.cutFor([2]string{other.Name, relay.Name}, length)
				}
			}
		}
	}
}

// source returns the site from which a relay imports its first partition, or else the origin's.
func (n *node) source() string {
	if n.replica == nil {
		return home
	}
	return cmp.Or(n.replica.Copy(partition.BaseModel.Copy(0)).Status(0).ImportsFrom, home)
}

func anyNode(*node) bool { return true }

var ailments = []ailment{
	{"cut from its region", true, cutFrom(true, anyNode)},
	{"unheard in its region", true, cutFrom(false, anyNode)},
	{"cut from its hosts", true, cutFrom(true, func(n *node) bool { return n.Role == replica.Host })},
	{"cut from its sibling and one host", true, cutFrom(true, func(n *node) bool { return n.Name != n.Site+"-host-1" })},
	{"losing its sender's large packets", true, having(func(n *node) sickness { return sickness{losesLargeFrom: n.source()} })},
	{"losing the large packets that it sends in its region", true, having(func(n *node) sickness { return sickness{losesLargeTo: n.Site} })},
	{"on a slow card", true, having(func(*node) sickness { return sickness{rate: 300} })},
	{"slow in its region", true, having(func(n *node) sickness { return sickness{rate: 300, onlyLocal: n.Site} })},
	{"locked out", false, having(func(*node) sickness { return sickness{lockedOut: true} })},
}

func (w *world) maybeSicken() {
	if w.chance(0.005) {
		relay, ailment := pick(w.random, w.withRole(replica.Relay)...), pick(w.random, ailments...)
		w.logf("%s is %s", relay.Name, ailment.name)
		ailment.sicken(w, relay, w.between(time.Second, 4*bound))
	}
}

// Sicknesses may cost time, like any other fault, but never a right answer.
func TestFaultsWhileRelaysAreSick(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed)
		w.timeout, w.faultChance = realTimeout, w.faultChance/10
		w.run(4*time.Second, w.train)
		w.run(8*bound, w.train, w.maybeFault, w.maybeSicken)
		w.heal()
		w.run(target, w.train)
		w.converge()
	})
}

// realTimeout is that of package link. Package health expects to see a connection stall before it breaks.
const realTimeout = 4 * time.Second

// newBusyWorld returns a cluster that is ready, and whose links have room for what trainSteadily publishes.
func newBusyWorld(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed)
	w.timeout, w.rate, w.localRate = realTimeout, 20_000, math.Inf(1)
	w.run(time.Second)
	w.publish(w.rows)
	w.converge()
	w.run(3*target, w.trainSteadily)
	return w
}

func (w *world) trainSteadily() {
	rows := make([]*history, 6)
	for i := range rows {
		rows[i] = w.rows[w.random.IntN(len(w.rows)-2)] // the last two are dense layers
	}
	w.publish(rows)
}

// foundSick returns the names of the relays that any node has found sick.
func (w *world) foundSick() (names []string) {
	for _, n := range w.nodes {
		for _, verdict := range n.replica.SickRelays() {
			names = append(names, verdict.Relay)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (w *world) imported(relay *node) (count int) {
	for _, held := range relay.replica.Status(w.clock(relay)).Copies {
		if held.ImportsFrom != "" {
			count++
		}
	}
	return count
}

func (w *world) expectHostsReady() {
	for _, host := range w.withRole(replica.Host) {
		if err := host.serving.Ready(w.clock(host)); err != nil {
			w.fatalf("%s: %v", host.Name, err)
		}
	}
}

func TestASickRelayCostsOnlyTheTimeToNotice(t *testing.T) {
	// The bound here is shorter than the few real seconds that noticing takes, so hosts may refuse meanwhile.
	const notice, length = 12 * time.Second, 18 * time.Second
	for _, ailment := range ailments {
		t.Run(ailment.name, func(t *testing.T) {
			t.Parallel()
			for seed := range firstSeeds(4) {
				w := newBusyWorld(t, seed)
				relay := w.named("east-relay-0")
				ailment.sicken(w, relay, length)
				blameNoOther := func() {
					if sick := w.foundSick(); len(sick) > 0 && !slices.Equal(sick, []string{relay.Name}) {
						w.fatalf("seed %d: %v are found sick", seed, sick)
					}
				}
				w.run(notice, w.trainSteadily, blameNoOther)
				if ailment.named && len(w.foundSick()) == 0 {
					w.fatalf("seed %d: nobody has found it sick", seed)
				}
				w.run(length-notice, w.trainSteadily, blameNoOther, w.expectHostsReady)
				for deadline := w.now + time.Minute; w.imported(relay) != 1 || len(w.foundSick()) > 0; {
					if w.run(time.Second, w.trainSteadily, blameNoOther, w.expectHostsReady); w.now > deadline {
						w.fatalf("seed %d: it has not got its work back", seed)
					}
				}
			}
		})
	}
}

func TestNoRelayIsBlamedForALinkOrAHostOrADeath(t *testing.T) {
	faults := map[string]func(w *world){
		"a link that is full": func(w *world) { w.rate = 1500 },
		"a link that is slow": func(w *world) {
			for _, n := range w.withRole(replica.Origin) {
				n.sickness.rate = 1000
			}
		},
		"a sick origin node": func(w *world) { w.leader.sickness.losesLargeTo = "east" },
		"a slow host":        func(w *world) { w.named("east-host-0").sickness.rate = 300 },
		"a cut":              func(w *world) { w.cutFor([2]string{home, "east"}, bound) },
		"a pause": func(w *world) {
			relay := w.named("east-relay-0")
			relay.paused = true
			w.after(w.between(time.Second, bound), func() { relay.paused = false })
		},
		"a restart": func(w *world) { w.wipe("east-relay-0") },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range firstSeeds(4) {
				w := newBusyWorld(t, seed)
				fault(w)
				w.run(4*bound, w.trainSteadily, func() {
					if sick := w.foundSick(); len(sick) > 0 {
						w.fatalf("seed %d: %v are found sick", seed, sick)
					}
				})
			}
		})
	}
}
