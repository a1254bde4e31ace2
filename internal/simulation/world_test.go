package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	step       = 40 * time.Millisecond
	target     = 4 * time.Second
	bound      = 6 * time.Second
	partitions = 2
	home       = "training"
)

// world is a cluster, and all that happens to it.
type world struct {
	// wallClocks has nodes compare clocks; see freeze_test.go.
	wallClocks bool

	t      *testing.T
	random *rand.Rand
	// now is true time. No node can read it.
	now     time.Duration
	regions []string
	mesh    bool
	plan    *route.Plan
	options replica.Options
	nodes   []*node
	trace   bool
	// auditEvery is how often origin nodes audit what they feed, or zero.
	auditEvery time.Duration
	// faultChance is that of a new fault at each step.
	faultChance float64
	// caches says that relays and hosts use their disks as real ones do; see cache_test.go.
	caches bool
	// logsElections says that each term begins with an entry, as in Raft.
	logsElections bool
	// restarts counts the imports that were ended by rows from a sibling.
	restarts int

	network
	origin
	restoring
	record
	witness witness
	// membership is nil in a world whose relays never change, which has no catalog.
	membership *membership
	// undo holds the ends of faults.
	undo []event
}

type event struct {
	at time.Duration
	do func()
}

func newWorld(t *testing.T, seed uint64) *world {
	random := rand.New(rand.NewPCG(seed, 0))
	w := &world{t: t, random: random, mesh: random.IntN(2) == 0, trace: *replay != 0}
	w.regions = []string{"east", "west", "south"}[:1+random.IntN(3)]
	w.options = replica.Options{
		Partitions: partitions, Target: target, Bound: bound,
		Policy:     pick(random, priority.Priority, priority.Priority, priority.OldestFirst),
		Delta:      random.IntN(4) > 0,
		SurviveCut: time.Duration(seed%3) * bound * 4 / 15,
		FeedMemory: pick[int64](random, 1<<10, 24<<10, 1<<30, 1<<30),
	}
	w.plan = w.newPlan(float64(seed % 2))
	w.auditEvery = pick(random, 0, 2*target)
	w.faultChance = pick(random, 0.01, 0.025, 0.05)
	w.network = newNetwork(random)
	w.record = newRecord(random)
	w.issued = map[row.Version]bool{0: true}
	for i := range 3 {
		w.add(replica.Origin, home, i)
	}
	for _, region := range w.regions {
		for i := range 2 {
			w.add(replica.Relay, region, i)
			w.add(replica.Host, region, i)
		}
	}
	t.Cleanup(func() {
		for _, n := range w.nodes {
			w.stop(n)
		}
		*w = world{} // a finished subtest stays reachable, and there may be thousands
	})
	return w
}

func (w *world) add(role replica.Role, site string, index int) {
	n := &node{
		Identity: replica.Identity{Name: fmt.Sprintf("%s-%s-%d", site, role, index), Site: site, Role: role},
		disk:     disk.NewMemory(),
	}
	w.nodes = append(w.nodes, n)
	w.start(n)
}

// run advances time.
func (w *world) run(length time.Duration, eachStep ...func()) {
	for end := w.now + length; w.now < end; w.now += step {
		due := w.undo
		w.undo = nil
		for _, e := range due {
			if e.at <= w.now {
				e.do()
			} else {
				w.undo = append(w.undo, e)
			}
		}
		for _, do := range eachStep {
			do()
		}
		w.stepOrigin()
		w.stepMembership()
		for _, n := range w.nodes {
			if n.running() {
				n.replica.Tick(w.clock(n))
				w.maybeAudit(n)
				w.maybeSave(n)
			}
		}
		w.stepNetwork()
		w.stepLoans()
		w.check()
	}
}

func (w *world) after(delay time.Duration, do func()) {
	w.undo = append(w.undo, event{w.now + delay, do})
}

func (w *world) logf(format string, args ...any) {
	if w.trace {
		w.t.Logf("%8v %s", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) fatalf(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("at %v: %s", w.now, fmt.Sprintf(format, args...))
}

func (w *world) withRole(roles ...replica.Role) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !slices.Contains(roles, n.Role) })
}

func (w *world) named(name string) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.Name == name })]
}

// newPlan routes over links of equal budgets, which in a mesh join the regions too.
func (w *world) newPlan(egress float64) *route.Plan {
	return w.planWith(egress, func() float64 { return 1 })
}

// planWith is newPlan with a budget of its own for each link.
func (w *world) planWith(egress float64, budget func() float64) *route.Plan {
	topology := route.Topology{Partitions: partitions, Groups: 1, Target: w.options.Target, Origin: home, Nodes: 3, Egress: egress}
	for _, name := range w.regions {
		inbound := map[string]float64{home: budget()}
		for _, other := range w.regions {
			if w.mesh && other != name {
				inbound[other] = budget()
			}
		}
		topology.Regions = append(topology.Regions, route.Region{Name: name, Relays: 2, Inbound: inbound})
	}
	return route.NewPlan(topology)
}

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.random.Int64N(int64(high-low)))
}

func pick[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }
