package health

import (
	"math"
	"slices"
	"time"
)

// A virtual machine's host may take much of its time. A [Slowdown] does not show that, since the process's threads
// seem to have their cores. And unlike a wait for a core, it does not follow the work from one relay to the other.
//
// So a relay that is falling behind is starved, and not busy, if a sibling is left so much more CPU that it would do better with the work of both.

const (
	// A relay that imports all its partitions needs about standInCost times the CPU of one that imports half.
	standInCost = 1.6
	// A starved relay is well again only once the sibling's lead is under evenAgain.
	evenAgain = 1.3
	// A loss of less than leastTheft explains neither lead.
	leastTheft = 0.2
	// theftOver is about how far back a loss counts, and theftStep is the least change that is reported.
	theftOver = 3 * time.Second
	theftStep = 0.05
)

// ShortFor is how long one sign of a late reader makes a relay [Supply.Short]. That is well under the time that a verdict
// takes, since one stolen slice of time gives such a sign. A relay that cannot keep up gives several a second.
const ShortFor = 2 * window / 5

// Supply is the CPU that a relay's machine leaves it. The zero value is not known.
type Supply struct {
	// Cores is how many it may use, and Stolen the part of their time that the machine's host has lately taken.
	Cores, Stolen float32
	// Short: rows are waiting for the relay to take them in. It knows that seconds before its senders do, whose sockets hold as much.
	Short bool
}

// trails reports whether theft has left a sibling some times as much CPU.
func (s Supply) trails(sibling Supply, times float32) bool {
	return s.Stolen >= leastTheft && s.Stolen > sibling.Stolen && sibling.Cores*(1-sibling.Stolen) >= times*s.Cores*(1-s.Stolen) && sibling.Cores > 0
}

// robbedLike reports whether two relays are both robbed, and rows wait for the cores of one. Rows between them are then
// late through the fault of neither. Theft explains nothing while both take in at once whatever gets to them.
func (s Supply) robbedLike(sibling Supply) bool {
	return min(s.Stolen, sibling.Stolen) >= leastTheft && (s.Short || sibling.Short)
}

// withoutLateness returns a connection as it would read if its rows were on time. One on which nothing moves is still stalled.
func (p Peer) withoutLateness() Peer {
	p.FallingBehind, p.Reading.Stalled = false, p.Reading.Stalled && p.Reading.Queued == 0
	return p
}

// told returns what a relay reports. That is nothing unless it or a sibling is being robbed, since each change is sent to every peer.
func (s Supply) told(siblings []Peer) Supply {
	isRobbed := func(peer Peer) bool { return peer.Report != nil && peer.Report.Process.Supply.Stolen >= leastTheft }
	if s.Stolen < leastTheft && !slices.ContainsFunc(siblings, isRobbed) {
		return Supply{}
	}
	return s
}

// Thefts works out a process's Supply. The zero value is ready to use.
type Thefts struct {
	observed         time.Duration
	stolen, reported float64
}

// Observe takes the part of the time since the last call that was stolen. Call it about once a second.
func (t *Thefts) Observe(now time.Duration, stolen float64, cores int) Supply {
	kept := math.Exp(-float64(min(now-t.observed, longestObservation)) / float64(theftOver))
	t.observed, t.stolen = now, kept*t.stolen+(1-kept)*stolen
	if math.Abs(t.stolen-t.reported) >= theftStep {
		t.reported = t.stolen
	}
	return Supply{Cores: float32(cores), Stolen: float32(t.reported)}
}

func (r *record) supply() Supply { return r.connection.Report.Process.Supply }

// starvedBeside returns the evidence that a relay falls behind because its machine is robbed, while a sibling keeps up and is not.
func (r *record) starvedBeside(witness *record) (Evidence, bool) {
	fallsBehind := (r.supply().Short || r.connection.failing()) && !r.connection.Reading.Silent
	keepsUp := witness.state != Sick && !witness.connection.failing() && witness.connection.Report.Trouble == Well
	evidence := Evidence{Cause: Starved, Witness: witness.name, Stolen: r.supply().Stolen}
	return evidence, fallsBehind && keepsUp && r.supply().trails(witness.supply(), standInCost)
}

// staysStarved reports whether a relay under a verdict is still being robbed. Without its work it may well keep up all the same.
func (j *Judge) staysStarved(r *record) bool {
	return slices.ContainsFunc(j.siblings(r), func(sibling *record) bool { return r.supply().trails(sibling.supply(), evenAgain) })
}
