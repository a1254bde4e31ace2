package priority

import "math/bits"

// deadlines holds waiting rows by age, and reserves for the oldest the share of
// the link that they need. It reserves as little and as late as is safe, since
// the rows that reach a deadline are those that hardly anyone reads.
type deadlines struct {
	wheel      // by period of birth
	bound tick // zero if there is none

	// bytes is the size of the rows in each of the wheel's periods, and older of all before.
	bytes []int64
	older int64
	// unlisted is the size of the rows that wait outside the queue, the oldest since unlistedBorn.
	unlisted     int64
	unlistedBorn tick
	// Rows born before hurried are awaited by a host that refuses lookups meanwhile.
	hurried tick

	// share is the part of the link that is reserved, as last worked out at planned.
	share   float32
	planned tick
	// credit is the bytes that the oldest rows are owed.
	credit float32
}

const (
	// Rows born in one period of 1<<periodShift ticks count as equally old.
	periodShift = 3
	planEvery   = 4 // ticks

	// The reservation grows from nothing, when this share of the link would meet all
	// deadlines, to everything, when all of it would. A burst is thus spread
	// over the time that it has, and a link that slows down has a margin.
	calmNeed = 1.0 / 3
	// When the target is missed anyway, this share still goes by index, provided
	// that the bound is safe. A little of the link keeps most reads fresh.
	keptForHotRows = 1.0 / 8
)

func newDeadlines(bound tick) deadlines {
	span := min(max(bound, ticksInTarget), 15*ticksInTarget)
	periods := 1 << bits.Len64(uint64(span>>periodShift))
	return deadlines{wheel: newWheel(periods, 0), bound: bound, bytes: make([]int64, periods), planned: longAgo, hurried: longAgo}
}

// lastCall is the age by which a row must leave for a host that is refusing to
// become ready: that takes a margin under the bound, and the proof takes time.
func lastCall(bound tick) tick { return bound * 94 / 100 }

// deadline leaves the rest of the target for the way to the hosts.
func deadline(bound tick) tick {
	const usual = ticksInTarget * 97 / 100
	if bound == 0 {
		return usual
	}
	return min(usual, lastCall(bound))
}

func (d *deadlines) lastCall() tick { return lastCall(d.bound) }

func (d *deadlines) deadline() tick { return deadline(d.bound) }

func (d *deadlines) add(ticket Ticket, born tick, bytes uint32) {
	period := int64(born >> periodShift)
	for old := d.latest - d.size + 1; old <= min(d.latest, period-d.size); old++ {
		d.older += d.bytes[d.list(old)]
		d.bytes[d.list(old)] = 0
	}
	d.wheel.add(ticket, period)
	d.resize(born, int64(bytes))
}

func (d *deadlines) remove(ticket Ticket, born tick, bytes uint32) bool {
	held := d.wheel.remove(ticket)
	if held {
		d.resize(born, -int64(bytes))
	}
	return held
}

func (d *deadlines) resize(born tick, change int64) {
	if period := int64(born >> periodShift); period > d.latest-d.size {
		d.bytes[d.list(period)] += change
	} else {
		d.older += change
	}
}

// oldest must not be called when there are no rows.
func (d *deadlines) oldest() Ticket {
	ticket, _, _ := d.earliest()
	return ticket
}

// isDue reports whether the oldest row, born at oldest, should go next.
func (d *deadlines) isDue(now, oldest tick, bytesInTick float32) bool {
	switch age := now - oldest; {
	case age >= d.deadline() && age <= ticksInTarget:
		d.share, d.planned = 1, longAgo
	case now-d.planned < planEvery:
	case age < d.deadline():
		need := d.need(now, oldest, d.deadline()) / bytesInTick
		d.share, d.planned = within((need-calmNeed)/(1-calmNeed), 0, 1), now
	case d.bound == 0 || age < d.lastCall() && d.need(now, oldest, d.lastCall()) < (1-keptForHotRows)*bytesInTick:
		d.share, d.planned = 1-keptForHotRows, now
	default:
		d.share, d.planned = 1, now
	}
	if oldest < d.hurried {
		d.share = max(d.share, 1-keptForHotRows)
	}
	return d.share == 1 || d.credit > 0
}

// spend takes in the row that went, and whether it was due.
func (d *deadlines) spend(due bool, bytes uint32) {
	if due {
		d.credit = max(0, d.credit) - (1-d.share)*float32(bytes)
	} else {
		d.credit += d.share * float32(bytes)
	}
}

// need returns the lowest steady rate, in bytes a tick, that sends every row before it is limit old.
func (d *deadlines) need(now, oldest, limit tick) float32 {
	bytes, by := d.mostPressing(now, oldest, limit)
	return float32(bytes) / float32(max(1, by-now))
}

// mostPressing returns the bytes that set that rate, and the tick by which they must have left.
func (d *deadlines) mostPressing(now, oldest, limit tick) (bytes int64, by tick) {
	sum := d.older
	bytes, by = sum, oldest+limit
	rate := float32(sum) / float32(max(1, by-now))
	first := max(d.latest-d.size+1, int64(oldest>>periodShift))
	unlistedAt := min(max(first, int64(d.unlistedBorn>>periodShift)), d.latest)
	for period := first; period <= d.latest; period++ {
		sum += d.bytes[d.list(period)]
		if period == unlistedAt {
			sum += d.unlisted
		}
		due := tick(period)<<periodShift + limit
		if needed := float32(sum) / float32(max(1, due-now)); needed > rate {
			rate, bytes, by = needed, sum, due
		}
	}
	return bytes, by
}
