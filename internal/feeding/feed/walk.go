package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/backlog"
	"github.com/larkfeed/freshet/internal/model/row"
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
//	evicting     Settle      nothing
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

// walks is the walks that change one feed's belief. The queuing walk is its order's.
type walks struct {
	feed                            *Feed
	imitating, catchingUp, sweeping backlog.Walk
	// evicting lets the rows overflow whose floor is under evictsBelow.
	evicting    backlog.Walk
	evictsBelow row.Version
	// imitated is the backlog that is being imitated, and caughtUpTo the frontier that was last given to catchUp.
	imitated   *backlog.Backlog
	caughtUpTo row.Version
}

// Step takes one step of the partition's walks, if it has any. Call it at every tick.
func (p *Partition) Step(now time.Duration) {
	p.LimitSharing(now)
	p.trimOldBlocks(now)
	p.maybeEndEpoch(now)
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
		f.walks.step(now, &left)
		f.interrupted.expire(now)
	}
}

// imitate begins to copy another backlog's entries.
func (w *walks) imitate(other *backlog.Backlog) {
	w.imitated = other
	w.imitating.Begin(other)
	left := w.feed.partition.step
	w.continueImitating(0, &left) // a new feed is on standby, and so has no use for the time
}

// step goes on with the walks that a session needs, the most urgent first.
func (w *walks) step(now time.Duration, left *backlog.Work) {
	w.continueImitating(now, left)
	w.continueCatchingUp(left)
	w.continueSweeping(left)
	w.feed.order.continueQueuing(now, left)
	w.continueEvicting(left)
}

// guessing reports whether the belief is still being changed without proof.
func (w *walks) guessing() bool { return w.imitating.Running() || w.catchingUp.Running() }

func (w *walks) continueImitating(now time.Duration, left *backlog.Work) {
	if w.imitated == nil {
		return
	}
	theirs := w.imitated
	for ticket := range w.imitating.Tickets(theirs, left) {
		entry := theirs.At(ticket)
		if theirs.IsOrphan(ticket) || entry.Floor < w.caughtUpTo {
			continue
		}
		*left -= backlog.ChangeWork
		// A row that has changed since this feed began has an entry already, which knows nothing of the earlier change.
		if own, pending := w.feed.backlog.Get(entry.Ref); pending && own.Floor <= entry.Floor {
			continue
		}
		w.feed.forget(entry.Ref)
		adopted := w.feed.order.added(w.feed.backlog.Copy(theirs, ticket), entry.Ref)
		if !w.feed.order.standby {
			*left -= queueWork
			w.feed.order.reschedule(now, adopted)
		}
	}
	if !w.imitating.Running() {
		w.imitated = nil
	}
}

// catchUp corrects a belief that is older than the receiver's own frontier. Someone else has
// sent it those rows, probably their newest values. If not, the comparison finds out.
func (w *walks) catchUp(frontier row.Version) {
	w.caughtUpTo = frontier
	w.feed.backlog.ForgetOverflowedBelow(frontier)
	w.catchingUp.Begin(w.feed.backlog)
	left := w.feed.partition.step
	w.continueCatchingUp(&left)
}

func (w *walks) continueCatchingUp(left *backlog.Work) {
	caughtUp := func() bool { return w.feed.backlog.Lowest(w.caughtUpTo) == w.caughtUpTo }
	if caughtUp() {
		w.catchingUp.Stop()
	}
	for ticket := range w.catchingUp.Tickets(w.feed.backlog, left) {
		if w.feed.backlog.At(ticket).Floor < w.caughtUpTo {
			*left -= backlog.ChangeWork
			w.feed.remove(ticket)
		}
	}
}

// beginSweeping begins to forget a dropped table's rows. The other tables keep their places in the queue.
func (w *walks) beginSweeping() {
	w.sweeping.Begin(w.feed.backlog)
	left := w.feed.partition.step
	w.continueSweeping(&left)
}

func (w *walks) continueSweeping(left *backlog.Work) {
	if w.feed.backlog.Orphans() == 0 {
		w.sweeping.Stop()
	}
	for ticket := range w.sweeping.Tickets(w.feed.backlog, left) {
		*left -= backlog.ChangeWork
		if w.feed.backlog.IsOrphan(ticket) {
			w.feed.remove(ticket)
		}
	}
}

// Walking reports whether the next call of Next will take a step of a walk. It should then be called again soon, even if it has nothing to send.
func (s *Sender) Walking() bool {
	f := s.feed
	return f.walks.guessing() || f.walks.sweeping.Running() || f.order.queuing.Running()
}
