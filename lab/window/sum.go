package window

import "time"

// Sum adds up the counters of several machines, whose clocks are each off by up to
// clockError. Each counts from zero, and stands still outside its samples.
//
// A sum of readings lies between the true sums at the earliest and the latest moment
// that any of them may date from, so the true sum passed it in between. Doubt about
// clocks thus widens the samples, and [Check] turns that into doubt about the peak.
func Sum(counters [][]Sample, clockError time.Duration) (sums []Sample) {
	cursors := make([]cursor, len(counters))
	for i, samples := range counters {
		cursors[i].samples = samples
	}
	for at, more := nextMoment(cursors, time.Duration(-1<<62)); more; at, more = nextMoment(cursors, at) {
		sum := Sample{Before: at, After: at}
		for i := range cursors {
			part := cursors[i].nearest(at)
			sum = Sample{Before: min(sum.Before, part.Before), After: max(sum.After, part.After), Bytes: sum.Bytes + part.Bytes}
		}
		sum.Before, sum.After = sum.Before-clockError, sum.After+clockError
		if len(sums) == 0 || sum.middle() > sums[len(sums)-1].middle() {
			sums = append(sums, sum)
		}
	}
	return sums
}

// cursor moves forward through one counter's samples.
type cursor struct {
	samples []Sample
	passed  int // the samples up to the present moment
}

func (c *cursor) advance(to time.Duration) {
	for c.passed < len(c.samples) && c.samples[c.passed].middle() <= to {
		c.passed++
	}
}

func (c *cursor) nearest(at time.Duration) Sample {
	switch c.advance(at); c.passed {
	case 0:
		return Sample{Before: at, After: at}
	case len(c.samples):
		return Sample{Before: at, After: at, Bytes: c.samples[c.passed-1].Bytes}
	}
	earlier, later := c.samples[c.passed-1], c.samples[c.passed]
	if at-earlier.middle() <= later.middle()-at {
		return earlier
	}
	return later
}

// nextMoment returns when every running counter has been read again, so that one
// machine's stall shows as a gap. If none is running, it is when the next one starts.
func nextMoment(cursors []cursor, at time.Duration) (next time.Duration, more bool) {
	var running bool
	for i := range cursors {
		c := &cursors[i]
		c.advance(at)
		if c.passed == len(c.samples) {
			continue
		}
		switch read := c.samples[c.passed].middle(); {
		case c.passed > 0 && (!running || read > next):
			next, running = read, true
		case !running && (!more || read < next):
			next = read
		}
		more = true
	}
	return next, more
}
