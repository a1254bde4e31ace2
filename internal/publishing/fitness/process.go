package fitness

import (
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
)

// finding is one second's news of one symptom.
type finding struct {
	// severity is for [health.Symptom.Observe].
	severity float64
	// evidence is for an operator. It matters only if severity is above zero.
	evidence string
}

var absent = finding{severity: health.Absent}

// wait is a delay by which a node can be judged.
type wait struct {
	name string
	of   func(Vitals) time.Duration
	// harmless is the longest that is never a symptom, however quick the other nodes are.
	harmless time.Duration
	// grave is as bad as a total stall. A shorter wait must last longer, since a burst of publishes can cause it.
	grave time.Duration
	// evidence takes the node's wait and the others'.
	evidence string
}

var waits = []wait{
	{"disk", func(v Vitals) time.Duration { return v.Disk }, harmlessDisk, 1500 * time.Millisecond,
		"writes to its disk waited %v, against %v on the other origin nodes"},
	{"commit", commitWait, harmlessCommit, 2 * time.Second,
		"publishes to its groups waited %v, against %v on the other origin nodes"},
	{"follow", func(v Vitals) time.Duration { return v.Follow }, 2 * time.Second, 5 * time.Second,
		"it was %v behind its groups' leaders and not gaining, against %v for the other origin nodes"},
}

const harmlessDisk, harmlessCommit = 200 * time.Millisecond, time.Second

// Hinders reports whether a follower, by its own account, is in no state to keep up with a leader. A group commits as quickly
// as its quicker follower. So if all of them hinder it, its waits say nothing of the leader, and none of them would lead it better.
func (r *Report) Hinders(leader *Report) bool {
	v := r.Vitals
	return r.State == Sick || v.Disk > harmlessDisk || v.Running < steady && leader.Vitals.Running >= steady ||
		v.Slowdown.FarExceeds(leader.Vitals.Slowdown) || v.isRobbedBeside(leader.Vitals, muchSlower)
}

// commitWait does not let a node that leads nothing pass for a quick leader.
func commitWait(v Vitals) time.Duration {
	if v.Share == 0 {
		return harmlessCommit
	}
	return v.Commit
}

const (
	// muchLonger is how many times the others' wait a node's own must be.
	muchLonger = 5
	// unseenWait is how much of a wait the samples can miss.
	unseenWait = 25 * time.Millisecond
)

// examine compares a node's wait with the mean of the others'. A sick node does
// not count, since its waits may be short only because it has no work.
func (w wait) examine(own Vitals, peers []*Report, overloaded bool) finding {
	var sum, count time.Duration
	for _, peer := range peers {
		if peer.State != Sick {
			sum += w.of(peer.Vitals)
			count++
		}
	}
	if count == 0 {
		return absent
	}
	ownWait, theirs := w.of(own), sum/count
	harmless := w.harmless
	if overloaded {
		harmless *= 3
	}
	if ownWait <= max(harmless, muchLonger*(theirs+unseenWait)) {
		return absent
	}
	severity := min(float64(ownWait)/float64(w.grave), health.Present)
	return finding{severity, fmt.Sprintf(w.evidence, ownWait.Round(time.Millisecond), theirs.Round(time.Millisecond))}
}

// examineRunning compares the time for which the node was not paused with the others' mean.
func examineRunning(own Vitals, peers []*Report, overloaded bool) finding {
	var others float64
	for _, peer := range peers {
		others += peer.Vitals.Running / float64(len(peers))
	}
	if others == 0 {
		return absent
	}
	// Among overloaded nodes, the one with most work is paused most. So the others must run nearly all the time, and it far less.
	if overloaded && (others < steady || own.Running > 0.6*others) {
		return absent
	}
	// A pause costs more than its length, since it also breaks leases and connections. So it counts double.
	severity := min(2*shortfall(own.Running/others, fairRatio), health.Present)
	return finding{severity, fmt.Sprintf("its process ran for only %.0f%% of the time, against %.0f%% on the other origin nodes", 100*own.Running, 100*others)}
}

// examineContact finds a node that hears the others, and hears that they answer each other, but gets no answer itself.
// A node that hears nobody cannot tell whose fault that is.
func examineContact(own Vitals, peers []*Report) finding {
	switch {
	case own.InTouch:
		return absent
	case slices.ContainsFunc(peers, func(peer *Report) bool { return peer.Vitals.InTouch }):
		return finding{health.Present, "it hears the other origin nodes, but its own messages do not get through to them"}
	}
	return finding{severity: health.Unclear}
}

// SteadyPublisher is how long a publisher must have been connected for to count in [Sample.Publishers].
// One whose large packets are lost connects, and is cut off again before then.
const SteadyPublisher = 10 * time.Second

// examinePublishers finds a node that some trainer cannot reach. No rows come, which alone would look like
// an idle trainer. But every publisher stays connected to every node, so the others have one more.
// It takes two others to agree, or a client could make all nodes sick but the one that it connected to.
func examinePublishers(own Vitals, peers []*Report) finding {
	hasNoMore := func(peer *Report) bool { return peer.Vitals.Publishers <= own.Publishers }
	if len(peers) < 2 || slices.ContainsFunc(peers, hasNoMore) {
		return finding{severity: -health.Present}
	}
	return finding{health.Present, "a trainer that stays connected to the other origin nodes cannot reach it"}
}

// tooManyDepositions is how often a node must have lately lost its groups. Once or twice can be any accident.
const tooManyDepositions = 3

// examineDepositions finds a node that keeps losing its groups and being handed them again, whatever the cause.
func examineDepositions(own int, peers []*Report) finding {
	others, leaders := 0, 0
	for _, peer := range peers {
		if peer.State != Sick {
			others, leaders = max(others, peer.Depositions), leaders+1
		}
	}
	if leaders == 0 || own < tooManyDepositions*max(others, 1) {
		return absent
	}
	return finding{health.Present, fmt.Sprintf("it lost touch with the other origin nodes, and with that its groups, %d times in a row", own)}
}
