package budget

import "time"

const (
	// margin is the part of a budget that is never handed out. It covers a packet's
	// wait between TCP and the wire, a turn that a pause has split, and the
	// acknowledgements for a sudden flow the other way.
	margin = 0.005

	// unseen is set aside in each window, for each sender, for bytes that no socket
	// counts: ARP, resets, and the kernel's answers for a dead or paused process.
	unseen = 4096

	// A sender's floor is floorPart of the budget, and at least floorRate bytes a second.
	floorPart = 0.005
	floorRate = 4096
	// allFloorsPart caps the first of those where senders are many, since the floor of one that stands by goes unused.
	allFloorsPart = 0.04
)

// Share is one node's part of every budget out of its site. At any moment the
// fractions of a site's nodes must add up to at most 1.
type Share struct {
	// Senders is how many nodes the site has. Each gets a small floor whatever its
	// Fraction, so that it can shake hands and answer pings.
	Senders int
	// Fraction is this node's part of what the floors leave.
	Fraction float64
	// Until is when the Fraction lapses, unless the share is set again.
	Until time.Duration
	// FormerHolders is how many other nodes may have held any one part of the Fraction in the last [Window].
	// It is taken to be at least one, unless SoleHolder says that there is known to have been none.
	FormerHolders int
	SoleHolder    bool
	// Kept is a further fraction, which never lapses.
	Kept float64
	// Subleased is added to the Fraction on the link to each site, and lapses with it. It is negative where
	// the node has granted some of its Fraction to another.
	Subleased map[string]float64
	// Borrowed is added in the same way, but lets the node have no more bytes in flight. So whoever takes over
	// from the node that lent it need not leave room for this node's late bytes, nor know of it.
	Borrowed map[string]float64
	// WayBack is the origin's site, if the node is a relay. Its floor on that link is larger; see leastFloorBack.
	WayBack string

	// isWayBack says that On has chosen that link.
	isWayBack bool
	tunnel    Tunnel
}

// Egress stands for the egress budget where a [Share] names sites.
const Egress = ""

func (s Share) formerHolders() int {
	if s.SoleHolder {
		return 0
	}
	return max(s.FormerHolders, 1)
}

// On returns the share of the link to one site.
func (s Share) On(site string) Share {
	if s.Fraction > 0 {
		s.Fraction = max(0, s.Fraction+s.Subleased[site]) + s.Borrowed[site]
	}
	s.Subleased, s.Borrowed = nil, nil
	s.isWayBack = site != Egress && site == s.WayBack
	return s
}

// of returns the share's bytes a second, out of a budget in bits a second.
func (s Share) of(budget float64) float64 {
	if s.Senders <= 0 {
		return 0
	}
	senders := float64(s.Senders)
	usable := max(0, budget/8*(1-margin)-senders*s.tunnel.bare(unseen)/Window.Seconds())
	floor := min(max(usable*min(floorPart, allFloorsPart/senders), floorRate), usable/senders/4)
	floor = max(floor, min(leastFloor, usable/senders), min(s.tunnel.bare(callersFloor), usable/senders*callersFloorPart))
	if s.isWayBack {
		floor = max(floor, min(leastFloorBack, usable/senders))
	}
	return floor + min(max(s.Kept+s.Fraction, 0), 1)*(usable-senders*floor)
}
