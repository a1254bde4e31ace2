package priority

import "time"

// ReadRates is how often one receiver has read each row. The receiver keeps one
// too, since a sender that takes over would need five targets to learn it again.
type ReadRates struct {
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

// NewReadRates returns read rates that cost no memory until they hear of a read.
func (p *Planner) NewReadRates() *ReadRates { return &ReadRates{planner: p} }

// Add counts lookups of a row.
func (h *ReadRates) Add(now time.Duration, ref Ref, count float32) {
	h.add(max(h.planner.tick(now), h.lastRead), ref, within(count, 0, mostEvents))
}

// Span returns how many targets the rates cover, or zero if there are none.
func (h *ReadRates) Span(now time.Duration) float32 {
	if !h.heard() {
		return 0
	}
	return h.reads.coverage(h.listened(h.planner.tick(now)))
}

// Rate returns a row's lookups in a target.
func (h *ReadRates) Rate(now time.Duration, ref Ref) float32 {
	return h.reads.rate(h.listened(max(h.planner.tick(now), h.lastRead)), h.reads.get(ref))
}

// heard reports whether the receiver has ever reported a read.
func (h *ReadRates) heard() bool { return h.reads.started }

// listened is a clock that stops during silences.
func (h *ReadRates) listened(now tick) tick { return min(now, h.lastRead+silence) - h.silentFor }

// hear notes that a report has come, and returns the time on the clock of listened.
func (h *ReadRates) hear(now tick) tick {
	h.silentFor = now - h.listened(now)
	h.lastRead = now
	return h.listened(now)
}

func (h *ReadRates) add(now tick, ref Ref, count float32) {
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
	// Shares is [ReadRates.Shares] for the receiver.
	Shares(ref Ref) (ofRow, ofTable float64, known bool)
}
