package expiry

import (
	"cmp"
	"slices"
	"time"
)

// longestSilence is several of a mirror's reports.
const longestSilence = 15 * time.Second

// Roster has the mirrors that train a table. Only group 0's Clock has any.
//
// A dead mirror's rows look like idle ids, so the table's clocks stop while a mirror is missing: it is silent, and one that ran
// beside it goes on. Once only later ones do, the job has been restarted without it, as by a reshard, and it is forgotten.
// If all are silent and a plain publisher goes on, all are missing.
// journal/bugs/1250-expired-rows-and-restarts.md has the reasons.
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
}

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
	trainedAt          time.Duration
}

// NewRollCall must be called after the leader's term has begun.
func NewRollCall(now time.Duration) *RollCall { return &RollCall{began: now, lastJoining: now} }

// NoteTraining takes the time of the table's latest publish, by any writer.
func (c *RollCall) NoteTraining(at time.Duration) { c.trainedAt = at }

// Take returns the writers that are missing, and the roster that the log should have. That is a new revision if it differs.
func (c *RollCall) Take(now time.Duration, clock Clock, reports map[string]Report) (missing []string, next Roster) {
	logged, patience := clock.Roster, min(longestPause(clock.TTL), longestSilence)
	isRunning := func(m Mirror) bool {
		report := reports[m.Writer]
		return report.Trains && report.Epoch == m.Epoch && now-report.At <= patience
	}
	// Nobody is forgotten until every mirror has had the time to find a new leader.
	hasListened := now-c.began > patience
	var newest, oldestRunning uint64
	listed, lastHeard := map[string]uint64{}, c.began
	for _, m := range logged.Mirrors {
		listed[m.Writer], newest = m.Epoch, max(newest, m.Joined)
		lastHeard = max(lastHeard, reports[m.Writer].At)
		if isRunning(m) {
			oldestRunning = min(cmp.Or(oldestRunning, m.Joined), m.Joined)
		}
	}

	var mirrors, outlived []Mirror
	for _, m := range logged.Mirrors {
		report, wasHeard := reports[m.Writer]
		switch {
		case wasHeard && (report.Epoch > m.Epoch || report.Epoch == m.Epoch && !report.Trains):
			continue // it has been replaced, or closed
		case isRunning(m):
			if report.At > c.lastJoining {
				m.Saw = max(m.Saw, newest)
			}
		case oldestRunning == 0 && c.trainedAt <= lastHeard+patience: // All are silent, and the clock stands by itself.
		case oldestRunning <= m.Saw:
			missing = append(missing, m.Writer)
		case hasListened:
			outlived = append(outlived, m)
			continue
		}
		mirrors = append(mirrors, m)
	}
	if len(missing) > 0 { // One of those may have run beside them, and be only paused or cut off.
		mirrors = append(mirrors, outlived...)
	}

	revision := logged.Revision + 1
	for writer, report := range reports {
		m := Mirror{Writer: writer, Epoch: report.Epoch, Joined: revision, Saw: revision}
		if epoch, isListed := listed[writer]; isRunning(m) && (!isListed || m.Epoch > epoch) {
			mirrors, c.lastJoining = append(mirrors, m), now
		}
	}
	slices.SortFunc(mirrors, func(a, b Mirror) int { return cmp.Compare(a.Writer, b.Writer) })
	if slices.Equal(mirrors, logged.Mirrors) {
		return missing, logged
	}
	return missing, Roster{revision, mirrors}
}
