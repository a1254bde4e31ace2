package priority

import (
	"iter"
	"math/bits"
)

// deadlines holds waiting rows by age, and reserves for the oldest the share of
// the link that they need. It reserves as little and as late as is safe, since
// the rows that reach a deadline are those that hardly anyone reads.
type deadlines struct {
	calendar      // by period of birth
	bound    tick // zero if there is none
	// margin is how long before the deadline rows leave, if the link has room for that; see margin.go.
	margin tick

	// bytes is the size of the rows in each of the calendar's periods, and olderBytes of all before.
	bytes      []int64
	olderBytes int64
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
	// keptInAHurry is the same while a restarted host waits for the oldest rows. The other hosts are serving meanwhile.
	keptInAHurry = 1.0 / 6
	// mostForMargin is the largest share that rows get for the margin alone.
	mostForMargin = 3.0 / 4
)

func newDeadlines(owner keyed, bound tick) deadlines {
	span := min(max(bound, ticksInTarget), 15*ticksInTarget)
	periods := 1 << bits.Len64(uint64(span>>periodShift))
	return deadlines{calendar: newCalendar(owner, periods), bound: bound, bytes: make([]int64, periods), planned: longAgo, hurried: longAgo}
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

func periodOf(born tick) int64 { return int64(born >> periodShift) }

// add files a row, as one of so many.
func (d *deadlines) add(ticket Ticket, born tick, bytes uint32, rows int) {
	period := periodOf(born)
	for old := d.latest - d.size + 1; old <= min(d.latest, period-d.size); old++ {
		d.olderBytes += d.bytes[d.place(old)]
		d.bytes[d.place(old)] = 0
	}
	d.calendar.add(ticket, period, rows)
	d.resize(born, int64(bytes))
}

func (d *deadlines) resize(born tick, change int64) {
	if period := periodOf(born); d.isOlder(period) {
		d.olderBytes += change
	} else {
		d.bytes[d.place(period)] += change
	}
}

// hasLostRows reports whether some period has bytes and no entries, which only a flipped bit can bring about.
func (d *deadlines) hasLostRows() bool {
	d.settle()
	for place := range d.queues {
		if d.bytes[place] != 0 && d.queues[place].empty() {
			return true
		}
	}
	return d.olderBytes != 0 && d.older.empty()
}

// sample yields about so many rows, from each period by its bytes.
func (d *deadlines) sample(rows int64) iter.Seq[Ticket] {
	d.settle()
	total := d.olderBytes
	for _, bytes := range d.bytes {
		total += bytes
	}
	return func(yield func(Ticket) bool) {
		var sum, taken int64
		for period := d.latest - d.size; period <= d.latest; period++ {
			if d.isOlder(period) {
				sum += d.olderBytes
			} else {
				sum += d.bytes[d.place(period)]
			}
			const looksPerRow = 16
			wanted := rows * sum / max(total, 1)
			looks := looksPerRow * (wanted - taken)
			for ticket := range d.queue(period).all(&d.supply) {
				if taken >= wanted || looks == 0 {
					break
				}
				looks--
				if !d.isLive(ticket, period) {
					continue
				}
				taken++
				if !yield(ticket) {
					return
				}
			}
			taken = wanted
		}
	}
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
	if d.margin > 0 && now-oldest >= d.deadline()-d.margin {
		d.share = max(d.share, mostForMargin)
	}
	if oldest < d.hurried {
		d.share = max(d.share, 1-keptInAHurry)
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
	sum := d.olderBytes
	bytes, by = sum, oldest+limit
	rate := float32(sum) / float32(max(1, by-now))
	first := max(d.latest-d.size+1, periodOf(oldest))
	for period := first; period <= d.latest; period++ {
		sum += d.bytes[d.place(period)]
		due := tick(period)<<periodShift + limit
		if needed := float32(sum) / float32(max(1, due-now)); needed > rate {
			rate, bytes, by = needed, sum, due
		}
	}
	return bytes, by
}
