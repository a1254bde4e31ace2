package fitness

// Every batch has rows for every group, and a trainer's queues are bounded. So one leader that cannot keep up delays its own
// rows at first, and in the end all trainers. Its publishes never wait long enough to look like a stall.
//
// A queue alone does not show a slow machine. When all machines are equally busy, the trainers' batches gather at
// whichever is last by a hair, and its groups would only overload the next. So there must be two signs:
// its publishes queue, and it takes much longer than the others for the same work. See journal/a-slow-origin-machine.md.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
)

// Work adds up what a node has done since it started.
type Work struct {
	// Published counts the entries that it has committed and applied as leader. Publishing is the time that they took from their proposal.
	Published  int64
	Publishing time.Duration
	// Arrived counts trainers' requests, and Arriving is the time that they took from their sending until they could be proposed.
	Arrived  int64
	Arriving time.Duration
	// Led counts the bytes that it has applied as leader.
	Led int64
	// Followed counts the bytes that it has applied as a follower, and Following is the time for which it was applying them.
	// That work is the same on every node, whether or not it leads other groups.
	Followed  int64
	Following time.Duration
}

// Pace is how quickly a node has worked in one interval.
type Pace struct {
	// Publish is the mean time of a publish to the groups that it leads, or zero if there was no entry.
	Publish time.Duration
	// Load is the bytes a second that it applied as a follower, and Led those as leader.
	Load, Led float64
	// Speed is those bytes over the time that they took. It is zero if the load was too light to tell.
	Speed float64
}

// leastLoad is in bytes a second. Below it, the time of an entry depends on cold caches more than on the machine.
const leastLoad = 1 << 20

func (w Work) paceSince(before Work, elapsed time.Duration) Pace {
	bytes := float64(w.Followed - before.Followed)
	pace := Pace{Load: bytes / elapsed.Seconds(), Led: float64(w.Led-before.Led) / elapsed.Seconds()}
	if entries := w.Published - before.Published; entries > 0 {
		pace.Publish = (w.Publishing - before.Publishing) / time.Duration(entries)
		pace.Publish += (w.Arriving - before.Arriving) / time.Duration(max(w.Arrived-before.Arrived, 1))
	}
	if took := w.Following - before.Following; took > 0 && pace.Load >= leastLoad {
		pace.Speed = bytes / took.Seconds()
	}
	return pace
}

const (
	// A node is slow if its work takes muchSlower times as long as the others'. It stays so down to slower times.
	muchSlower = 1.4
	slower     = 1.2
	// Among nodes whose cores are all full, one must be this much slower again. Equal nodes on one core have differed by 4.4 times.
	slowerAmongOverloaded = 5
	// And this much if its groups could only go to machines that have no room either.
	slowerIfHeirless = 2
	// Its publishes queue if they take queueing times as long as the others', and longer than harmlessPublish.
	queueing        = 3
	harmlessPublish = 50 * time.Millisecond
	// A slow node is tried again once the load has fallen to this part of the one that was too much for it.
	lighterLoad = 0.6
)

// IsSuspect reports whether a node's machine is slow or has lately been, or its publishes queue, so that it is the last to be given another's group. The report may be nil.
func (r *Report) IsSuspect() bool {
	return r != nil && (r.carriesLess() || r.Vitals.Pace.Publish > shedPublish || r.Vitals.isRobbedBeside(Vitals{}, muchSlower))
}

// busier is less than what one more group adds to a node that leads three.
const busier = 1.1

// HasLessRoomThan reports whether one node is known to be a worse heir than another: it alone is suspect,
// or else it is clearly busier, for a slower machine or for more groups. Either report may be nil.
func (r *Report) HasLessRoomThan(other *Report) bool {
	switch {
	case r == nil || other == nil:
		return false
	case r.IsSuspect() != other.IsSuspect():
		return r.IsSuspect()
	}
	return r.Vitals.Pace.Speed > 0 && other.Vitals.Pace.Speed > 0 && r.Vitals.Pace.effort() >= busier*other.Vitals.Pace.effort()
}

// isRobbedBeside reports whether a machine's host alone makes it so many times as slow as another.
// Unlike its speed, that does not depend on how many groups it leads, nor on whether its work fits in a time slice.
func (v Vitals) isRobbedBeside(other Vitals, times float64) bool {
	return 1-other.Stolen >= times*(1-v.Stolen)
}

// effort is in proportion to how busy a node is. A byte costs its leader about twice what it costs a follower.
func (p Pace) effort() float64 { return max(p.Load+2*p.Led, leastLoad) / p.Speed }

// slowMachine names the symptom of [slowness].
const slowMachine = "slow machine"

// slowness finds a node whose machine is too slow for its groups.
type slowness struct {
	// outdoneBy is the other nodes' pace when this one's publishes last queued. That was before its groups slowed them.
	outdoneBy Pace
	evidence  string
}

// examine judges a node that leads.
func (s *slowness) examine(own Vitals, peers []*Report) finding {
	usual, known := usualVitals(peers)
	if !known || own.Pace.Speed == 0 {
		return absent
	}
	// However many are unwell, a stand-in may pass on its extra groups. That only evens the load.
	if manyAreUnwell(peers) && own.shareToEven <= usual.Share {
		return absent
	}
	// More groups can make a machine slower at everything, so one that stands in for another must be slower in proportion.
	extraWork := max(own.Share/usual.Share, 1)
	limit := muchSlower * extraWork
	if usual.Slowdown.IsSevere() && isOverloaded(own, peers) {
		limit *= slowerAmongOverloaded
	}
	if own.Heirless {
		limit *= slowerIfHeirless
	}
	isSlow := usual.Pace.Speed >= limit*own.Pace.Speed || own.isRobbedBeside(usual, muchSlower)
	queues := own.Pace.Publish > max(harmlessPublish, queueing*usual.Pace.Publish)
	if !isSlow || !queues {
		return absent
	}
	s.outdoneBy = usual.Pace
	s.evidence = fmt.Sprintf("its machine is slow: the same work took %.1f times as long as on the other origin nodes, and publishes queued for it",
		usual.Pace.Speed/own.Pace.Speed)
	if own.isRobbedBeside(usual, slower) {
		s.evidence += fmt.Sprintf("; its host took %.0f%% of its time, against %.0f%%", 100*own.Stolen, 100*usual.Stolen)
	}
	return finding{health.Present, s.evidence}
}

// examineAgain judges a node that has given up its groups for being slow. It has no publishes to go by, and a trial
// would hold up all trainers once more. So it waits until its machine is quicker, or the load is lighter.
func (s *slowness) examineAgain(own Vitals, peers []*Report) finding {
	usual, known := usualVitals(peers)
	if !known || own.Pace.Speed == 0 || usual.Pace.Load < lighterLoad*s.outdoneBy.Load {
		return absent
	}
	isSlow := s.outdoneBy.Speed >= slower*own.Pace.Speed
	// What little work it has now may fit in a time slice, and look quick, on cores that other programs keep busy.
	waitsForCores := own.Slowdown >= muchSlower*max(usual.Slowdown, 1)
	if !isSlow && !waitsForCores && !own.isRobbedBeside(usual, slower) {
		return absent
	}
	return finding{health.Present, s.evidence}
}

// manyAreUnwell reports whether over a third of the peers have given up their groups. The rest can then spare no more.
// Those that only serve a probation do not count, since they come back as soon as they are needed.
func manyAreUnwell(peers []*Report) bool {
	unwell := 0
	for _, peer := range peers {
		if peer.carriesLess() && !peer.InReserve {
			unwell++
		}
	}
	return 3*unwell > len(peers)
}

// usualVitals returns the medians of the healthy nodes that lead under load. It takes two, so that one is never left with all groups.
func usualVitals(peers []*Report) (usual Vitals, known bool) {
	var leaders []Vitals
	for _, peer := range peers {
		if v := peer.Vitals; !peer.carriesLess() && v.Share > 0 && v.Pace.Speed > 0 {
			leaders = append(leaders, v)
		}
	}
	if len(leaders) < 2 {
		return Vitals{}, false
	}
	usual.Pace = Pace{
		Publish: median(leaders, func(v Vitals) time.Duration { return v.Pace.Publish }),
		Load:    median(leaders, func(v Vitals) float64 { return v.Pace.Load }),
		Speed:   median(leaders, func(v Vitals) float64 { return v.Pace.Speed }),
	}
	usual.Share = median(leaders, func(v Vitals) float64 { return v.Share })
	usual.Stolen = median(leaders, func(v Vitals) float64 { return v.Stolen })
	usual.Slowdown = median(leaders, func(v Vitals) health.Slowdown { return v.Slowdown })
	return usual, true
}

// median takes the lower of two middle values.
func median[T cmp.Ordered](all []Vitals, of func(Vitals) T) T {
	var values []T
	for _, v := range all {
		values = append(values, of(v))
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
