package priority

// deadlines holds waiting rows by age, and says how much of the link the oldest need.
type deadlines struct {
	wheel wheel
	// bytes holds the size of the rows born in each of the last ages periods,
	// and older the size of all before.
	bytes  [ages]int64
	older  int64
	latest int64
}

const (
	ageShift = 3 // rows born in one period of 1<<ageShift ticks count as equally old
	ages     = 2 * ticksInTarget >> ageShift
)

func newDeadlines() deadlines { return deadlines{wheel: newWheel(ages), latest: longAgo} }

func (d *deadlines) add(ticket Ticket, born tick, bytes uint32) {
	d.wheel.add(ticket, int64(born>>ageShift))
	d.resize(born, int64(bytes))
}

func (d *deadlines) remove(ticket Ticket, born tick, bytes uint32) {
	if d.wheel.remove(ticket) {
		d.resize(born, -int64(bytes))
	}
}

func (d *deadlines) resize(born tick, change int64) {
	period := int64(born >> ageShift)
	if period > d.latest {
		for old := d.latest - ages + 1; old <= min(d.latest, period-ages); old++ {
			d.older += d.bytes[old&(ages-1)]
			d.bytes[old&(ages-1)] = 0
		}
		d.latest = period
	}
	if period <= d.latest-ages {
		d.older += change
	} else {
		d.bytes[period&(ages-1)] += change
	}
}

func (d *deadlines) oldest() (Ticket, bool) {
	ticket, _, found := d.wheel.earliest()
	return ticket, found
}

// need returns the lowest steady rate, in bytes a tick, that sends every row
// before it is limit old. oldest is when the oldest row was born.
func (d *deadlines) need(now, oldest, limit tick) (rate float32) {
	sum := d.older
	if sum > 0 {
		rate = float32(sum) / float32(max(1, oldest+limit-now))
	}
	for period := max(d.latest-ages+1, int64(oldest>>ageShift)); period <= d.latest; period++ {
		sum += d.bytes[period&(ages-1)]
		rate = max(rate, float32(sum)/float32(max(1, tick(period)<<ageShift+limit-now)))
	}
	return rate
}
