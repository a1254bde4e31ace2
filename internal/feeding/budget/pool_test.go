package budget_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/share"
	"github.com/larkfeed/freshet/knownbug"
)

// These tests put a share.Pool in front of each limiter, and count the bytes on the wire.

const (
	poolTarget = 20 * time.Second
	leaseTime  = 600 * time.Millisecond
	nobody     = -1
)

var (
	idle       = mux.Pressure{}
	largeLayer = mux.Pressure{LayerBytes: 1 << 30, LayerRate: math.Inf(1)}
)

// pooledSite is a site whose nodes lend to each other.
type pooledSite struct {
	*site
	t        *testing.T
	random   *rand.Rand
	pools    []*share.Pool
	pressure []mux.Pressure
	// inAsia, if it is not nil, is each node's pressure on a second link.
	inAsia  []mux.Pressure
	conns   []*conn
	inForce []budget.Share
	// longestDelay is that of a request, and of its answer.
	longestDelay time.Duration
	events       []event
}

type event struct {
	at time.Duration
	// node must be running for it to happen, unless that is nobody.
	node int
	do   func()
}

func newPooledSite(t *testing.T, seed uint64, egress float64) *pooledSite {
	const nodes = 3
	s := &pooledSite{
		site: newSite(nodes, map[string]float64{"eu": 17 * mbit}, egress), t: t, random: rand.New(rand.NewPCG(seed, 0)),
		pools: make([]*share.Pool, nodes), pressure: make([]mux.Pressure, nodes), conns: make([]*conn, nodes), inForce: make([]budget.Share, nodes),
	}
	s.setShare = s.tick
	for i := range nodes {
		s.start(i)
	}
	return s
}

func (s *pooledSite) start(i int) {
	s.restart(i)
	s.conns[i], s.inForce[i] = s.connect(i, "eu", 1), budget.Share{}
	s.pools[i] = share.NewPool(s.random.Uint64(), poolTarget, func(allowed budget.Share) {
		s.inForce[i] = allowed
		s.nodes[i].limiter.SetShare(s.now, allowed)
		s.checkFractions()
	})
}

func (s *pooledSite) checkFractions() {
	for _, link := range []string{"eu", budget.Egress} {
		sum := 0.0
		for _, allowed := range s.inForce {
			if allowed.Until > s.now {
				sum += allowed.On(link).Fraction
			}
		}
		if sum > 1+1e-9 {
			s.t.Fatalf("at %v the nodes may spend %.3f of link %q: %+v", s.now, sum, link, s.inForce)
		}
	}
}

func (s *pooledSite) send(to int, receive func()) {
	s.events = append(s.events, event{s.now + time.Duration(s.random.Int64N(int64(s.longestDelay)+1)), to, receive})
}

// tick is one step of a node that is running.
func (s *pooledSite) tick(i int, own budget.Share) {
	pool := s.pools[i]
	own.Until = s.now + leaseTime
	pool.SetOwn(s.now, own)
	isDue := func(e event) bool { return e.at <= s.now && (e.node == i || e.node == nobody) }
	events := slices.Clone(s.events)
	s.events = slices.DeleteFunc(s.events, isDue)
	for _, e := range events {
		if isDue(e) {
			e.do()
		}
	}
	if s.now%share.AskEvery != 0 {
		return
	}
	links := map[string]share.Link{"eu": {Budget: s.links["eu"], Pressure: s.pressure[i]}}
	if s.inAsia != nil {
		links["asia"] = share.Link{Budget: s.links["eu"], Pressure: s.inAsia[i]}
	}
	if s.egress > 0 {
		links[budget.Egress] = share.Link{Budget: s.egress, Pressure: s.pressure[i].Plus(links["asia"].Pressure)}
	}
	pool.Observe(s.now, links)
	request, askedAt := pool.Request(s.now), s.now
	for lender := range s.pools {
		if lender != i && len(request.Links) > 0 {
			s.send(lender, func() {
				granted := s.pools[lender].Lend(s.now, request)
				s.send(i, func() { pool.Borrow(askedAt, granted) })
			})
		}
	}
}

// elect moves a group to a node, which waits out its last leader's lease.
func (s *pooledSite) elect(group, leader int) {
	if s.holder[group] != nobody {
		s.holder[group] = nobody
		s.events = append(s.events, event{s.now + leaseTime, nobody, func() { s.holder[group] = leader }})
	}
}

// parts returns the part of some budget that each node spends, once it has settled.
func (s *pooledSite) parts(bitsPerSecond float64) []float64 {
	return s.partsOf(bitsPerSecond, s.conns...)
}

func TestALargeLayerGetsWhatTheOtherNodesCanSpare(t *testing.T) {
	smallLayer := mux.Pressure{LayerBytes: 1 << 10, LayerRate: math.Inf(1)}
	layerInTime := mux.Pressure{LayerBytes: 1 << 30, LayerRate: 1 << 10}
	stages := []struct {
		name     string
		pressure []mux.Pressure
		want     []float64
	}{
		{"no layer is pressed", []mux.Pressure{smallLayer, layerInTime, idle}, []float64{0.33, 0.33, 0.33}},
		{"the others are idle", []mux.Pressure{largeLayer, idle, idle}, []float64{0.98, 0, 0}},
		{"the others fall behind", []mux.Pressure{largeLayer, {Age: poolTarget / 4}, {Age: poolTarget / 2}}, []float64{0.49, 0.17, 0.33}},
		{"two have layers", []mux.Pressure{largeLayer, idle, largeLayer}, []float64{0.49, 0, 0.49}},
		{"the layers have crossed", []mux.Pressure{idle, idle, idle}, []float64{0.33, 0.33, 0.33}},
	}
	for egress, limit := range map[float64]float64{0: 17 * mbit, 10 * mbit: 10 * mbit} {
		s := newPooledSite(t, 1, egress)
		for _, stage := range stages {
			s.pressure = stage.pressure
			got := s.parts(limit)
			if !slices.EqualFunc(got, stage.want, func(a, b float64) bool { return math.Abs(a-b) < 0.02 }) {
				t.Errorf("egress %v, %s: the nodes spent %.2f, want %.2f", egress, stage.name, got, stage.want)
			}
		}
		if peak := s.peak("eu", 0) / limit; peak > 1 {
			t.Errorf("egress %v: the link carried %.4f of its budget", egress, peak)
		}
	}
}

// Every node sends all that it may, whatever it says of its needs.
func TestLendingKeepsTheBudgetThroughFaults(t *testing.T) {
	pressures := []mux.Pressure{idle, idle, largeLayer, largeLayer, {Age: poolTarget / 4}, {Age: poolTarget}}
	fullest := 0.0
	for seed := range uint64(8) {
		egress, limit := 0.0, 17*mbit
		if seed%2 == 1 {
			egress, limit = 10*mbit, 10*mbit
		}
		s := newPooledSite(t, seed, egress)
		s.longestDelay = time.Duration(seed%3) * 200 * time.Millisecond
		hasElections := seed%4 >= 2
		s.sole, s.former = !hasElections, 2
		for range 25 {
			i := s.random.IntN(len(s.nodes))
			switch c := s.conns[i]; s.random.IntN(10) {
			case 0:
				s.nodes[i].paused = true
			case 1:
				c.cut = true
			case 2:
				if hasElections {
					s.elect(s.random.IntN(groups), i)
				}
			case 3:
				if hasElections {
					s.crash(i)
				}
			default:
				s.pressure[i] = pressures[s.random.IntN(len(pressures))]
				s.nodes[i].paused = false
				if c.cut { // the kernel sends all that was in flight again
					c.cut, c.loss = false, 1
					s.run(budget.Step)
					c.loss = 0
				}
			}
			s.run(time.Duration(s.random.IntN(400)) * budget.Step)
		}
		peak := s.peak("eu", 0) / limit
		if peak > 1 {
			t.Errorf("seed %d: the link carried %.4f of its budget", seed, peak)
		}
		fullest = max(fullest, peak)
	}
	if fullest < 0.95 {
		t.Errorf("no window had more than %.4f of the budget, so none could have shown a breach", fullest)
	}
}

func (s *pooledSite) crash(i int) {
	for group, holder := range s.holder {
		if holder == i {
			s.elect(group, s.random.IntN(len(s.nodes)))
		}
	}
	s.start(i)
}

func TestABorrowerHasNoMoreInFlightThanItsOwnShareAllows(t *testing.T) {
	s := newPooledSite(t, 1, 0)
	s.pressure[0] = largeLayer
	s.run(2 * budget.Window)
	s.conns[0].cut = true
	s.run(2 * time.Second)
	const halfASecondOfAThird = 17 * mbit / 8 / 3 / 2
	if inFlight := s.conns[0].counters.Unacked; float64(inFlight) > halfASecondOfAThird {
		t.Errorf("%d bytes are in flight, and the next leader of its groups leaves room for %.0f", inFlight, halfASecondOfAThird)
	}
}

// See journal/bugs/1860-late-rows-do-not-borrow.md.
func TestLateRowsGetWhatTheOtherNodesCanSpare(t *testing.T) {
	if knownbug.StillFails(t, "whose rows are late had only 0.3") {
		return
	}
	s := newPooledSite(t, 1, 0)
	s.pressure[0] = mux.Pressure{Age: poolTarget, Need: 0.5 * 17 * mbit / 8}
	s.conns[1].weight, s.conns[2].weight = 0, 0
	if got := s.parts(17 * mbit)[0]; got < 0.5 {
		t.Errorf("the node whose rows are late had only %.2f of an idle link", got)
	}
}
