package priority

// wheel orders tickets by tick, and within a tick by arrival, in constant time.
//
// It tells apart the last size ticks up to the latest that it was given.
// Tickets from before those share one list, which comes first.
type wheel struct {
	lists
	size   int64 // a power of two; list number size is the shared one
	latest int64
	cursor int64 // latest-size < cursor <= latest, and the ticks before it are empty
}

const longAgo = -1 << 60

// newWheel returns a wheel with some spare lists, which it leaves alone.
func newWheel(size, spare int) wheel {
	return wheel{lists: newLists(size + 1 + spare), size: int64(size), latest: longAgo, cursor: longAgo}
}

// spare returns the number of the first spare list.
func (w *wheel) spare() int { return int(w.size) + 1 }

func (w *wheel) list(tick int64) int { return int(tick & (w.size - 1)) }

// add files a ticket that is not in the wheel.
func (w *wheel) add(ticket Ticket, tick int64) {
	if tick > w.latest {
		w.turn(tick)
	}
	if tick <= w.latest-w.size {
		w.push(int(w.size), ticket)
		return
	}
	w.cursor = min(w.cursor, tick)
	w.push(w.list(tick), ticket)
}

// turn makes tick the latest, and moves those that fall off the wheel to the shared list.
func (w *wheel) turn(tick int64) {
	for ; w.cursor <= min(w.latest, tick-w.size); w.cursor++ {
		w.splice(w.list(w.cursor), int(w.size))
	}
	if w.cursor > w.latest {
		w.cursor = tick
	}
	w.latest = tick
}

// earliest returns the first ticket and its tick, which is longAgo for the shared list.
func (w *wheel) earliest() (Ticket, int64, bool) {
	if ticket, found := w.first(int(w.size)); found {
		return ticket, longAgo, true
	}
	for ; ; w.cursor++ {
		if ticket, found := w.first(w.list(w.cursor)); found || w.cursor == w.latest {
			return ticket, w.cursor, found
		}
	}
}
