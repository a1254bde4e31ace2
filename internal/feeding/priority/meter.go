package priority

import (
	"math"

	"github.com/larkfeed/freshet/internal/storage/paged"
)

// meter measures how often something happens to each row, in 4 bytes a row.
//
// A row's window reaches back over its last few events. That is 5 targets for a
// cold row, which needs a long window, and a tenth of a target for a
// hot one, so a row that heats up or cools down is soon seen to.
type meter struct {
	slabs   []paged.Array[window] // by Ref.Place
	start   tick
	started bool
}

// window is | 12 bits: events, as a small float | 20 bits: when it opened |.
// Zero is a window that opened with the meter and is still empty.
//
// The time wraps after 2,048 targets. A row that was silent for so long may
// then pass for a busy one, and go early once.
type window uint32

const (
	timeBits  = 20
	timeShift = 2 // a window's time is in units of 1<<timeShift ticks
	timeMask  = 1<<timeBits - 1

	// The count is the low exponent bits and top mantissa bits of float32(1+events).
	countShift = 15
	countOfOne = 0x3f800000
	mostEvents = 60000
)

const (
	eventsInWindow = 24
	shortestWindow = ticksInTarget / 10
	longestWindow  = ticksInTarget * 5
	// A report of at least trendEvents, and trendFactor times what the row's past
	// gives for the shortest window, is a trend: most of that past is dropped.
	trendEvents, trendFactor = 3, 8
)

func newWindow(opened tick, events float32) window {
	count := (math.Float32bits(1+min(events, mostEvents)) - countOfOne + 1<<(countShift-1)) >> countShift
	return window(count<<timeBits | uint32(opened>>timeShift)&timeMask)
}

func (m *meter) open(now tick, w window) (events float32, span tick) {
	if w == 0 {
		return 0, now - m.start
	}
	events = math.Float32frombits(uint32(w)>>timeBits<<countShift+countOfOne) - 1
	return events, (now - tick(w&timeMask)<<timeShift) & (1<<(timeBits+timeShift) - 1)
}

func (m *meter) window(now tick, ref Ref) *window {
	if !m.started {
		m.started, m.start = true, now-shortestWindow/4 // the first events took some time to gather
	}
	slab, number := ref.Place()
	for slab >= len(m.slabs) {
		m.slabs = append(m.slabs, paged.Array[window]{})
	}
	return m.slabs[slab].At(number)
}

// prefetch passes over the slots of tombstones.
func (m *meter) prefetch(table uint32, slots []uint32) {
	if slab, _ := (Ref{Table: table}).Place(); slab < len(m.slabs) {
		paged.PrefetchEach(&m.slabs[slab], slots)
	}
}

// restart forgets a row's past.
func (m *meter) restart(now tick, ref Ref) { *m.window(now, ref) = newWindow(now, 0) }

// add records count events.
func (m *meter) add(now tick, ref Ref, count float32) {
	w := m.window(now, ref)
	events, span := m.open(now, *w)
	keep := min(span, longestWindow)
	if count >= trendEvents && count > trendFactor*(events+1)*shortestWindow/float32(span+1) {
		keep = min(keep, shortestWindow/2)
	} else if events+count > eventsInWindow {
		keep = min(keep, max(shortestWindow, tick(float32(span)*eventsInWindow/(events+count))))
	}
	opened := now - span
	if keep < span {
		opened = max(opened, (now-keep)>>timeShift<<timeShift)
		events *= float32(now-opened) / float32(span)
	}
	*w = newWindow(opened, events+count)
}

// recall takes in events that were counted elsewhere, over a span. A row keeps a higher rate of its own.
func (m *meter) recall(now tick, ref Ref, count float32, span tick) {
	w := m.window(now, ref)
	m.start = min(m.start, now-span)
	if rate := count / span.targets(); rate > m.rate(now, *w) {
		keep := min(span, max(shortestWindow, tick(float32(span)*eventsInWindow/count)))
		*w = newWindow(now-keep, rate*keep.targets())
	}
}

// get returns a row's window, which is good until the next add or restart.
func (m *meter) get(ref Ref) window {
	slab, number := ref.Place()
	if slab >= len(m.slabs) {
		return 0
	}
	return m.slabs[slab].Get(number)
}

// rate returns a window's events in a target.
func (m *meter) rate(now tick, w window) float32 {
	events, span := m.open(now, w)
	return events / max(span, shortestWindow/4).targets()
}

// coverage returns how many targets the window of a cold row covers.
func (m *meter) coverage(now tick) float32 {
	return min(max(now-m.start, shortestWindow/4), longestWindow).targets()
}
