package priority

// rates is how often a row is written and read in a target. Both are positive.
// Reads are on the scale of the receiver's sampling, which cancels in the price.
type rates struct{ writes, reads float32 }

// forecast predicts the rates of waiting rows.
//
// Most rows have been seen only a few times, so their own counts say little.
// The forecast puts rows that look alike, in writes, reads and size of step,
// in one cohort, and watches what happens to that cohort next. So it does not
// assume a skew, or that reads follow writes, or that often-trained rows move
// less. It finds out, as in Robbins's empirical Bayes.
type forecast struct {
	writes    *meter // the partition's
	ReadRates        // this receiver's

	cohorts [levels * levels * stepClasses]cohort
	rolls   [levels * levels * stepClasses]roll
	updated tick
	// informed: read rates are in use. Until then, and while read rates are coming in, write rates stand in.
	informed   bool
	recallEnds tick
}

const (
	updateEvery = ticksInTarget / 40
	// cohortMemory is how many targets it takes for a cohort's past to fade.
	cohortMemory = 1.5
	// recallPause is the silence after which the read rates are taken to be complete.
	recallPause = ticksInTarget / 100
)

func newForecast(writes *meter) forecast { return forecast{writes: writes, updated: longAgo} }

// read takes in lookups of a row. row is nil unless it is waiting.
func (f *forecast) read(now tick, ref Ref, row *waiting, count float32) {
	f.add(now, ref, count)
	if row == nil {
		return
	}
	row.reads = f.reads.get(ref)
	if row.cohort != noCohort {
		f.rolls[row.cohort].reads += float64(count)
	}
}

// recall takes in a row's lookups over a span before now. They say nothing of its cohort.
func (f *forecast) recall(now tick, ref Ref, row *waiting, count float32, span tick) {
	listened := f.hear(now)
	f.reads.recall(listened, ref, count, span)
	f.addToTotal(listened, ref.Table, float64(count/span.targets())*f.totalSpan(listened))
	f.recallEnds = now + recallPause
	if row != nil {
		row.reads = f.reads.get(ref)
	}
}

// written takes in a write to a row that was already waiting.
func (f *forecast) written(row *waiting, item *Item) {
	row.writes = f.writes.get(item.Ref)
	if row.cohort != noCohort {
		f.rolls[row.cohort].writes += 1 + uint32(item.Skipped)
	}
}

// admit takes in a row that begins to wait. If it is new, the reads of whichever row had its slot are dropped.
func (f *forecast) admit(now tick, row *waiting, item *Item) {
	if item.New && f.heard() {
		f.reads.restart(f.listened(now), item.Ref)
	}
	row.writes, row.reads = f.writes.get(item.Ref), f.reads.get(item.Ref)
}

// rates returns a row's rates, and moves it to the cohort that it now belongs in.
func (f *forecast) rates(now tick, row *waiting) rates {
	listened := f.listened(now)
	r := rates{writes: f.writes.rate(now, row.writes), reads: f.reads.rate(listened, row.reads)}
	writeLevel, readLevel := level(r.writes*f.writes.coverage(now)), level(r.reads*f.reads.coverage(listened))
	f.enrol(now, row, (writeLevel*levels+readLevel)*stepClasses+cohortID(row.step))
	if writeLevel != busy {
		r.writes = f.rolls[row.cohort].learned.writes
	}
	if !f.informed {
		r.reads = r.writes
	} else if readLevel != busy {
		r.reads = f.rolls[row.cohort].learned.reads
	}
	return r
}

func (f *forecast) enrol(now tick, row *waiting, id cohortID) {
	if row.cohort == id {
		return
	}
	if row.cohort != noCohort {
		f.rolls[row.cohort].change(now, -1)
	}
	row.cohort = id
	if id != noCohort {
		f.rolls[id].change(now, +1)
	}
}

// inform reports whether read rates have just come into use, or gone out of it. The cohorts then begin again.
func (f *forecast) inform(now tick) (changed bool) {
	if informed := f.heard() && now >= f.recallEnds; informed != f.informed {
		f.informed, f.updated, changed = informed, longAgo, true
		for i := range f.cohorts {
			f.cohorts[i].reads, f.rolls[i].reads, f.rolls[i].learned.reads = evidence{}, 0, 0
		}
	}
	return changed
}

// update works out the cohorts' rates, if it is time to. It must come before
// the first call of rates. keep is how much of the past still counts.
func (f *forecast) update(now tick) (keep float64, updated bool) {
	if now-f.updated < updateEvery {
		return 1, false
	}
	keep = 1 / (1 + float64(min(now-f.updated, ticksInTarget).targets())/cohortMemory)
	f.updated = now
	listening := f.informed && now-f.lastRead < silence
	writeCoverage, readCoverage := f.writes.coverage(now), f.reads.coverage(f.listened(now))
	for id := range levels * levels {
		plain := rates{writes: countOfLevel[id/levels] / writeCoverage, reads: countOfLevel[id%levels] / readCoverage}
		family(f.cohorts[id*stepClasses:][:stepClasses]).update(f.rolls[id*stepClasses:], now, keep, listening, plain)
	}
	return keep, true
}
