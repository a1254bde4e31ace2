package expiry

import (
	"cmp"
	"slices"
	"time"
)

const (
	// longestSilence is several of a mirror's reports.
	longestSilence = 15 * time.Second
	// longestStop is for how long some of a job's mirrors may train on while it is being stopped. Kubernetes gives them 30 s.
	longestStop = 45 * time.Second
	// mostClosed bounds the closed mirrors that a roster remembers.
	mostClosed = 64
)

// Roster has the mirrors that train a table. Only group 0's Clock has any.
//
// A dead mirror's rows look like idle ids, so the table's clocks stop while a mirror is missing: it is silent, and the table goes on without it.
// A silent mirror is forgotten only if it stopped together with its job, and a new job has begun, as after a reshard.
// journal/who-a-ttl-waits-for.md has the reasons.
type Roster struct {
	Revision uint64
	// Mirrors are in order of Writer. The slice is only ever replaced.
	Mirrors []Mirror `json:",omitempty"`
}

// Mirror is one epoch of a writer.
type Mirror struct {
	Writer string
	Epoch  uint64
	// Joined is the revision that listed it. It is known to have outlived every joining up to the revision Saw.
	Joined, Saw uint64
	State       MirrorState `json:",omitempty"`
}

// MirrorState is what the log knows of a mirror's end. Any mirror that reports again is Open.
type MirrorState string

const (
	// Open is a mirror that runs, or may have stopped together with its job.
	Open MirrorState = ""
	// Closed has ended on purpose. It stays listed so that its publisher's next mirror is not taken for a new job.
	Closed MirrorState = "closed"
	// LeftBehind is silent, and one that ran beside it has trained on. It stays missing, whatever becomes of that one.
	LeftBehind MirrorState = "left behind"
)

// Report is the last that a leader of group 0 has heard from a writer's mirror.
type Report struct {
	Epoch uint64
	At    time.Duration
	// Trains is false if the mirror does not have the table, or has been closed on purpose.
	Trains bool
}

// Enrol returns the clock with a roster, unless that was made from another than the clock's.
func (c Clock) Enrol(roster Roster) Clock {
	if roster.Revision == c.Roster.Revision+1 {
		c.Roster = roster
	}
	return c
}

// Without returns the next revision, which lacks some writers. One that reports again joins anew.
func (r Roster) Without(writers []string) Roster {
	stay := slices.DeleteFunc(slices.Clone(r.Mirrors), func(m Mirror) bool { return slices.Contains(writers, m.Writer) })
	return Roster{r.Revision + 1, stay}
}

// RollCall keeps one table's Roster for one leader of group 0, on that node's monotonic clock.
type RollCall struct {
	// The leader has been listening since began. No mirror has joined after lastJoining.
	began, lastJoining time.Duration
	// trainedAt is that of the last roll call, so it is earlier than any report that has come since.
	trainedAt time.Duration
}

// NewRollCall must be called after the leader's term has begun.
func NewRollCall(now time.Duration) *RollCall { return &RollCall{began: now, lastJoining: now} }

// Take returns the writers that are missing, and the roster that the log should have. That is a new revision if it differs.
// trainedAt is when anyone last trained the table, or zero. It must have been read before the reports.
func (c *RollCall) Take(now, trainedAt time.Duration, clock Clock, reports map[string]Report) (missing []string, next Roster) {
	logged := clock.Roster
	patience, stopping := min(longestPause(clock.TTL), longestSilence), min(longestPause(clock.TTL), longestStop)
	isRunning := func(m Mirror) bool {
		report := reports[m.Writer]
		return report.Trains && report.Epoch == m.Epoch && now-report.At <= patience
	}
	// Nobody is forgotten until every mirror has had the time to find a new leader.
	hasListened := now-c.began > patience
	var newest uint64
	var running []Mirror
	listed := map[string]uint64{}
	for _, m := range logged.Mirrors {
		listed[m.Writer], newest = m.Epoch, max(newest, m.Joined)
		if isRunning(m) {
			running = append(running, m)
		}
	}

	revision := logged.Revision + 1
	var joining, mirrors, succeeded []Mirror
	for writer, report := range reports {
		m := Mirror{Writer: writer, Epoch: report.Epoch, Joined: revision, Saw: revision}
		if epoch, isListed := listed[writer]; isRunning(m) && (!isListed || m.Epoch > epoch) {
			joining = append(joining, m)
		}
	}
	for _, m := range logged.Mirrors {
		report, wasHeard := reports[m.Writer]
		// A report from an earlier term may have been overtaken at another leader.
		isCurrent := wasHeard && report.Epoch == m.Epoch && report.At >= c.began
		silentSince := c.began
		if isCurrent {
			silentSince = report.At
		}
		isPeer := func(other Mirror) bool { return other.Joined <= m.Saw }
		// A peer that has been killed counts as running for a while, so training after its last report may be the next job's.
		trainsOn := func(other Mirror) bool {
			return isPeer(other) && silentSince+stopping < c.trainedAt && c.trainedAt <= reports[other.Writer].At
		}
		switch {
		case wasHeard && report.Epoch > m.Epoch:
			continue // it has been restarted
		case isRunning(m):
			m.State = Open
			if report.At > c.lastJoining {
				m.Saw = max(m.Saw, newest)
			}
		case m.State == Closed || isCurrent && !report.Trains:
			m.State = Closed
		case m.State == LeftBehind || slices.ContainsFunc(running, trainsOn):
			m.State, missing = LeftBehind, append(missing, m.Writer)
		case slices.ContainsFunc(running, isPeer):
			missing = append(missing, m.Writer)
		case len(running)+len(joining) == 0: // The whole job is silent, which matters only if the clock would run.
			if trainedAt > silentSince+patience {
				missing = append(missing, m.Writer)
			}
		case hasListened && len(running) > 0:
			succeeded = append(succeeded, m)
			continue
		}
		mirrors = append(mirrors, m)
	}
	if len(missing) > 0 { // One of those may have run beside them, and be only paused or cut off.
		mirrors = append(mirrors, succeeded...)
	}
	c.trainedAt = trainedAt
	if len(joining) > 0 {
		c.lastJoining = now
	}
	mirrors = withoutLongClosed(append(mirrors, joining...))
	slices.SortFunc(mirrors, func(a, b Mirror) int { return cmp.Compare(a.Writer, b.Writer) })
	if slices.Equal(mirrors, logged.Mirrors) {
		return missing, logged
	}
	return missing, Roster{revision, mirrors}
}

// withoutLongClosed drops the oldest closed mirrors beyond mostClosed.
func withoutLongClosed(mirrors []Mirror) []Mirror {
	slices.SortStableFunc(mirrors, func(a, b Mirror) int { return cmp.Compare(b.Saw, a.Saw) })
	closed := 0
	return slices.DeleteFunc(mirrors, func(m Mirror) bool {
		if m.State == Closed {
			closed++
		}
		return m.State == Closed && closed > mostClosed
	})
}
