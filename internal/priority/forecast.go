package priority

// forecast predicts how often a waiting row will be written and read.
//
// Most rows have been seen only a few times, so their own counts say little.
// The forecast groups waiting rows into cohorts that look alike, in writes,
// reads and size of step, and watches what then happens to each cohort. So it
// assumes nothing of skew, nor that reads follow writes, nor that often-trained
// rows move less: it finds out (Robbins's empirical Bayes).
type forecast struct {
	cohorts [levels * levels * steps]cohort
	updated tick
}

type cohortID uint16

const (
	levels   = 9
	busy     = levels - 1 // a row at this level has events enough to speak for itself
	steps    = 5
	noCohort = ^cohortID(0)
)

var (
	levelOfCount = [...]uint8{0, 1, 2, 3, 4, 4, 5, 5, 5, 6, 6, 6, 6, 7, 7, 7, 7, 7, 7, 7}
	countOfLevel = [levels]float32{0, 1, 2, 3, 4.5, 7, 10.5, 16, 30}

	forecastMemory = tune("memory", 1.5)
	priorEvents    = tune("prior", 6)
	parentEvents   = tune("parent", 30)
	priorCount     = tune("alpha", 0.7)
)

func level(count float32) cohortID {
	if count+0.5 >= float32(len(levelOfCount)) {
		return busy
	}
	return cohortID(levelOfCount[int(count+0.5)])
}

type cohort struct {
	members       int32
	counted       tick    // when waited was last brought up to date
	waited        float32 // targets that members spent here since the last update
	writes, reads tally
}

// tally is the recent events of a cohort, and the time that its members were exposed to them.
type tally struct {
	events, exposure float32
	rate             float32
}

func (c *cohort) change(now tick, members int32) {
	c.waited += float32(c.members) * (now - c.counted).targets()
	c.members += members
	c.counted = now
}

// move takes a row from one cohort to another. Either may be noCohort.
func (f *forecast) move(now tick, from, to cohortID) {
	if from == to {
		return
	}
	if from != noCohort {
		f.cohorts[from].change(now, -1)
	}
	if to != noCohort {
		f.cohorts[to].change(now, +1)
	}
}

// update works out each cohort's rates. A cohort with few events leans on
// those that differ from it only in step, and they on their plain counts.
func (f *forecast) update(now tick, writeHistory, readHistory float32, listening bool) {
	keep := 1 / (1 + min(now-f.updated, ticksInTarget).targets()/forecastMemory)
	f.updated = now
	for first := 0; first < len(f.cohorts); first += steps {
		family := f.cohorts[first : first+steps]
		var writes, reads tally
		for i := range family {
			c := &family[i]
			c.change(now, 0)
			c.writes.exposure += c.waited
			if listening {
				c.reads.exposure += c.waited
			}
			c.waited = 0
			c.writes.fade(keep, &writes)
			c.reads.fade(keep, &reads)
		}
		writes.estimate((countOfLevel[first/steps/levels]+priorCount)/writeHistory, priorEvents)
		reads.estimate((countOfLevel[first/steps%levels]+priorCount)/readHistory, priorEvents)
		for i := range family {
			family[i].writes.estimate(writes.rate, parentEvents)
			family[i].reads.estimate(reads.rate, parentEvents)
		}
	}
}

func (t *tally) fade(keep float32, sum *tally) {
	t.events *= keep
	t.exposure *= keep
	sum.events += t.events
	sum.exposure += t.exposure
}

func (t *tally) estimate(prior, priorEvents float32) {
	t.rate = (t.events + priorEvents) / (t.exposure + priorEvents/prior)
}
