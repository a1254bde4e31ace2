package priority

// cohortID is made of a level of writes, a level of reads and a class of step.
type cohortID uint16

const (
	levels      = 9
	stepClasses = 5
	// busy is the level of a row that has events enough to speak for itself.
	busy     = levels - 1
	noCohort = ^cohortID(0)
)

var (
	levelOfCount = [...]uint8{0, 1, 2, 3, 4, 4, 5, 5, 5, 6, 6, 6, 6, 7, 7, 7, 7, 7, 7, 7}
	// countOfLevel is a first guess: a little more than was seen, so that it is never zero.
	countOfLevel = [levels]float32{0.7, 1.7, 2.7, 3.7, 5.2, 7.7, 11, 17, 30}
)

// level sorts a row by its events in all the time that its meter covers.
func level(count float32) cohortID {
	if count+0.5 >= float32(len(levelOfCount)) {
		return busy
	}
	return cohortID(levelOfCount[int(count+0.5)])
}

// cohort is what has lately happened to the waiting rows that look alike.
type cohort struct{ writes, reads evidence }

// roll is the part of a cohort that is used for each row. It is apart from the rest, so that a row meets one line of the cache.
type roll struct {
	// learned repeats the rates of the cohort's evidence.
	learned rates
	members int32
	// writes and reads are the members' events since the last update.
	writes uint32
	reads  float64
	// joined is the sum of the members' times of joining, or of the last update if that was later, less the times at which some have left since.
	// It may wrap around.
	joined tick
}

func (r *roll) change(now tick, members int32) {
	r.members += members
	r.joined += tick(members) * now
}

// takeWaited returns the targets that members have spent in the cohort since the last call.
func (r *roll) takeWaited(now tick) float64 {
	waited := tick(r.members)*now - r.joined
	r.joined += waited
	return float64(waited) / ticksInTarget
}

// evidence is some events, the time in which they could have happened, and the rate drawn from that.
// A large partition adds up more events than a float32 can count.
type evidence struct {
	events, exposure float64
	rate             float32
}

func (e *evidence) fade(keep float64, sum *evidence) {
	e.events *= keep
	e.exposure *= keep
	sum.events += e.events
	sum.exposure += e.exposure
}

// estimate leans on a prior rate as if that had been seen in so many events.
func (e *evidence) estimate(prior float32, events float64) {
	e.rate = float32((e.events + events) / (e.exposure + events/float64(prior)))
}

// family is the cohorts that differ only in step.
type family []cohort

// update has a cohort with few events lean on its family, and the family on its plain counts.
func (f family) update(rolls []roll, now tick, keep float64, listening bool, plain rates) {
	const trustInPlain, trustInFamily = 6, 30
	var writes, reads evidence
	for i := range f {
		c, r := &f[i], &rolls[i]
		waited := r.takeWaited(now)
		c.writes.exposure += waited
		if listening {
			c.reads.exposure += waited
		}
		c.writes.events, c.reads.events = c.writes.events+float64(r.writes), c.reads.events+r.reads
		r.writes, r.reads = 0, 0
		c.writes.fade(keep, &writes)
		c.reads.fade(keep, &reads)
	}
	writes.estimate(plain.writes, trustInPlain)
	reads.estimate(plain.reads, trustInPlain)
	for i := range f {
		f[i].writes.estimate(writes.rate, trustInFamily)
		f[i].reads.estimate(reads.rate, trustInFamily)
		rolls[i].learned = rates{writes: f[i].writes.rate, reads: f[i].reads.rate}
	}
}
