package fitness

import (
	"fmt"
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
	// evidence takes the node's wait and the others'.
	evidence string
}

var waits = []wait{
	{"disk", func(v Vitals) time.Duration { return v.Disk }, 100 * time.Millisecond,
		"writes to its disk waited %v, against %v on another origin node"},
	{"commit", func(v Vitals) time.Duration { return v.Commit }, time.Second,
		"publishes to its groups waited %v, against %v on another origin node"},
	{"follow", func(v Vitals) time.Duration { return v.Follow }, 2 * time.Second,
		"it was %v behind its groups' leaders and not gaining, against %v for another origin node"},
}

const (
	// muchLonger is how many times another node's wait a node's own must be.
	muchLonger = 5
	// unseenWait is how much of a wait the samples can miss.
	unseenWait = 25 * time.Millisecond
)

// examine compares a node's wait with that of the quickest other node. A sick one does
// not count, since its waits may be short only because it has no work.
func (w wait) examine(own Vitals, peers []*Report) finding {
	ownWait := w.of(own)
	for _, peer := range peers {
		theirs := w.of(peer.Vitals)
		if peer.State != Sick && ownWait > w.harmless && ownWait > muchLonger*(theirs+unseenWait) {
			return finding{health.Present, fmt.Sprintf(w.evidence, ownWait.Round(time.Millisecond), theirs.Round(time.Millisecond))}
		}
	}
	return absent
}

// examineRunning compares the time for which the node was not paused with the others' mean.
func examineRunning(own Vitals, peers []*Report) finding {
	var others float64
	for _, peer := range peers {
		others += peer.Vitals.Running / float64(len(peers))
	}
	if others == 0 {
		return absent
	}
	// A pause costs more than its length, since it also breaks leases and connections. So it counts double.
	severity := min(2*shortfall(own.Running/others, fairRatio), health.Present)
	return finding{severity, fmt.Sprintf("its process ran for only %.0f%% of the time, against %.0f%% on the other origin nodes", 100*own.Running, 100*others)}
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
