package fitness

// A slow machine can usually lead some groups. So it gives up one at a time, until its publishes no longer queue,
// and takes them back one at a time once it is quick again. It is sick only if it stays slow with none, or nobody takes them.
//
// Every second of waiting adds to the queue, so this looks four times as often as the judge. The other nodes' reports could then be
// older than a burst that has hit all alike. So a node whose publishes begin to queue says so at once, and sheds no sooner than the next glance.

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
)

const (
	glanceEvery = interval / 4
	// shedPublish is the wait from which a group is worth a change of leader.
	shedPublish = 150 * time.Millisecond
	// glancesToShed in a row must have found such waits, for each group that goes. That gives the last one time to move.
	glancesToShed = 2
	// returnEvery lets a group that has come back show whether it is one too many.
	returnEvery = 3 * time.Second
)

// shedding is which groups a healthy node leaves to the others, for being slow.
type shedding struct {
	// groups are in the order in which they went. The slice is shared with reports, and never changed.
	groups []int

	// glanced is the last glance, and calm the last before those that found long waits, of which there have been strained.
	glanced, calm moment
	strained      int
	// shedAt is when a group last went.
	shedAt time.Duration
	// isQueueing says that the last glance found publishes to queue at all.
	isQueueing bool

	// returnAt is when a group comes back, unless the node is slow until then. It is wait after that was last so.
	returnAt, wait time.Duration
	backoff        health.Backoff
	// returnedAt is when one last came back, or zero if one has gone since.
	returnedAt time.Duration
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
	pace, wasQueueing := present.paceSince(s.glanced), s.isQueueing
	if pace.Publish == 0 && s.strained > 0 && now-s.glanced.at < interval {
		return nil, false // a slow node may finish nothing in so short a time
	}
	s.glanced, s.isQueueing = present, pace.Publish > harmlessPublish
	if s.strained++; pace.Publish <= shedPublish {
		s.calm, s.strained = present, 0
	}
	if j.report == nil || !s.isQueueing {
		return nil, false
	}
	fresh := *j.report
	fresh.Vitals.Pace.Publish = pace.Publish
	isUrgent = !wasQueueing
	// Shorter waits count too once they begin to add up to a verdict, which would move all its groups at once.
	symptom := j.symptoms[slowMachine]
	nearsVerdict := symptom != nil && symptom.Level() > 0 && now-s.shedAt >= interval
	if s.strained >= glancesToShed || nearsVerdict {
		own := fresh.Vitals
		own.Share = max(sample.LedShare, own.Share)
		if s.strained >= glancesToShed {
			own.Pace.Speed = present.paceSince(s.calm).Speed
		}
		isUrgent = j.shedIfSlow(now, own, sample.Groups, inOrder(others())) || isUrgent
		fresh.Shed = s.groups
	}
	j.report = &fresh
	return j.report, isUrgent
}

// shedIfSlow gives up the last of the groups that the node leads, so that group 0, which has other duties, goes last.
func (j *Judge) shedIfSlow(now time.Duration, own Vitals, led []int, peers []*Report) bool {
	s := &j.shedding
	kept := slices.DeleteFunc(slices.Clone(led), func(group int) bool { return slices.Contains(s.groups, group) })
	if j.state != Healthy || len(kept) == 0 || j.slowness.examine(own, peers).severity <= 0 {
		return false
	}
	if s.wait == 0 || s.returnedAt != 0 {
		s.wait, s.returnedAt = s.backoff.Next(), 0
	}
	group := slices.Max(kept)
	s.groups, s.returnAt = append(slices.Clip(s.groups), group), now+s.wait
	s.calm, s.strained, s.shedAt = s.glanced, 0, now
	j.log.Warn("this node's machine is slow, and it hands one group to another", "group", group, "evidence", j.slowness.evidence)
	return true
}

// endTrial leaves to the others the groups that a node has yet to lead, if its machine was slow. They then come back one at a time.
func (s *shedding) endTrial(now time.Duration, own Vitals) {
	if s.wasSlow {
		s.groups, s.returnAt = own.Awaited, now
		s.wait, s.wasSlow = max(s.wait, s.backoff.First), false
	}
}

// takeBack follows each step of the judge.
func (j *Judge) takeBack(now time.Duration, own Vitals, peers []*Report) {
	switch s := &j.shedding; {
	case j.state != Healthy:
		s.groups = nil // it leads none, and a trial decides when it does again
	case len(s.groups) == 0:
		if now-s.returnedAt > s.backoff.Longest {
			s.backoff.Reset()
		}
	case j.slowness.examineAgain(own, peers).severity > 0:
		s.returnAt = now + s.wait
	case now >= s.returnAt:
		last := len(s.groups) - 1
		j.log.Info("this node keeps up again, and takes one group back", "group", s.groups[last])
		s.groups, s.returnAt, s.returnedAt = s.groups[:last], now+returnEvery, now
	}
}

// carriesLess reports whether a node leaves some of its groups to the others.
func (r *Report) carriesLess() bool { return r.State != Healthy || len(r.Shed) > 0 }
