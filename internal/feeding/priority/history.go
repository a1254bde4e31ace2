package priority

import "time"

// History is how often one receiver has read each row. The receiver keeps one
// too, since a sender that takes over would need five targets to learn it again.
type History struct {
	planner *Planner
	reads   meter // on the clock of listened
	// lastRead is when a report last came, and silentFor the time before that without any.
	lastRead, silentFor tick
	totals              []total // by table, on the clock of listened
	total               total   // of all tables
}

// After so long without a report, the receiver is cut off or not serving.
// That says nothing of its rows, so their read rates stand still.
const silence = ticksInTarget / 10

// NewHistory returns a history that costs no memory until it hears of a read.
func (p *Planner) NewHistory() *History { return &History{planner: p} }

// Add counts lookups of a row.
func (h *History) Add(now time.Duration, ref Ref, count float32) {
	h.add(max(h.planner.tick(now), h.lastRead), ref, within(count, 0, mostEvents))
}

// Span returns how many targets the history covers, or zero if it is empty.
func (h *History) Span(now time.Duration) float32 {
	if !h.heard() {
		return 0
	}
	return h.reads.history(h.listened(h.planner.tick(now)))
}

// Rate returns a row's lookups in a target.
func (h *History) Rate(now time.Duration, ref Ref) float32 {
	return h.reads.rate(h.listened(max(h.planner.tick(now), h.lastRead)), h.reads.get(ref))
}

// heard reports whether the receiver has ever reported a read.
func (h *History) heard() bool { return h.reads.started }

// listened is a clock that stops during silences.
func (h *History) listened(now tick) tick { return min(now, h.lastRead+silence) - h.silentFor }

// hear notes that a report has come, and returns the time on the clock of listened.
func (h *History) hear(now tick) tick {
	h.silentFor = now - h.listened(now)
	h.lastRead = now
	return h.listened(now)
}

func (h *History) add(now tick, ref Ref, count float32) {
	listened := h.hear(now)
	h.reads.add(listened, ref, count)
	h.addToTotal(listened, ref.Table, float64(count))
}

// Listener is a [Queue] whose order depends on what the receiver reads.
type Listener interface {
	// Heard reports whether it has been told of any read.
	Heard() bool
	// Recall is like Read, for the lookups of the last span targets. Rows left out had none.
	Recall(now time.Duration, ref Ref, ticket Ticket, count, span float32)
	// Shares is [History.Shares] for the receiver.
	Shares(ref Ref) (ofRow, ofTable float64, known bool)
}
