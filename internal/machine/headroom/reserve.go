package headroom

import (
	"os"
	"slices"
	"sync"
	"time"
)

// Rows grow in steps that the margin absorbs, so they are counted afterwards. Anything larger is reserved before it is taken.
// A claim that does not fit is refused and never blocks, since its owner may hold memory that others are waiting for.
// It keeps a place in a line, and later claims leave room for it if it would fit once the transfers under way have ended.
// Otherwise small ones that overlap would keep a large one out for ever. One that cannot fit even then holds up nobody.

const (
	// A claim of up to dipShare of the margin may use that part of it, so that a node whose rows are at their limit still takes small layers.
	dipShare = 0.5
	// What is under way counts against that size, down to tinyShare, so that a tiny layer need not wait for a slow transfer.
	tinyShare = 1.0 / 32
	// turnLasts is how long room is kept for a claimant that does not come back.
	turnLasts = 10 * time.Second
	// placeLasts is how long it stays in line without asking again.
	placeLasts = 2 * time.Minute
)

// claim is a reservation that was refused.
type claim struct {
	claimant any
	bytes    int64
	// since is when it was first refused, and lapses when it leaves the line.
	since, lapses time.Duration
	// hasTurn says that it fitted at the last measurement.
	hasTurn bool
	// isNext says that it did not, but will when the transfers under way have ended.
	isNext bool
}

// line is the claims that wait, oldest first.
type line struct {
	sync.Mutex
	claims []*claim
}

// Reserve sets some bytes aside, if they fit. The caller must make them resident, and then call settle.
// It may collect garbage first, so the caller should hold no lock that lookups need.
//
// A claimant is any comparable value, and has one claim at a time. If it is nil, it gives way to all that wait, and a refusal is not remembered.
func (r *Room) Reserve(claimant any, bytes int64) (settle func(), granted bool) {
	r.reserving.Lock()
	defer r.reserving.Unlock()
	contended := r.line.isInUse()
	if contended && claimant == nil {
		return nil, false
	}
	granted = !contended && r.step.Add(-bytes) >= 0 || r.fits(claimant, bytes)
	if !granted && r.collector != nil {
		r.collector.reclaim()
		granted = r.fits(claimant, bytes)
	}
	r.line.note(r.now(), claimant, bytes, granted)
	if !granted {
		return nil, false
	}
	r.reserved.Add(bytes)
	return func() { r.reserved.Add(-bytes) }, true
}

// Allocate is Reserve for one buffer. It returns nil if that does not fit.
func (r *Room) Allocate(claimant any, bytes int) []byte {
	settle, granted := r.Reserve(claimant, int64(bytes))
	if !granted {
		return nil
	}
	defer settle()
	// Once its pages are resident every measurement counts them, so nobody has to give the reservation back.
	buffer, page := make([]byte, bytes), os.Getpagesize()
	for i := 0; i < bytes; i += page {
		buffer[i] = 0
	}
	return buffer
}

// fits measures anew, and leaves room for the claims that are ahead in line.
func (r *Room) fits(claimant any, bytes int64) bool {
	left := r.measure(0)
	r.step.Add(-bytes)
	r.line.Lock()
	defer r.line.Unlock()
	for _, ahead := range r.line.claims {
		if ahead.claimant == claimant {
			break
		}
		if !left.take(ahead.bytes) && (ahead.isNext || ahead.hasTurn) {
			return false
		}
	}
	return left.take(bytes)
}

// take reports whether some bytes fit, and if so deducts them.
func (s *space) take(bytes int64) bool {
	size, room := float64(bytes), s.beyondMargin
	if size <= s.dip {
		room = s.beyondDip
	}
	if size > room {
		return false
	}
	if size > s.dip {
		s.dip = 0 // a small claim that dipped ahead of this one would take it past the margin
	}
	s.beyondMargin -= size
	s.beyondDip -= size
	return true
}

// plus returns the space with some more bytes free.
func (s space) plus(bytes int64) *space {
	s.beyondMargin += float64(bytes)
	s.beyondDip += float64(bytes)
	return &s
}

func (l *line) isInUse() bool {
	l.Lock()
	defer l.Unlock()
	return len(l.claims) > 0
}

// note follows the answer to a claim.
func (l *line) note(now time.Duration, claimant any, bytes int64, granted bool) {
	l.Lock()
	defer l.Unlock()
	place := slices.IndexFunc(l.claims, func(c *claim) bool { return c.claimant == claimant })
	switch {
	case granted && place >= 0:
		l.claims = slices.Delete(l.claims, place, place+1)
	case place >= 0:
		c := l.claims[place]
		c.bytes, c.lapses, c.hasTurn = bytes, now+placeLasts, false
	case !granted && claimant != nil:
		l.claims = append(l.claims, &claim{claimant: claimant, bytes: bytes, since: now, lapses: now + placeLasts})
	}
}

// deal gives a turn to each claim that fits, up to one that is next, and reports whether any is left without one.
func (l *line) deal(now time.Duration, left space, underWay int64) (anyWaits bool) {
	l.Lock()
	defer l.Unlock()
	l.claims = slices.DeleteFunc(l.claims, func(c *claim) bool { return c.lapses <= now })
	behindNext := false
	for _, c := range l.claims {
		if c.hasTurn = !behindNext && left.take(c.bytes); c.hasTurn {
			c.lapses = min(c.lapses, now+turnLasts)
			underWay += c.bytes
		}
		c.isNext = !c.hasTurn && left.plus(underWay).take(c.bytes)
		behindNext = behindNext || c.isNext
		anyWaits = anyWaits || !c.hasTurn
	}
	return anyWaits
}

// SetUnderWay says how many of the granted bytes are being filled, and will free as many once they are. Call it before Measure.
func (r *Room) SetUnderWay(bytes int64) { r.underWay.Store(bytes) }

// Waits reports whether a claimant was refused, and would be again.
func (r *Room) Waits(claimant any) bool {
	r.line.Lock()
	defer r.line.Unlock()
	return slices.ContainsFunc(r.line.claims, func(c *claim) bool { return c.claimant == claimant && !c.hasTurn })
}

// Starved returns the size of the oldest claim that has waited for some time and cannot fit, or zero if none has.
func (r *Room) Starved(atLeast time.Duration) (bytes int64) {
	r.line.Lock()
	defer r.line.Unlock()
	for _, c := range r.line.claims {
		if !c.hasTurn && !c.isNext && r.now()-c.since >= atLeast {
			return c.bytes
		}
	}
	return 0
}
