package priority

import (
	"time"

	"github.com/larkfeed/freshet/internal/storage/paged"
)

// scheduler is the Priority policy. Pop asks three parts in turn:
//
//  1. heatBuckets, if the receiver is past the bound and so is not being read;
//  2. deadlines, for as much of the link as the oldest rows need;
//  3. turns, which hold each row until its index reaches the price.
//
// Invariant: a waiting row is either in a heat bucket, or in both deadlines and turns.
type scheduler struct {
	planner *Planner
	now     tick
	lastPop tick

	rows        paged.Array[waiting] // by ticket
	count       int
	end         Ticket // above every ticket that is waiting
	deadlines   deadlines
	turns       wheel
	heatBuckets heatBuckets

	forecast forecast
	norms    norms
	price    price

	// demand is what Demand last worked out, at demandedAt.
	demand     Demand
	demandedAt tick
}

// waiting is a row in the backlog. With its places in two lists it takes 48 bytes.
type waiting struct {
	Ref
	born  uint32 // the low bits of a tick
	bytes uint32
	// drift is how far the row has moved from the receiver's value, by its measure.
	drift   float32
	cohort  cohortID
	step    uint8 // the size class of its first write
	measure measure
	// writes and reads are copies from the meters, so that a look at its turn needs nothing else of the row.
	writes, reads window
}

const (
	// No turn is filed further ahead than recheckWithin, since prices and rates move.
	recheckWithin = ticksInTarget / 4
	// A queue that has not been popped for so long has lost its session or its link.
	// It only records rows, and works out their turns when it wakes.
	dormantAfter = ticksInTarget / 10
	// maxMoves bounds the rows that one Pop may refile or putInBucket.
	maxMoves = 64
	// oldestBirth keeps an age within the bits that waiting has for it.
	oldestBirth = 1 << 30
)

func newScheduler(planner *Planner) *scheduler {
	q := &scheduler{
		planner:    planner,
		lastPop:    longAgo,
		demandedAt: longAgo,
		deadlines:  newDeadlines(planner.tick(planner.bound)),
		turns:      newWheel(2*recheckWithin, bucketCount),
		forecast:   newForecast(&planner.writes),
	}
	q.heatBuckets = heatBuckets{lists: &q.turns.lists, first: q.turns.spare()}
	return q
}

func (q *scheduler) advance(now time.Duration) { q.now = max(q.now, q.planner.tick(now)) }

func (q *scheduler) dormant() bool { return q.now-q.lastPop > dormantAfter }

func (q *scheduler) row(ticket Ticket) *waiting { return q.rows.At(uint32(ticket)) }

func (q *scheduler) born(row *waiting) tick { return q.now - tick(uint32(q.now)-row.born) }

func (q *scheduler) Put(now time.Duration, ticket Ticket, item Item) {
	q.advance(now)
	row, bytes := q.row(ticket), uint32(max(1, item.Bytes))
	born := min(q.now, max(q.planner.tick(item.Born), q.now-oldestBirth))
	if !q.turns.holds(ticket) {
		q.count, q.end = q.count+1, max(q.end, ticket+1)
		*row = waiting{Ref: item.Ref, born: uint32(born), bytes: bytes, cohort: noCohort}
		row.move(item)
		row.step = q.norms.of(row).stepClass(row.drift)
		q.deadlines.add(ticket, born, bytes)
		q.forecast.admit(q.now, row, item.New)
		q.schedule(ticket, row)
		return
	}
	row.move(item)
	q.forecast.written(row)
	if !q.deadlines.holds(ticket) {
		row.bytes = bytes
		q.putInBucket(ticket, row)
		return
	}
	if was := q.born(row); born < was {
		q.deadlines.remove(ticket, was, row.bytes)
		q.deadlines.add(ticket, born, bytes)
		row.born = uint32(born)
	} else {
		q.deadlines.resize(was, int64(bytes)-int64(row.bytes))
	}
	row.bytes = bytes
	q.schedule(ticket, row)
}

func (q *scheduler) Read(now time.Duration, ref Ref, ticket Ticket, count float32) {
	row := q.listen(now, ticket)
	q.forecast.read(q.now, ref, row, within(count, 0, mostEvents))
	if row != nil && q.deadlines.holds(ticket) {
		q.schedule(ticket, row)
	}
}

func (q *scheduler) Expect(born time.Duration, bytes int64) {
	q.deadlines.unlistedBorn, q.deadlines.unlisted = q.planner.tick(born), bytes
}

// Hurry takes in a little more, since the marks that date a frontier are some way apart.
func (q *scheduler) Hurry(now time.Duration) {
	q.deadlines.hurried = q.planner.tick(now) + ticksInTarget/50
}

func (q *scheduler) Heard() bool { return q.forecast.heard() }

func (q *scheduler) Shares(ref Ref) (ofRow, ofTable float64, known bool) {
	return q.forecast.Shares(ref)
}

func (q *scheduler) Recall(now time.Duration, ref Ref, ticket Ticket, count, span float32) {
	row := q.listen(now, ticket)
	q.forecast.recall(q.now, ref, row, within(count, 1, 1e9), tick(within(span*ticksInTarget, shortestWindow/4, longestWindow)))
	if row != nil && q.deadlines.holds(ticket) {
		q.schedule(ticket, row)
	}
}

// listen prepares for news of a row's lookups, and returns the row if it is waiting.
func (q *scheduler) listen(now time.Duration, ticket Ticket) *waiting {
	q.advance(now)
	if ticket == NoTicket || !q.turns.holds(ticket) {
		return nil
	}
	return q.row(ticket)
}

func (q *scheduler) Remove(ticket Ticket) {
	if !q.turns.remove(ticket) {
		return
	}
	row := q.row(ticket)
	if !q.deadlines.remove(ticket, q.born(row), row.bytes) {
		q.heatBuckets.count--
	}
	q.forecast.enrol(q.now, row, noCohort)
	q.count--
}

func (q *scheduler) Trim(end Ticket) {
	q.end = min(q.end, end)
	q.rows.Trim(uint32(end))
	q.turns.trim(end)
	q.deadlines.trim(end)
}

func (q *scheduler) PrefetchRow(ref Ref) { q.forecast.reads.prefetch(ref) }

func (q *scheduler) Prefetch(ticket Ticket) {
	q.rows.Prefetch(uint32(ticket))
	q.turns.prefetch(ticket)
	q.deadlines.prefetch(ticket)
}

// lookAhead is called as a row's turn is looked at. It asks for the rest of what
// the next row needs, and for enough of the one after to do the same then.
func (q *scheduler) lookAhead(ticket Ticket) {
	if next, found := q.turns.after(ticket); found {
		if later, found := q.turns.after(next); found {
			q.Prefetch(later)
		}
		q.deadlines.prefetchNeighbours(next)
	}
}

func (q *scheduler) Pop(now time.Duration, bytesPerSecond float64) (Ticket, bool) {
	q.advance(now)
	if q.forecast.inform(q.now) || q.dormant() {
		q.price = price{}
	}
	q.lastPop = q.now
	if q.count == 0 {
		return 0, false
	}
	if keep, updated := q.forecast.update(q.now); updated {
		q.norms.fade(keep)
	}
	ticket, recovering := q.nextInRecovery()
	if !recovering {
		ticket = q.choose(float32(bytesPerSecond * q.planner.tickLength.Seconds()))
	}
	q.Remove(ticket)
	return ticket, true
}

// choose returns the next row for a receiver that is being read.
func (q *scheduler) choose(bytesInTick float32) Ticket {
	ticket := q.deadlines.oldest()
	oldest := q.row(ticket)
	if !q.price.known() {
		q.price.start(q.now, q.guessPrice(oldest))
	}
	due := q.deadlines.isDue(q.now, q.born(oldest), bytesInTick)
	if !due {
		ticket = q.nextInTurn(ticket)
	}
	row := q.row(ticket)
	q.deadlines.spend(due, row.bytes)
	q.norms.of(row).observe(row.drift, (q.now - q.born(row) + 1).targets(), q.forecast.rates(q.now, row))
	return ticket
}

// nextInTurn returns the row whose turn comes first, even if that is not yet.
// A turn was worked out at an older price, so it is checked before it is taken.
// If many in a row have moved, as after a long sleep, it settles for fallback.
func (q *scheduler) nextInTurn(fallback Ticket) Ticket {
	for range maxMoves {
		ticket, filed, _ := q.turns.earliest()
		q.lookAhead(ticket)
		row := q.row(ticket)
		turn := q.turn(row)
		if min(turn, q.now+recheckWithin) > max(tick(filed), q.now) {
			q.file(ticket, turn)
			continue
		}
		q.price.steer(q.now, q.born(row), max(turn, tick(filed)))
		return ticket
	}
	return fallback
}

// schedule gives a row its turn, or one that will be checked as soon as there is a price.
func (q *scheduler) schedule(ticket Ticket, row *waiting) {
	switch {
	case q.price.known() && !q.dormant():
		q.file(ticket, q.turn(row))
	case !q.turns.holds(ticket):
		q.file(ticket, q.now)
	}
}

// file puts a row in turns. One that was there already may go among the overdue,
// or each write and read would send it to the back of them, and the hottest would never leave.
func (q *scheduler) file(ticket Ticket, turn tick) {
	earliest := q.now
	if q.turns.remove(ticket) {
		earliest = min(q.now, max(tick(q.turns.cursor), q.born(q.row(ticket))))
	}
	q.turns.add(ticket, int64(min(max(turn, earliest), q.now+recheckWithin)))
}

func (q *scheduler) turn(row *waiting) tick {
	return q.born(row) + tick(q.index(row).reaches(q.price.value)*ticksInTarget+0.5)
}

func (q *scheduler) index(row *waiting) index {
	weightPerByte := q.planner.table(row.Table).weight / float32(row.bytes)
	age := (q.now - q.born(row)).targets()
	return newIndex(q.forecast.rates(q.now, row), weightPerByte, age, q.norms.of(row).headStart(row))
}
