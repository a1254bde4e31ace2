package priority

import (
	"math/bits"
	"time"
)

// scheduler is the Priority policy. Pop asks four parts in turn:
//
//  1. heatBuckets, if the receiver is past the bound and so is not being read;
//  2. deadlines, for as much of the link as the oldest rows need;
//  3. undoing, the rows that a rollback has restored;
//  4. turns, which hold each row until its index reaches the price.
//
// Invariant: a waiting row is either in a heat bucket, or in both deadlines and turns.
type scheduler struct {
	planner *Planner
	now     tick
	lastPop tick
	// pricedAt is when the price was last guessed.
	pricedAt tick

	rows        byTicket[waiting]
	count       int
	deadlines   deadlines
	turns       calendar
	heatBuckets heatBuckets
	undoing     []Ticket
	damaged     bool

	norms  norms
	price  price
	margin margin

	// demand is what Demand last worked out, at demandedAt.
	demand     Demand
	demandedAt tick

	forecast forecast
}

const (
	// No turn is filed further ahead than recheckWithin, since prices and rates move.
	recheckWithin = ticksInTarget / 4
	// A queue that has not been popped for so long has lost its session or its link.
	// It only records rows, and works out their turns when it wakes.
	dormantAfter = ticksInTarget / 10
	// maxMoves bounds the rows that one Pop may file again, and maxStale the stale turns that it drops for each.
	maxMoves, maxStale = 1024, 16
	// oldestBirth keeps an age within the bits that packed has for it.
	oldestBirth = 1 << 30
	// A row may leave late by one part in turnTolerance of its wait, which spares filing it again.
	// The loss is of second order, since at its turn a row is worth just what it costs.
	turnTolerance = 16
)

func newScheduler(planner *Planner) *scheduler {
	q := &scheduler{planner: planner, lastPop: longAgo, demandedAt: longAgo, forecast: newForecast(&planner.writes)}
	q.deadlines = newDeadlines(byBirth{q}, planner.tick(planner.bound))
	q.turns = newCalendar(byTurn{q}, 2*recheckWithin)
	q.heatBuckets.calendar = newCalendar(byHeat{q}, bucketCount)
	return q
}

func (q *scheduler) advance(now time.Duration) { q.now = max(q.now, q.planner.tick(now)) }

func (q *scheduler) dormant() bool { return q.now-q.lastPop > dormantAfter }

func (q *scheduler) Put(now time.Duration, ticket Ticket, item Item) {
	q.advance(now)
	q.noteUndoing(ticket, &item)
	born := min(q.now, max(q.planner.tick(item.Born), q.now-oldestBirth))
	row, bytes := q.row(ticket), uint32(max(1, item.Bytes))
	if row == nil {
		row = q.rows.add(ticket)
		*row = waiting{table: item.Table, born: uint32(born), bytes: bytes, cohort: noCohort}
		q.admit(ticket, row, &item)
		return
	}
	row.move(&item)
	q.forecast.written(row, &item)
	if row.place >= inRecovery {
		row.bytes = bytes
		q.putInBucket(ticket, row)
		return
	}
	was := q.born(row)
	q.deadlines.resize(was, -int64(row.bytes))
	row.born, row.bytes = uint32(min(was, born)), bytes
	if periodOf(born) < periodOf(was) {
		q.deadlines.add(ticket, born, bytes, q.count)
	} else {
		q.deadlines.resize(was, int64(bytes))
	}
	q.reconsider(ticket, row)
}

// admit takes in a row that was not waiting. While there is no price, its turn is now, and is checked once there is one.
func (q *scheduler) admit(ticket Ticket, row *waiting, item *Item) {
	q.count++
	row.move(item)
	row.step = q.norms.of(row).stepClass(row.drift)
	q.forecast.admit(q.now, row, item)
	turn := q.now
	if q.hasPrice() {
		turn = max(turn, q.turn(row))
	}
	q.file(ticket, row, turn)
	q.deadlines.add(ticket, q.born(row), row.bytes, q.count)
}

func (q *scheduler) hasPrice() bool { return q.price.known() && !q.dormant() }

// reconsider follows news of a row, and moves it up if its turn is now clearly earlier.
// If its turn is later, that is found out when the row comes first.
//
// The row may go among the overdue, or the hottest would wait behind all of those.
func (q *scheduler) reconsider(ticket Ticket, row *waiting) {
	if row == nil || row.place >= inRecovery || !q.hasPrice() {
		return
	}
	earliest := min(q.now, max(tick(q.turns.cursor), q.born(row)))
	turn := max(earliest, q.turn(row))
	if turn+(turn-q.born(row))/turnTolerance < q.filedAt(row.place) {
		q.file(ticket, row, turn)
	}
}

// latestTurn is when a row is looked at again, however far off its turn seems. That is soon while
// the price and the cohorts are young, as after a change of leader, since their first figures are poor.
func (q *scheduler) latestTurn() tick {
	return q.now + min(max(q.now-q.pricedAt, updateEvery), recheckWithin)
}

// file puts a row in turns.
func (q *scheduler) file(ticket Ticket, row *waiting, turn tick) {
	turn = q.rounded(turn)
	row.place = placeOfTurn(turn)
	q.turns.add(ticket, int64(turn), q.count)
}

// rounded returns where a turn is filed. The further off a turn is the more it is rounded,
// so that rows are added to about a hundred queues at any time, whose ends stay in the cache.
func (q *scheduler) rounded(turn tick) tick {
	turn = min(turn, q.latestTurn())
	if ahead := turn - q.now; ahead > 0 {
		grain := tick(1) << bits.Len64(uint64(ahead/(2*turnTolerance)))
		turn = (turn + grain/2) &^ (grain - 1)
	}
	return turn
}

// hasMovedBack reports whether the row that comes first should be filed again, and not sent.
//
// That must take it clearly further back. When a link gains room, every row's turn is far off until the price has fallen.
// Rows would then come first again and again, none would leave in its turn, and so the price would never fall.
func (q *scheduler) hasMovedBack(filed, turn tick) bool {
	nearlyLatest := q.now + (q.latestTurn()-q.now)*7/8
	return filed < nearlyLatest && min(turn, q.rounded(turn)) > max(filed, q.now)
}

func (q *scheduler) Read(now time.Duration, ref Ref, ticket Ticket, count float32) {
	q.advance(now)
	row := q.row(ticket)
	q.forecast.read(q.now, ref, row, within(count, 0, mostEvents))
	q.reconsider(ticket, row)
}

func (q *scheduler) Recall(now time.Duration, ref Ref, ticket Ticket, count, span float32) {
	q.advance(now)
	row := q.row(ticket)
	q.forecast.recall(q.now, ref, row, within(count, 1, 1e9), tick(within(span*ticksInTarget, shortestWindow/4, longestWindow)))
	q.reconsider(ticket, row)
}

// Hurry takes in a little more, since the marks that date a frontier are some way apart.
func (q *scheduler) Hurry(now time.Duration) {
	q.deadlines.hurried = q.planner.tick(now) + ticksInTarget/50
}

func (q *scheduler) Heard() bool { return q.forecast.heard() }

func (q *scheduler) Shares(ref Ref) (ofRow, ofTable float64, known bool) {
	return q.forecast.Shares(ref)
}

// Remove leaves the row's entries in the calendars, where they are now stale.
func (q *scheduler) Remove(ticket Ticket) {
	row := q.row(ticket)
	if row == nil {
		return
	}
	if row.place >= inRecovery {
		q.heatBuckets.count--
	} else {
		q.deadlines.resize(q.born(row), -int64(row.bytes))
	}
	q.forecast.enrol(q.now, row, noCohort)
	q.rows.remove(ticket)
	q.count--
}

func (q *scheduler) Trim() (bytes int64) {
	q.damaged = q.damaged || q.deadlines.hasLostRows()
	if q.count == 0 {
		q.turns.clear()
		q.deadlines.clear()
		q.undoing = nil
	}
	if q.heatBuckets.count == 0 {
		q.heatBuckets.clear()
	}
	return q.rows.trim() + q.turns.trim() + q.deadlines.trim() + q.heatBuckets.trim()
}

func (q *scheduler) Damaged() bool { return q.damaged }

func (q *scheduler) Prefetch(tickets []Ticket) { q.rows.prefetch(tickets) }

func (q *scheduler) PrefetchRows(table uint32, slots []uint32) {
	q.forecast.reads.prefetch(table, slots)
}

func (q *scheduler) Pop(now time.Duration, bytesPerSecond float64) (Choice, bool) {
	q.advance(now)
	if q.forecast.inform(q.now) || q.dormant() {
		q.price = price{}
	}
	q.lastPop = q.now
	if q.count == 0 {
		return Choice{}, false
	}
	if keep, updated := q.forecast.update(q.now); updated {
		q.norms.fade(keep)
		q.deadlines.margin = q.margin.adjust(q.planner.wantedMargin())
	}
	ticket, found := q.nextInRecovery()
	if !found {
		ticket, found = q.choose(float32(bytesPerSecond) * q.planner.tickSeconds)
	}
	if !found {
		q.damaged = true
		return Choice{}, false
	}
	row := q.row(ticket)
	choice := Choice{Ticket: ticket, Table: row.table, Bytes: row.bytes}
	q.Remove(ticket)
	return choice, true
}

// oldest returns the row that has waited longest, of those that are not in recovery.
func (q *scheduler) oldest() (ticket Ticket, born tick, found bool) {
	ticket, found = q.deadlines.first()
	if !found {
		return 0, 0, false
	}
	return ticket, q.born(q.row(ticket)), true
}

// choose returns the next row for a receiver that is being read.
func (q *scheduler) choose(bytesInTick float32) (ticket Ticket, found bool) {
	ticket, born, found := q.oldest()
	if !found {
		return 0, false
	}
	if !q.price.known() {
		q.pricedAt = q.now
		q.price.start(q.now, q.guessPrice(q.row(ticket)))
	}
	due := q.deadlines.isDue(q.now, born, bytesInTick)
	if restored, found := q.chooseUndoing(born, due); found {
		return restored, true
	}
	if !due {
		ticket = q.nextInTurn(ticket)
	}
	row := q.row(ticket)
	q.deadlines.spend(due, row.bytes)
	q.learnFrom(row, due)
	return ticket, true
}

// learnFrom takes in a row as it leaves.
func (q *scheduler) learnFrom(row *waiting, due bool) {
	age, rates := (q.now - q.born(row) + 1).targets(), q.forecast.rates(q.now, row)
	q.norms.of(row).observe(row.drift, age, rates)
	q.margin.addStaleness(rates.reads*q.planner.table(row.table).weight, age)
	if due {
		q.margin.addLoss(q.index(row), row.bytes, age, q.price.value, q.deadlines.deadline().targets())
	}
}

// nextInTurn returns the row whose turn comes first, even if that is not yet.
// A turn was worked out at an older price, so it is checked before it is taken.
// If many in a row have moved, as after a long sleep, it settles for fallback.
func (q *scheduler) nextInTurn(fallback Ticket) Ticket {
	for range maxMoves {
		ticket, filed, found := q.turns.firstWithin(maxStale)
		if !found {
			continue
		}
		q.turns.dropFirst()
		row := q.row(ticket)
		turn := q.turn(row)
		if q.hasMovedBack(tick(filed), turn) {
			q.file(ticket, row, turn)
			continue
		}
		// The price is steered by the turn as filed, so that the queue itself runs on time.
		// If it ran late, every urgent row would wait behind the overdue.
		if filed != longAgo {
			turn = tick(filed)
		}
		q.price.steer(q.now, q.born(row), turn)
		return ticket
	}
	return fallback
}

func (q *scheduler) turn(row *waiting) tick {
	return q.born(row) + tick(q.index(row).reaches(q.price.value)*ticksInTarget+0.5)
}

func (q *scheduler) index(row *waiting) index {
	weightPerByte := q.planner.table(row.table).weight / float32(row.bytes)
	age := (q.now - q.born(row)).targets()
	return newIndex(q.forecast.rates(q.now, row), weightPerByte, age, q.norms.of(row).headStart(row))
}
