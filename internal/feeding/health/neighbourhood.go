package health

import (
	"maps"
	"slices"
	"time"
)

// Neighbourhood is a relay's or host's view of its region's relays: which of them fail to get rows to it.
//
// It blames nobody, since either end of a connection may be at fault. The [Judge] settles
// that, by comparing the complaints of two relays.
type Neighbourhood struct {
	symptomTimeout time.Duration
	// longestQueue is the wait in a socket that is not held against a relay whose rows do not pile up.
	longestQueue time.Duration
	relays       map[string]*neighbour
	// slowdown and supply are the node's own, if it is a relay.
	slowdown Slowdown
	supply   Supply
	// Until ownLimitUntil the node's own network or CPU is taken to be why rows come slowly. That outlasts its sign by ownLimitFor.
	ownLimitUntil, ownLimitFor time.Duration
}

// neighbour outlives its connections, because one that loses its large packets breaks every few seconds.
type neighbour struct {
	incarnation       uint64
	unreachable, slow Symptom
	// stuck: those symptoms last, and show at this moment too.
	stuck bool
	// bypassed: it gets rows to this relay, but not to most hosts. hosts is how many.
	bypassed Symptom
	hosts    int
	// slowdown is the last that it reported.
	slowdown Slowdown
	// mayBeLateUntil outlasts the last sign that theft explains its lateness.
	mayBeLateUntil time.Duration
}

// NewNeighbourhood returns a view with no complaints.
func NewNeighbourhood(target time.Duration) *Neighbourhood {
	return &Neighbourhood{
		symptomTimeout: SymptomTimeout(target), longestQueue: min(target/4, 20*time.Second), ownLimitFor: 2 * target,
		relays: map[string]*neighbour{},
	}
}

// SetSlowdown says how short of CPU the node itself is.
func (n *Neighbourhood) SetSlowdown(slowdown Slowdown) { n.slowdown = slowdown }

// SetSupply says how much CPU the node's own machine leaves it.
func (n *Neighbourhood) SetSupply(supply Supply) { n.supply = supply }

// Observe takes the names of the relays that hold the node's partitions, apart from
// the node itself, and the connections that it has to its region's relays.
func (n *Neighbourhood) Observe(now time.Duration, names []string, connections []Peer) {
	maps.DeleteFunc(n.relays, func(name string, _ *neighbour) bool { return !slices.Contains(names, name) })
	n.noteOwnLimit(now, names, connections)
	for _, name := range names {
		relay, connection := n.relays[name], find(connections, name)
		if relay == nil || connection != nil && connection.Incarnation != relay.incarnation {
			relay = n.newNeighbour(connection) // one that has restarted begins with a clean record
			n.relays[name] = relay
		}
		if connection != nil && connection.Report != nil && n.supply.robbedLike(connection.Report.Process.Supply) {
			relay.mayBeLateUntil = now + n.symptomTimeout
		}
		if connection != nil && now < relay.mayBeLateUntil {
			connection = new(connection.withoutLateness())
		}
		relay.observe(now, connection, connection != nil && n.stalled(connection), now < n.ownLimitUntil)
	}
}

// noteOwnLimit looks for rows that pile up at two relays at once. TCP then lets now one and now the other fall
// behind, and a second session for the same rows would take the little room that the node has to catch up in.
func (n *Neighbourhood) noteOwnLimit(now time.Duration, names []string, connections []Peer) {
	piling := 0
	for _, name := range names {
		if connection := find(connections, name); connection != nil && connection.PilingUp {
			piling++
		}
	}
	if piling >= 2 {
		n.ownLimitUntil = now + n.ownLimitFor
	}
}

func (n *Neighbourhood) newNeighbour(connection *Peer) *neighbour {
	// A stall has taken a while to show, so it gets a shorter timeout.
	relay := &neighbour{unreachable: NewSymptom(n.symptomTimeout / 2), slow: NewSymptom(n.symptomTimeout), bypassed: NewSymptom(3 * n.symptomTimeout)}
	if connection != nil {
		relay.incarnation = connection.Incarnation
	}
	return relay
}

// stalled leaves out a connection that is merely full while it catches up. Its echoes wait behind all that the kernel has accepted.
func (n *Neighbourhood) stalled(connection *Peer) bool {
	queued := connection.Reading.Queued
	merelyFull := queued > 0 && queued < n.longestQueue && !connection.PilingUp
	return connection.Reading.Stalled && !merelyFull
}

func (r *neighbour) observe(now time.Duration, connection *Peer, stalled, atOwnLimit bool) {
	switch {
	case connection == nil:
		r.unreachable.Observe(now, Present)
	case connection.Reading.New:
		r.unreachable.Observe(now, Unclear)
	case connection.Report == nil:
		r.unreachable.Observe(now, severityOf(connection.Reading.Silent))
	default:
		r.unreachable.Observe(now, severityOf(stalled))
	}
	if connection != nil && connection.Report != nil {
		r.slowdown = connection.Report.Process.Slowdown
	}
	r.slow.Observe(now, severityOf(connection != nil && connection.FallingBehind))
	r.stuck = r.fails() && connection != nil && (stalled && (!atOwnLimit || connection.Reading.Queued == 0) || connection.FallingBehind && !atOwnLimit)
}

func (r *neighbour) fails() bool { return r.unreachable.Lasts() || r.slow.Lasts() }

// Stuck lists the relays that have been failing to get rows to this node, and are connected but fail at this moment too.
func (n *Neighbourhood) Stuck() (names []string) {
	for _, name := range slices.Sorted(maps.Keys(n.relays)) {
		if n.relays[name].stuck {
			names = append(names, name)
		}
	}
	return names
}

// Bypassed lists the siblings whose rows get to most hosts only by way of this relay.
// That costs them no job, since the rows do get through, but an operator should know.
func (n *Neighbourhood) Bypassed(self string) (verdicts []Verdict) {
	for _, name := range slices.Sorted(maps.Keys(n.relays)) {
		if relay := n.relays[name]; relay.bypassed.Lasts() {
			verdicts = append(verdicts, Verdict{Relay: name, State: Sick, Evidence: Evidence{Cause: CutFromRegion, Witness: self, Hosts: relay.hosts}})
		}
	}
	return verdicts
}

// Complaints returns the node's complaints, in order of name. A relay passes its own name and its
// connections to hosts, and so speaks for the hosts that it does reach.
func (n *Neighbourhood) Complaints(now time.Duration, self string, hosts []Peer) []Complaint {
	var reached []*Report
	for _, host := range hosts {
		if host.Report != nil && !host.Reading.Stalled && !host.Report.About(self).Own {
			reached = append(reached, host.Report)
		}
	}
	var complaints []Complaint
	for _, name := range slices.Sorted(maps.Keys(n.relays)) {
		relay := n.relays[name]
		complaint := Complaint{Relay: name, Own: relay.fails(), Unreachable: relay.unreachable.Lasts(), NoHosts: len(reached) == 0}
		// If both relays are short of CPU, the one that has more hosts to feed is slow to them, and is not sick.
		slownessCounts := !relay.slowdown.SharedWith(n.slowdown)
		for _, report := range reached {
			if about := report.About(name); about.Own && (about.Unreachable || slownessCounts) {
				complaint.Hosts++
			}
		}
		complaint.MostHosts = complaint.Hosts > 0 && 2*complaint.Hosts >= len(reached)
		relay.bypassed.Observe(now, severityOf(complaint.MostHosts && !complaint.Own))
		if complaint.MostHosts {
			relay.hosts = complaint.Hosts
		}
		if complaint.Own || complaint.Hosts > 0 {
			complaints = append(complaints, complaint)
		}
	}
	return complaints
}
