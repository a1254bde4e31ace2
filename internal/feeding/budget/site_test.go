package budget_test

import (
	"cmp"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/precedence"
)

const (
	mbit            = 1e6
	groups          = 6
	segment, header = 1448, 66
	window          = int(budget.Window / budget.Step)
)

// site is a few nodes that share the links out of it, on a clock that moves a Step at a time.
type site struct {
	now     time.Duration
	links   map[string]float64
	egress  float64
	nodes   []*node
	stalled bool                 // TCP takes nothing, as when BBR measures the round trip
	holder  [groups]int          // the node that has each group's lease
	former  int                  // how many nodes have held a group just before its holder
	sole    bool                 // none has
	wire    map[string][]float64 // each step's bytes by link; under "", on all links
	// setShare, if it is not nil, stands between a node's leases and its limiter.
	setShare func(node int, share budget.Share)
}

type node struct {
	limiter *budget.Limiter
	conns   map[*budget.Flow]*conn
	paused  bool
}

// conn is a TCP connection that sends what it is given at once.
type conn struct {
	to       string
	weight   int     // zero: it has nothing to send
	loss     float64 // the part of each turn that is sent again a step later
	cut      bool    // nothing is acknowledged
	counters budget.Counters
	bytes    float64
	// It has so many feeds, or else as many as its weight. They are all catching up, or else need so many bytes a second.
	feeds      int
	catchingUp bool
	need       float64
	// leanNeed, unless zero, is the less that they could do with. stalled says that catching up gains nothing.
	leanNeed float64
	stalled  bool
	// carries is the bytes that are acknowledged in a step. Zero is all.
	carries int
	// roundTrip, unless zero, is how long an acknowledgement takes. unacked has what was sent in each of its steps.
	roundTrip time.Duration
	unacked   []int
}

func (c *conn) acknowledge() {
	if c.roundTrip == 0 {
		c.counters.Unacked -= min(c.counters.Unacked, cmp.Or(c.carries, c.counters.Unacked))
		return
	}
	latest := c.counters.Unacked
	for _, bytes := range c.unacked {
		latest -= bytes
	}
	if c.unacked = append(c.unacked, latest); len(c.unacked) >= int(c.roundTrip/budget.Step) {
		c.counters.Unacked -= c.unacked[0]
		c.unacked = c.unacked[1:]
	}
}

func (c *conn) claim() precedence.Claim {
	claim := precedence.Claim{Weight: float64(c.weight), Need: c.need, LeanNeed: cmp.Or(c.leanNeed, c.need), Stalled: c.stalled, Feeds: cmp.Or(c.feeds, c.weight)}
	if c.catchingUp {
		claim.CatchingUp, claim.Behind = claim.Weight, claim.Feeds
	}
	return claim
}

func newSite(nodes int, links map[string]float64, egress float64) *site {
	s := &site{now: time.Hour, links: links, egress: egress, nodes: make([]*node, nodes), wire: map[string][]float64{"": nil}}
	for to := range links {
		s.wire[to] = nil
	}
	for g := range s.holder {
		s.holder[g] = g % nodes
	}
	for i := range s.nodes {
		s.restart(i)
	}
	return s
}

// restart replaces a node with one that remembers nothing and has no connections.
func (s *site) restart(i int) {
	s.nodes[i] = &node{limiter: budget.NewLimiter(s.now), conns: map[*budget.Flow]*conn{}}
	s.nodes[i].limiter.SetBudgets(s.now, s.links, s.egress)
}

func (s *site) connect(i int, to string, weight int) *conn {
	flow, err := s.nodes[i].limiter.Open(to)
	if err != nil {
		panic(err)
	}
	c := &conn{to: to, weight: weight, counters: budget.Counters{Segment: segment, Header: header}}
	s.nodes[i].conns[flow] = c
	return c
}

func (s *site) setBudget(to string, bitsPerSecond float64) {
	s.links[to] = bitsPerSecond
	for _, n := range s.nodes {
		n.limiter.SetBudgets(s.now, s.links, s.egress)
	}
}

func (s *site) run(span time.Duration) {
	for range span / budget.Step {
		s.now += budget.Step
		for to := range s.wire {
			s.wire[to] = append(s.wire[to], 0)
		}
		for i, n := range s.nodes {
			for _, c := range n.conns {
				if !c.cut {
					s.transmit(c, int(c.loss*float64(c.counters.Unacked)))
					c.acknowledge()
				}
			}
			if n.paused {
				continue
			}
			if s.setShare != nil {
				s.setShare(i, s.shareOf(i))
			} else {
				n.limiter.SetShare(s.now, s.shareOf(i))
			}
			s.step(n)
		}
	}
}

// shareOf gives leases that last just until the next step.
func (s *site) shareOf(i int) budget.Share {
	share := budget.Share{Senders: len(s.nodes), Until: s.now + budget.Step + 1, FormerHolders: s.former, SoleHolder: s.sole}
	for _, holder := range s.holder {
		if holder == i {
			share.Fraction += 1.0 / groups
		}
	}
	return share
}

func (s *site) step(n *node) {
	for dealt := !s.stalled; dealt; {
		dealt = false
		for flow, c := range n.conns {
			if flow.Observe(s.now, c.counters); c.weight > 0 {
				flow.Ask(c.claim())
			}
		}
		n.limiter.Deal(s.now, func(flow *budget.Flow, turn budget.Turn) {
			if c := n.conns[flow]; c.weight > 0 {
				s.transmit(c, turn.Bytes)
				c.counters.Unacked += turn.Bytes
				flow.Observe(s.now, c.counters)
			}
			flow.Finish()
			dealt = true
		})
	}
}

func (s *site) transmit(c *conn, payload int) {
	segments := (payload + segment - 1) / segment
	c.counters.Sent += uint64(payload)
	c.counters.Segments += uint32(segments)
	bytes := float64(payload + segments*header)
	c.bytes += bytes
	s.wire[c.to][s.steps()-1] += bytes
	s.wire[""][s.steps()-1] += bytes
}

func (s *site) steps() int { return len(s.wire[""]) }

// peak is the most bits a second in any window that starts at or after a step.
func (s *site) peak(to string, from int) (most float64) {
	var sum float64
	wire := s.wire[to][from:]
	for i, bytes := range wire {
		if sum += bytes; i >= window {
			sum -= wire[i-window]
		}
		most = max(most, sum)
	}
	return 8 * most / budget.Window.Seconds()
}

// latest is the bits a second in the window that ends now.
func (s *site) latest(to string) float64 { return s.peak(to, s.steps()-window) }
