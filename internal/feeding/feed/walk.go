package feed

import (
	"iter"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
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

// work is what is left of a step. Its unit is a look at one entry.
type work int

const (
	// defaultStep takes about two milliseconds.
	defaultStep work = 256 << 10
	// changeWork is the cost of adding or removing an entry, and queueWork that of measuring a row and queuing it.
	changeWork work = 16
	queueWork  work = 128
)

// SetStep replaces the number of entries that one step of a walk may look at. Zero keeps the default.
func (p *Partition) SetStep(entries int) {
	if entries > 0 {
		p.step = work(entries)
	}
}

// walk goes once round the tickets that a backlog had when it began. The zero value has ended.
type walk struct {
	next, end priority.Ticket
	left      int
}

// begin starts a round from where the last one stopped. So a walk that is begun again and again still comes to every entry.
func (w *walk) begin(b *backlog) {
	w.end = b.tickets.end()
	w.left = int(w.end)
}

func (w *walk) running() bool { return w.left > 0 }

func (w *walk) stop() { *w = walk{} }

// tickets yields the next tickets that are taken, until the step's work is spent. The loop's body may change the backlog.
func (w *walk) tickets(b *backlog, left *work) iter.Seq[priority.Ticket] {
	return func(yield func(priority.Ticket) bool) {
		for w.left > 0 && *left > 0 {
			if w.next >= w.end {
				w.next = 0
			}
			ticket := w.next
			w.next++
			w.left--
			*left--
			if ticket < b.tickets.end() && b.tickets.isTaken(ticket) && !yield(ticket) {
				return
			}
		}
		if w.left == 0 {
			w.stop()
		}
	}
}

// walks is the walks of one feed.
type walks struct {
	imitating, catchingUp, sweeping, queuing, shedding walk
}

// Step takes one step of the partition's walks, if it has any. Call it at every tick.
func (p *Partition) Step(now time.Duration) {
	p.LimitSharing(now)
	left := p.step
	p.continueReleasing(&left)
	for _, f := range p.feeds {
		if f.damaged() {
			p.Rows.MarkDamaged()
			return
		}
		if f.backlog.floors.Damaged() {
			f.backlog.recountFloors()
		}
		f.continueShedding(&left)
	}
	for _, f := range p.feeds {
		f.continueWalks(now, &left)
	}
}

// continueWalks goes on with the walks that a session needs, the most urgent first.
func (f *Feed) continueWalks(now time.Duration, left *work) {
	f.continueImitating(now, left)
	f.continueCatchingUp(left)
	f.continueSweeping(left)
	f.continueQueuing(now, left)
}

// guessing reports whether the belief is still being changed without proof.
func (f *Feed) guessing() bool { return f.walks.imitating.running() || f.walks.catchingUp.running() }

// Walking reports whether the next call of Next will take a step of a walk. It should then be called again soon, even if it has nothing to send.
func (s *Sender) Walking() bool {
	f := s.feed
	return f.guessing() || f.walks.sweeping.running() || f.walks.queuing.running()
}
