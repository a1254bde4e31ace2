package group

// While appends that some group needs are slow to be acknowledged, a node has its other work *give way*: the appends that
// no quorum waits for (need.go), and its snapshots and checkpoints (bulk.go). It goes by the time that leaders
// measure, so it need not know whether its disk, its cores or its network card is the cause.

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// promptTrip is the longest that a needed append should take. From steadyTrip up to that, the rate stays as it is.
	promptTrip, steadyTrip = 300 * time.Millisecond, 200 * time.Millisecond
	// longTrip is where the rate of a node that no group needs stops rising. It leaves room for a disk that is slow for each write, however small.
	longTrip = time.Second
	// adjustEvery has room for a heartbeat of every leader.
	adjustEvery = 2 * beatEvery
	// A node is strained for strainedFor after it has lowered its rate, and has no rate at all after waryFor.
	strainedFor, waryFor = 3 * time.Second, 20 * time.Second
	// A node that has lowered its rate overworkedAfter times is slow, and has not merely stalled. It hands over a group every reliefEvery.
	overworkedAfter, reliefEvery = 6, time.Second
	// leastRate and mostRate are in bytes a second, for one group.
	leastRate, mostRate = 32 << 10, 1 << 30
)

// giveWay finds the rate of the work that can wait. It halves that while needed appends are late, and raises it otherwise.
type giveWay struct {
	// rate is for each group, in bytes a second. It is zero, for no limit, unless the node has been late within waryFor.
	rate       int
	isStrained bool
	loweredAt  time.Duration
	// lowerings counts the times since there was last no limit. relievedAt is when the node last began to hand a group over.
	lowerings  int
	relievedAt time.Duration
	// ledLateAt is the last tick at which a group that it leads had a publish that was slow.
	ledLateAt time.Duration
	// logRate is the bytes a second that the node has lately logged.
	logRate float64

	// The rest is what has been seen since adjustedAt.
	adjustedAt time.Duration
	logged     int64
	// trips has the longest that each node has reported as a leader, and neededTrip the longest of any that was not spare.
	trips      map[string]time.Duration
	neededTrip time.Duration
	// ownWait is the longest that the log has taken over a write, while the node had entries of its own in it.
	ownWait time.Duration
}

// hear is given what came with a heartbeat.
func (w *giveWay) hear(leader string, report pacing) {
	if report.trip == 0 {
		return
	}
	if w.trips == nil {
		w.trips = map[string]time.Duration{}
	}
	w.trips[leader] = max(w.trips[leader], report.trip)
	if report.need != spare {
		w.neededTrip = max(w.neededTrip, report.trip)
	}
}

// usualTrip is the longest that most leaders have seen. A slow leader's appends are late at every follower, which says nothing of those.
func (w *giveWay) usualTrip() time.Duration {
	trips := slices.Sorted(maps.Values(w.trips))
	if len(trips) == 0 {
		return 0
	}
	return trips[(len(trips)-1)/2]
}

// delay is how late this node makes the groups that need it.
func (w *giveWay) delay(isLeading bool) time.Duration {
	if isLeading { // its own groups share its card and its cores
		return max(w.usualTrip(), w.ownWait)
	}
	return min(w.usualTrip(), w.neededTrip)
}

func (w *giveWay) adjust(now time.Duration, members int, isLeading bool) {
	elapsed := (now - w.adjustedAt).Seconds()
	w.logRate += (float64(w.logged)/elapsed - w.logRate) * min(elapsed, 1)
	switch delay, calm := w.delay(isLeading), now-w.loweredAt; {
	case delay > promptTrip && (w.rate == 0 || calm > promptTrip): // the last step needs a trip to show
		// A rate above what a group is using would limit nothing.
		inUse := int(w.logRate) / max(members, 1)
		if w.rate == 0 || w.rate > 2*inUse {
			w.rate = inUse
		}
		w.rate, w.loweredAt = max(w.rate/2, leastRate), now
		w.lowerings++
	case w.rate == 0 || delay > steadyTrip:
	case w.usualTrip() > longTrip: // no group needs the node, but one that came to would find a long queue
	case calm > waryFor && w.usualTrip() <= promptTrip:
		w.rate, w.lowerings = 0, 0
	default:
		growth, delay := 0.1, max(delay, w.usualTrip())
		if calm > time.Second || delay < promptTrip/10 { // the machine may have recovered
			growth = max(growth, 0.75*(1-delay.Seconds()/steadyTrip.Seconds()))
		}
		w.rate = min(w.rate+int(growth*float64(w.rate)), mostRate)
	}
	w.isStrained = w.rate > 0 && now-w.loweredAt < strainedFor
	w.adjustedAt, w.logged, w.neededTrip, w.ownWait = now, 0, 0, 0
	clear(w.trips)
}

func (w *giveWay) isOverworked() bool { return w.lowerings >= overworkedAfter }

// wantsRelief reports whether the node should now give a group that it leads to a member that has time.
func (w *giveWay) wantsRelief(now time.Duration) bool {
	return w.isOverworked() && w.isStrained && now-w.ledLateAt < strainedFor && now-w.relievedAt > reliefEvery
}

// report returns what goes with the response to a heartbeat.
func (w *giveWay) report() pacing { return pacing{rate: w.rate, isStrained: w.isStrained} }

// notePacing is given each of Raft's messages in any phase, since a member that is fetching must know whether it is awaited.
func (m *member) notePacing(now time.Duration, from string, envelope Message) {
	message := envelope.raft
	if kind := message.GetType(); kind != raftpb.MsgHeartbeat && kind != raftpb.MsgSnap || message.GetTo() != m.id || message.GetTerm() < m.hard.Term {
		return
	}
	if m.need = envelope.pacing.need; m.need != needed {
		m.sparedAt = now
	}
	if m.phase == running && m.admission != silent { // or else it answers nothing, however much time it has
		report := envelope.pacing
		report.trip = min(report.trip, now-m.runningSince) // it dropped the appends from before
		m.node.giveWay.hear(from, report)
	}
}

func (n *Node) tickGiveWay(now time.Duration) {
	w := &n.giveWay
	members, isLeading := 0, false
	for _, g := range n.groups {
		m := g.member
		if m == nil {
			continue
		}
		members++
		isLeading = isLeading || m.leadership != nil && now-m.leadership.proposedAt < time.Second
		if m.leadership != nil && m.unsynced > 0 && n.writingSince != 0 {
			w.ownWait = max(w.ownWait, now-n.writingSince)
		}
		if l := m.leadership; l != nil && len(l.proposals) > 0 && now-l.proposals[0].at > steadyTrip {
			w.ledLateAt = now
		}
		m.hurryIfAwaited(now)
	}
	if now-w.adjustedAt >= adjustEvery-TickEvery/2 {
		wasGivingWay := w.rate > 0
		w.adjust(now, members, isLeading)
		if isGivingWay := w.rate > 0; isGivingWay && !wasGivingWay {
			n.options.Log.Info("appends are slow to be acknowledged here, so the groups that need this node go first")
		} else if wasGivingWay && !isGivingWay {
			n.options.Log.Info("this node serves all its groups alike again")
		}
		n.bulk.rate.Store(n.bulkRate())
	}
}
