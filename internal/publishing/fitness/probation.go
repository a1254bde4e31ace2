package fitness

// A machine that has been slow is likely to be slow again, and each relapse delays every trainer until its groups have moved.
// Leaving the groups where they are costs little while their stand-ins keep up. So a slow node must be well for a while before
// it leads more, and for longer after each relapse. See journal/remembering-slow-machines.md.

import (
	"math"
	"slices"
	"time"
)

// These describe machines and not rows, so they do not follow the staleness target.
const (
	firstProbation, longestProbation = 20 * time.Second, 15 * time.Minute
	// Each relapse makes the probation relapseFactor times as long, and it halves in each probationHalfLife without one.
	relapseFactor     = 4
	probationHalfLife = 10 * time.Minute
	// setback is what each slow second adds. So noise cannot keep a machine out that is well for over nine tenths of the time.
	setback = 10 * time.Second
	// A node that is needed serves only one neededPart of it. So a group that is too much for all its members moves ever less often.
	neededPart = 6
)

// probation says when a node whose machine was slow may lead more.
type probation struct {
	// length is zero until the machine is first slow.
	length time.Duration
	// endsAt is never more than length away. slowAt is when the machine last looked slow.
	endsAt, slowAt time.Duration
	// triedAt is when the node was last given more to lead, or zero if it has been found slow since.
	triedAt time.Duration
}

// begin follows each group that the node gives up. Those that go without any having come back are one relapse.
func (p *probation) begin(now time.Duration) {
	if p.length == 0 || p.triedAt != 0 {
		remembered := float64(p.length) * math.Exp2(-float64(now-p.triedAt)/float64(probationHalfLife))
		p.length, p.triedAt = min(max(time.Duration(relapseFactor*remembered), firstProbation), longestProbation), 0
	}
	p.endsAt, p.slowAt = now+p.length, now
}

// prolong follows each step in which the machine still looks slow.
func (p *probation) prolong(now time.Duration) {
	p.endsAt, p.slowAt = min(max(p.endsAt, now)+setback, now+p.length), now
}

func (p *probation) mayEndEarly(now time.Duration) bool { return now-p.slowAt >= p.length/neededPart }

// allows reports whether the node may lead a group again. Its record counts for little if the group is doing far worse than others.
func (p *probation) allows(now time.Duration, group int, peers []*Report) bool {
	if hasEnded := now >= p.endsAt; hasEnded || !p.mayEndEarly(now) {
		return hasEnded
	}
	usual, _ := usualVitals(peers)
	return slices.ContainsFunc(peers, func(peer *Report) bool {
		return peer.Vitals.Pace.Publish > max(shedPublish, queueing*usual.Pace.Publish) && slices.Contains(peer.Vitals.Groups, group)
	})
}
