package status

import "time"

// trendSpan is how far back a trend looks. It is a budget's window: over a
// shorter span a link may be over its budget and still keep the promise.
const trendSpan = 10 * time.Second

// trend measures how fast a quantity changes, from readings taken at a steady pace.
type trend struct{ readings []reading }

type reading struct {
	at    time.Duration
	value float64
}

// add takes a reading, and returns the change a second over the last trendSpan.
func (t *trend) add(now time.Duration, value float64) float64 {
	t.readings = append(t.readings, reading{now, value})
	for len(t.readings) > 1 && now-t.readings[1].at >= trendSpan {
		t.readings = t.readings[1:]
	}
	first := t.readings[0]
	if now <= first.at {
		return 0
	}
	return (value - first.value) / (now - first.at).Seconds()
}
