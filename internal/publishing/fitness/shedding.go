package fitness

// A slow machine can usually lead some groups. So it gives up one at a time, until its publishes no longer queue,
// and takes them back one at a time once it has served its [probation]. It is sick only if it stays slow with none, or nobody takes them.
//
// Every second of waiting adds to the queue, so this looks four times as often as the judge. The other nodes' reports could then be
// older than a burst that has hit all alike. So a node whose publishes begin to queue says so at once, and sheds no sooner than the next glance.

import (
	"slices"
	"time"
)

const (
	glanceEvery = interval / 4
	// shedPublish is the wait from which a group is worth a change of leader.
	shedPublish = 150 * time.Millisecond
	// routineCommit is how much of a [Sample.Commit] may be only the time since the last heartbeat.
	routineCommit = 200 * time.Millisecond
	// glancesToShed in a row must have found a queue, for each group that goes. That gives the last one time to move.
	// One is enough if a group has just gone, and the queue grows all the same.
	glancesToShed = 2
	// returnEvery lets a group that has come back show whether it is one too many.
	returnEvery = 5 * time.Second
)

// shedding is which groups a healthy node leaves to the others, for being slow.
type shedding struct {
	// groups are in the order in which they went. The slice is shared with reports, and never changed.
	groups []int

	// glanced is the last glance, and calm the last before those that found a queue. strained counts them, since a group last went.
	glanced, calm moment
	strained      int
	// shedAt is when a group last went.
	shedAt time.Duration
	// waited is how long the last glance found publishes to take.
	waited time.Duration

	probation probation
	// nextReturnAt is the earliest time for another group to come back.
	nextReturnAt time.Duration
	// wasSlow says that the node has been found sick for its speed, and has not recovered since.
	wasSlow bool
}

type moment struct {
	at   time.Duration
	work Work
}

func (m moment) paceSince(before moment) Pace { return m.work.paceSince(before.work, m.at-before.at) }

// Glance takes each sample between steps. It returns a report to replace the last one, or nil,
// and says whether the other nodes should hear of it at once. It calls others only if it needs their reports.
func (j *Judge) Glance(now time.Duration, sample Sample, others func() map[string]*Report) (report *Report, isUrgent bool) {
	s, present := &j.shedding, moment{now, sample.Work}
	if now-s.glanced.at < glanceEvery {
		return nil, false
	}
	pace, previous, before := present.paceSince(s.glanced), s.glanced, s.waited
	// A very slow node finishes nothing in so short a time, so what is still waiting counts too.
	pace.Publish = max(pace.Publish, sample.Commit-sample.Excused-routineCommit)
	if pace.Publish == 0 && s.strained > 0 && now-s.glanced.at < interval {
		return nil, false
	}
	worsensAfterShedding := s.shedAt == s.glanced.at && pace.Publish > before
	s.glanced, s.waited = present, pace.Publish
	if s.strained++; pace.Publish <= harmlessPublish {
		s.calm, s.strained = present, 0
	} else if pace.Publish <= shedPublish {
		s.calm, s.strained = previous, 1
	} else if now-s.calm.at > 2*interval {
		s.calm = previous // or a long queue would hide that the machine has just slowed down
	}
	if j.report == nil || s.strained == 0 {
		return nil, false
	}
	fresh := *j.report
	fresh.Vitals.Pace.Publish = pace.Publish
	isUrgent = before <= harmlessPublish
	isPressed := pace.Publish > shedPublish && (s.strained >= glancesToShed || worsensAfterShedding)
	// Shorter waits count too once they begin to add up to a verdict, which would move all its groups at once.
	symptom := j.symptoms[slowMachine]
	nearsVerdict := symptom != nil && symptom.Level() > 0 && now-s.shedAt >= interval
	if isPressed || nearsVerdict {
		own := fresh.Vitals
		own.Share = max(sample.LedShare, own.Share)
		if isPressed {
			own.Pace.Speed = present.paceSince(s.calm).Speed
		}
		isUrgent = j.shedIfSlow(now, own, sample, inOrder(others())) || isUrgent
		fresh.State, fresh.Evidence, fresh.Shed = j.state, j.evidence, s.groups
		fresh.InReserve = fresh.InReserve && s.isInReserve(now)
	}
	j.report = &fresh
	return j.report, isUrgent
}

// shedIfSlow gives up one group, or ends a trial that shows the machine to be as slow as before.
func (j *Judge) shedIfSlow(now time.Duration, own Vitals, sample Sample, peers []*Report) bool {
	s := &j.shedding
	group, found := s.nextToGo(sample)
	own.Heirless = found && slices.Contains(sample.Heirless, group)
	if found && !own.Heirless {
		own.shareToEven = sample.LedShare
	}
	isRelapse := j.state == OnTrial && s.wasSlow
	if !isRelapse && (j.state != Healthy || !found) || j.slowness.examine(own, peers).severity <= 0 {
		return false
	}
	s.strained, s.shedAt = 0, now
	if isRelapse {
		j.fallSick(now, j.slowness.evidence, true)
		return true
	}
	s.probation.begin(now)
	s.groups = append(slices.Clip(s.groups), group)
	j.log.Warn("this node's machine is slow, and it hands one group to another", "group", group, "evidence", j.slowness.evidence, "probation", s.probation.length.Round(time.Second))
	return true
}

// nextToGo prefers a group that a sound machine can take. Of those it picks the last, so that group 0, which has other duties, stays longest.
func (s *shedding) nextToGo(sample Sample) (group int, found bool) {
	kept := without(sample.Groups, s.groups)
	if movable := without(kept, sample.Heirless); len(movable) > 0 {
		kept = movable
	}
	if len(kept) == 0 {
		return 0, false
	}
	return slices.Max(kept), true
}

func without(groups, others []int) []int {
	return slices.DeleteFunc(slices.Clone(groups), func(group int) bool { return slices.Contains(others, group) })
}

// allowsTrial reports whether a sick node has served its probation, if it is sick for its speed.
func (s *shedding) allowsTrial(now time.Duration, own Vitals, peers []*Report) bool {
	isAllowed := func(group int) bool { return s.probation.allows(now, group, peers) }
	return !s.wasSlow || now >= s.probation.endsAt || slices.ContainsFunc(own.Awaited, isAllowed)
}

func (s *shedding) isInReserve(now time.Duration) bool {
	return (len(s.groups) > 0 || s.wasSlow) && s.probation.mayEndEarly(now)
}

// endTrial leaves to the others the groups that a node has yet to lead, if its machine was slow. They then come back one at a time.
func (s *shedding) endTrial(own Vitals) {
	if s.wasSlow {
		s.groups, s.wasSlow = own.Awaited, false
	}
}

// takeBack follows each step of the judge.
func (j *Judge) takeBack(now time.Duration, own Vitals, peers []*Report) {
	s := &j.shedding
	if j.state != Healthy {
		s.groups = nil // it leads none, and a trial decides when it does again
	}
	if len(s.groups) == 0 && !s.wasSlow {
		return
	}
	isSlow := j.slowness.examineAgain(own, peers).severity > 0
	if isSlow {
		s.probation.prolong(now)
	}
	for i, group := range slices.Backward(s.groups) {
		if now >= s.nextReturnAt && (!isSlow && s.probation.allows(now, group, peers) || isStranded(group, own, peers)) {
			j.log.Info("this node takes one group back", "group", group, "early", now < s.probation.endsAt, "still_slow", isSlow)
			s.groups = slices.Delete(slices.Clone(s.groups), i, i+1)
			s.nextReturnAt, s.probation.triedAt = now+returnEvery, now
			return
		}
	}
}

// isStranded reports whether a group queues on a far slower machine than this one, which wants to be rid of it too.
func isStranded(group int, own Vitals, peers []*Report) bool {
	return slices.ContainsFunc(peers, func(peer *Report) bool {
		v := peer.Vitals
		isUnwanted := slices.Contains(v.Groups, group) && (peer.State == Sick || slices.Contains(peer.Shed, group))
		isFarSlower := v.isRobbedBeside(own, muchSlower) || !own.isRobbedBeside(v, slower) && v.Pace.Speed > 0 && own.Pace.Speed >= slowerIfHeirless*v.Pace.Speed
		return isUnwanted && isFarSlower && v.Pace.Publish > max(shedPublish, own.Pace.Publish)
	})
}

// carriesLess reports whether a node leaves some of its groups to the others.
func (r *Report) carriesLess() bool { return r.State != Healthy || len(r.Shed) > 0 }
