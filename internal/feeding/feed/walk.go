package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/backlog"
)

// A backlog may have millions of entries, and commits, lookups and pings all wait for the copy's lock.
// So whatever concerns every entry is a walk, of which one call does one bounded step. The call that begins
// a walk takes the first step, which for a short backlog is all of it. [Partition.Step] and [Sender.Next] take the rest.
//
//	walk         begun by    what waits for its end
//	imitating    Imitate     a session's Start
//	catching up  Open        a session's Start
//	sweeping     DropTable   a session's rows
//	queuing      Open        nothing: rows that are queued already may leave
//	shedding     Settle      nothing
//	releasing    Close       nothing
//
// The first two change the belief without proof. That is safe only ahead of a comparison: an entry
// that was forgotten after its range had been compared would be a change that the frontier passes.

const (
	// defaultStep takes about two milliseconds.
	defaultStep backlog.Work = 256 << 10
	// queueWork is the cost of measuring a row and queuing it.
	queueWork backlog.Work = 128
)

// SetStep replaces the number of entries that one step of a walk may look at. Zero keeps the default.
func (p *Partition) SetStep(entries int) {
	if entries > 0 {
		p.step = backlog.Work(entries)
	}
}

// walks is the walks of one feed.
type walks struct {
	imitating, catchingUp, sweeping, queuing backlog.Walk
}

// Step takes one step of the partition's walks, if it has any. Call it at every tick.
func (p *Partition) Step(now time.Duration) {
	p.LimitSharing(now)
	left := p.step
	p.backlogs.Step(&left)
	for _, f := range p.feeds {
		if f.damaged() {
			p.Rows.MarkDamaged()
			return
		}
		f.backlog.RepairFloors()
	}
	for _, f := range p.feeds {
		f.continueWalks(now, &left)
	}
}

// continueWalks goes on with the walks that a session needs, the most urgent first.
func (f *Feed) continueWalks(now time.Duration, left *backlog.Work) {
	f.continueImitating(now, left)
	f.continueCatchingUp(left)
	f.continueSweeping(left)
	f.continueQueuing(now, left)
}

// guessing reports whether the belief is still being changed without proof.
func (f *Feed) guessing() bool { return f.walks.imitating.Running() || f.walks.catchingUp.Running() }

// Walking reports whether the next call of Next will take a step of a walk. It should then be called again soon, even if it has nothing to send.
func (s *Sender) Walking() bool {
	f := s.feed
	return f.guessing() || f.walks.sweeping.Running() || f.walks.queuing.Running()
}
