package replica

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/health"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// checkupEvery is how often a node judges its connections. It also limits how often its report can change.
const checkupEvery = 200 * time.Millisecond

// checkups joins package health to a node's connections. Every node does the same, with the peers that it
// has: it judges the relays of other sites, and complains of those in its own.
type checkups struct {
	// These are Tick's own.
	judge         *health.Judge
	neighbourhood *health.Neighbourhood
	sendsSlowly   health.Symptom
	next          time.Duration
	// relays is the names that policies have passed to WatchRelays since the last checkup.
	relays map[string]bool

	paused, sick, budgetLowered atomic.Bool
	process                     atomic.Pointer[health.Process]
	findings                    atomic.Pointer[findings]
	// tickSteps is for TickSteps.
	tickSteps atomic.Uint64
}

// findings is the outcome of a checkup. It is not changed once shared.
type findings struct {
	report *health.Report
	// verdicts are the node's own, about relays of other sites. notices are sicknesses that cost no job.
	verdicts, notices []health.Verdict
	// suspected names the relays of this region that any sender has found sick, as far as this node has heard.
	suspected []string
	// stuck is health.Neighbourhood.Stuck.
	stuck []string
}

func (h *checkups) init(options Options) {
	h.judge = health.NewJudge(options.Target, options.Log)
	h.neighbourhood = health.NewNeighbourhood(options.Target)
	h.sendsSlowly = health.NewSymptom(health.SymptomTimeout(options.Target))
	h.relays = map[string]bool{}
	h.process.Store(&health.Process{})
	h.findings.Store(&findings{report: &health.Report{}})
}

// WatchRelays says that some relays of the node's region hold one of its partitions. A policy calls it on every tick.
func (n *Node) WatchRelays(names []string) {
	for _, name := range names {
		n.checkups.relays[name] = true
	}
}

// TickSteps returns a count that rises each time that Tick has had a copy's lock. It tells a slow tick from one that hangs.
func (n *Node) TickSteps() uint64 { return n.checkups.tickSteps.Load() }

// SetPaused says whether the node's process keeps being stopped, which only its driver can tell.
func (n *Node) SetPaused(paused bool) { n.checkups.paused.Store(paused) }

// SetSick says whether an origin node has found itself sick, and has given up its work. A relay hears that from its senders.
func (n *Node) SetSick(sick bool) { n.checkups.sick.Store(sick) }

// SetProcess says how well the node's machine lets it run.
func (n *Node) SetProcess(process health.Process) { n.checkups.process.Store(&process) }

// NoteLoweredBudget says that a budget has just been lowered. Until the bytes that were in flight
// fit the new one, some connections stand still while others do not, through nobody's fault.
func (n *Node) NoteLoweredBudget() { n.checkups.budgetLowered.Store(true) }

// Suspicion says how far a relay of this region should be passed over: 2 if the given sender, which may
// be nil, has found it sick; 1 if another sender has; and otherwise 0. So a relay that is sick towards
// one sender gives up all its jobs, unless its sibling is sick towards another.
func (n *Node) Suspicion(relay string, sender *Peer) int {
	if sender != nil && slices.Contains(sender.healthReport().Verdicts, relay) {
		return 2
	}
	if slices.Contains(n.checkups.findings.Load().suspected, relay) {
		return 1
	}
	return 0
}

// SickRelays lists the relays that this node has found sick, for an operator.
func (n *Node) SickRelays() []health.Verdict {
	found := n.checkups.findings.Load()
	return slices.Concat(found.verdicts, found.notices)
}

// Stuck reports whether the peer is a relay of this region whose rows have not been getting to this node.
func (p *Peer) Stuck() bool {
	return slices.Contains(p.node.checkups.findings.Load().stuck, p.Remote.Name)
}

// replaceable reports whether this node has found the peer sick, and can feed another relay in its place.
func (p *Peer) replaceable() bool {
	return slices.ContainsFunc(p.node.checkups.findings.Load().verdicts, func(verdict health.Verdict) bool {
		return verdict.Relay == p.Remote.Name && verdict.Replaceable
	})
}

var noReport = &health.Report{}

func (p *Peer) healthReport() *health.Report {
	if report := p.health.Load(); report != nil && !p.Removed() {
		return report
	}
	return noReport
}

// connections is a node's peers, sorted by what they are to it.
type connections struct{ remoteRelays, localRelays, hosts []health.Peer }

func (n *Node) readConnections(now time.Duration, peers []*Peer) (all connections) {
	for _, p := range peers {
		if p.Removed() {
			continue
		}
		gauges := p.Gauges(now)
		each := health.Peer{
			Name: p.Remote.Name, Site: p.Remote.Site, Incarnation: p.Remote.Incarnation,
			Reading: gauges.Reading, Late: gauges.Late, Report: p.health.Load(),
			PilingUp: gauges.RemoteBacklogged, FallingBehind: gauges.RemoteBacklogged && !p.catchingUp,
		}
		p.catchingUp = false
		p.unstalled = p.stalled && !gauges.Stalled
		p.stalled = gauges.Stalled
		switch {
		case p.Remote.Role == Relay && p.Local():
			all.localRelays = append(all.localRelays, each)
		case p.Remote.Role == Relay:
			all.remoteRelays = append(all.remoteRelays, each)
		case p.Remote.Role == Host:
			all.hosts = append(all.hosts, each)
		}
	}
	return all
}

// tickHealth tells the next checkup which peers feed this node and which sessions are still catching up, and acts on the last one.
func (c *Copy) tickHealth(now time.Duration) {
	c.Node.checkups.tickSteps.Add(1)
	for _, in := range c.Inbound {
		if in.Receiver.State() != feed.CaughtUp {
			in.Peer.catchingUp = true
		}
		if in.Receiver.State() != feed.Opening {
			in.Peer.believedUntil = now + health.SymptomTimeout(c.Options.Target)
		}
	}
	for _, out := range c.Outbound {
		if out.Peer.unstalled && out.Region == nil {
			out.Sender.RepeatMarks()
		}
	}
}

// checkUp follows the copies' ticks.
func (n *Node) checkUp(now time.Duration, peers []*Peer) {
	h, self := &n.checkups, n.options.Self.Name
	for _, p := range peers {
		p.unstalled = false
	}
	if now < h.next {
		return
	}
	h.next = now + checkupEvery
	delete(h.relays, self)
	relays := slices.Sorted(maps.Keys(h.relays))
	clear(h.relays)

	all := n.readConnections(now, peers)
	if h.budgetLowered.Swap(false) {
		h.judge.Excuse(now + budget.Window + 2*health.SymptomTimeout(n.options.Target))
	}
	if h.sick.Load() || slices.Contains(h.findings.Load().suspected, self) {
		h.judge.Excuse(now + health.SymptomTimeout(n.options.Target)) // a sick sender sees its own faults in whichever relay it feeds
	}
	h.judge.Step(now, all.remoteRelays)
	process := *h.process.Load()
	process.Supply.Short = n.ration.BehindWithin(now, health.ShortFor)
	process = process.Told(all.localRelays)
	h.neighbourhood.SetSlowdown(process.Slowdown)
	h.neighbourhood.SetSupply(process.Supply)
	h.neighbourhood.Observe(now, relays, all.localRelays)

	report := &health.Report{Siblings: relays, Trouble: h.trouble(now, all.remoteRelays), Process: process}
	report.SendsWell = health.SendsWell(all.remoteRelays, all.localRelays)
	report.Complaints = h.neighbourhood.Complaints(now, self, all.hosts)
	report.Ready = n.isReady(now)
	found := &findings{verdicts: h.judge.Verdicts(), stuck: h.neighbourhood.Stuck()}
	found.notices = h.neighbourhood.Bypassed(self)
	for _, verdict := range found.verdicts {
		report.Verdicts = append(report.Verdicts, verdict.Relay)
	}
	report.Hearsay, found.suspected = suspects(now, append(slices.Clip(relays), self), peers)

	found.report = h.findings.Load().report
	if !report.Equal(found.report) {
		found.report = report
	}
	h.findings.Store(found)
	n.padConnections(now, peers, slices.Contains(found.suspected, self))
	limitPadding(self, peers)
}

func (h *checkups) trouble(now time.Duration, remoteRelays []health.Peer) health.Cause {
	severity := health.Absent
	if health.SendsSlowly(remoteRelays) {
		severity = health.Present
	}
	h.sendsSlowly.Observe(now, severity)
	switch {
	case h.paused.Load():
		return health.Paused
	case h.sendsSlowly.Lasts():
		return health.SlowToSend
	}
	return health.Well
}

// isReady reports whether the node could import each of its partitions, and answer for it. One model
// is enough, since another may be late on every relay alike.
func (n *Node) isReady(now time.Duration) bool {
	ready := slices.Clone(n.Models())
	for c := range n.Copies {
		var status CopyStatus
		c.RLock()
		c.Policy.Describe(now, &status)
		c.RUnlock()
		n.checkups.tickSteps.Add(1)
		if !status.MayImport || status.NotReady != nil {
			ready = slices.DeleteFunc(ready, func(model partition.Model) bool { return model == c.ID.Model })
		}
	}
	return len(ready) > 0
}

// suspects returns which of a region's relays some sender has found sick: as this node has heard from the
// senders themselves, and with what other relays have heard. Only the first is passed on, or a rumour would never die.
//
// Any relay of a linked region may connect and name a relay. It counts as a sender only while it feeds this node.
func suspects(now time.Duration, relays []string, peers []*Peer) (firstHand, all []string) {
	for _, name := range relays {
		direct, indirect := false, false
		for _, p := range peers {
			switch {
			case p.Remote.Role == Host:
			case p.Local():
				indirect = indirect || slices.Contains(p.healthReport().Hearsay, name)
			case p.Remote.Role == Origin || now < p.believedUntil:
				direct = direct || slices.Contains(p.healthReport().Verdicts, name)
			}
		}
		if direct {
			firstHand = append(firstHand, name)
		}
		if direct || indirect {
			all = append(all, name)
		}
	}
	return firstHand, all
}

// padConnections loads the connections that the judge is probing, with half as many streams as their site has. A relay
// that has been found sick also pads its pings to its siblings: with no rows to send, it would hide a loss of large packets.
func (n *Node) padConnections(now time.Duration, peers []*Peer, suspected bool) {
	for _, p := range peers {
		if p.Remote.Role != Relay {
			continue
		}
		streams := 0
		if p.Local() && suspected {
			streams = 1
		} else if !p.Local() && n.checkups.judge.Probes(now, p.Remote.Name) {
			streams = max(1, streamsTo(now, p.Remote.Site, peers)/2)
		}
		p.SetPadding(streams)
	}
}

// limitPadding tells the senders that have found this relay sick how fast they may probe it. A relay that imports nothing has little
// share of the way back, and reads only as much as it can acknowledge with that. It would fail every faster probe, however well it was.
func limitPadding(self string, peers []*Peer) {
	const leftForPings = 0.2
	probes := func(p *Peer) bool { return !p.Local() && slices.Contains(p.healthReport().Verdicts, self) }
	probers := map[string]float64{}
	for _, p := range peers {
		if probes(p) {
			probers[p.Remote.Site]++
		}
	}
	for _, p := range peers {
		limit := 0.0
		if probes(p) {
			limit = (1 - leftForPings) * budget.Intake * p.Rate() / probers[p.Remote.Site]
		}
		p.LimitPadding(limit)
	}
}

func streamsTo(now time.Duration, site string, peers []*Peer) (streams int) {
	for _, p := range peers {
		if p.Remote.Site == site {
			streams += p.Gauges(now).Streams
		}
	}
	return streams
}
