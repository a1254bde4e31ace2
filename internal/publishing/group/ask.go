package group

// Members question each other all the time, because answers also spread memberships and say who is up and warm.
// Other nodes are asked sparingly. There are many more of those: with 24 nodes, each has a seat in one group of eight.

import (
	"slices"
	"time"
)

const (
	askEagerly = 100 * time.Millisecond
	askIdly    = 500 * time.Millisecond
	// askAsOutsider is how often a node without a seat refreshes what it knows of a group.
	askAsOutsider = 10 * time.Second
)

func (g *group) ask(now time.Duration) {
	if now < g.askAt {
		return
	}
	g.askAt = g.node.rhythm.askAt
	if g.member == nil && g.waiting == "" {
		g.askFromOutside(now)
		return
	}
	if g.needsAnswers() {
		g.askAt = now + askEagerly
	}
	widely := now >= g.askWidelyAt && g.mayHaveMoved(now)
	if widely {
		g.askWidelyAt = now + askIdly
	}
	q, members := g.question(now), g.presumedMembership()
	for _, node := range g.node.options.Nodes {
		if widely || members.seatOf(node) >= 0 {
			g.sendQuestion(node, q)
		}
	}
}

// needsAnswers reports whether the node cannot play its part until it has heard more.
func (g *group) needsAnswers() bool {
	m := g.member
	if g.waiting != "" || m.last.compare(m.floor) < 0 {
		return true
	}
	return m.leadership != nil && m.rowCheck.loaded
}

// mayHaveMoved reports whether the group may be working on nodes that are not known here.
func (g *group) mayHaveMoved(now time.Duration) bool {
	if g.waiting != "" || g.member.leader == 0 {
		return true
	}
	return !slices.ContainsFunc(g.known.Seats[:], func(s seat) bool { return g.seated(now, s.Node) })
}

// askFromOutside is for a node that has no seat. It need not watch for one: see askBack.
func (g *group) askFromOutside(now time.Duration) {
	members := g.presumedMembership().Seats
	hasLostTrack := !g.informed || !slices.ContainsFunc(members[:], func(s seat) bool {
		a, answered := g.answers[s.Node]
		return answered && now-a.at < askAsOutsider+absence && a.Last.Index > founding.Index
	})
	for _, s := range members[:seats] {
		lacksFitness := g.node.toldFitness[s.Node] != g.node.fitness
		if hasLostTrack || lacksFitness || now-g.answers[s.Node].at > askAsOutsider {
			g.sendQuestion(s.Node, g.question(now))
		}
	}
	if hasLostTrack { // any node may know more, so they are asked in turn
		nodes := g.node.options.Nodes
		g.sendQuestion(nodes[(g.number+int(now/askIdly))%len(nodes)], g.question(now))
	}
}

// askBack follows a question from a node that knows a newer membership. That is how a node hears that it has been given a seat.
func (g *group) askBack(now time.Duration, from string, q *question) {
	if g.member == nil && q.Seen.newerThan(g.known) {
		g.sendQuestion(from, g.question(now))
	}
}

// presumedMembership is the newest that is known, or else the one that the group would be founded with.
func (g *group) presumedMembership() membership {
	if g.known.Generation == 0 {
		return foundingMembership(g.node.foundingSeats[g.number])
	}
	return g.known
}

func (g *group) question(now time.Duration) *question {
	// Two nodes that kept passing on different runs of a third would each look like news, and the group would never be checked.
	if g.vouches() || g.isIncoming() || g.seatless() {
		g.alsoRestarted = nodeRun{}
	}
	q := &question{Start: g.node.start, At: now, RequestedID: g.requestedID, Seen: g.known, AlsoRestarted: g.alsoRestarted, Room: g.node.room}
	if q.Room != roomUnknown {
		q.Spare = g.node.spare
	}
	if m := g.member; m != nil {
		q.Silent = m.admission == silent
		q.Log, q.Subject = m.proof.excerpt(), m.proof.subject()
		if !m.overruled() { // as in requiredCommit
			q.Landmark = m.condition.Landmark
		}
	}
	return q
}

func (g *group) sendQuestion(node string, q *question) {
	if node != g.name() {
		g.node.send(node, Message{Group: g.number, question: g.node.withFitness(node, q)})
	}
}

// ClockReading is what the clocks of one run of another node read, at some moment after AskedAt on this node's.
type ClockReading struct {
	Node                string
	Run                 uint64
	AskedAt, Read, Wall time.Duration
}

// AskForClocks has Options.HeardClock called soon, by asking every other node, once a tick.
// A check of the clock waits for each node that has answered lately, and in an election those without a seat do too.
func (n *Node) AskForClocks(now time.Duration) {
	g := n.groups[int(now/TickEvery)%len(n.groups)]
	if n.err != nil || now < n.askForClocksAt || g.busy != "" {
		return
	}
	n.askForClocksAt = now + TickEvery
	for _, node := range n.options.Nodes {
		g.sendQuestion(node, g.question(now))
	}
}
