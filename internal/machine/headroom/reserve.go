package headroom

import (
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

// Rows grow in steps that the margin absorbs, so they are counted afterwards. Anything larger is reserved before it is taken.
// A claim that does not fit is refused and never blocks, since its owner may hold memory that others are waiting for.
// It keeps a place in a line, and later claims leave room for it if it would fit once the transfers under way have ended.
// Otherwise small ones that overlap would keep a large one out for ever. One that cannot fit even then holds up nobody.
//
// A transfer may take much of its model's staleness target. So nobody is held up for one whose target is longer than their own.

const (
	// A claim of up to dipShare of the margin may use that part of it, so that a node whose rows are at their limit still takes small layers.
	dipShare = 0.5
	// What is under way counts against that size, down to tinyShare, so that a tiny layer need not wait for a slow transfer.
	tinyShare = 1.0 / 32
	// Transfers with a longer target than a claim's leave it asideShare, since they may outlast its bound. Rows keep the rest of the dip.
	asideShare = dipShare / 2
	// turnLasts is how long room is kept for a claimant that does not come back.
	turnLasts = 10 * time.Second
	// placeLasts is how long it stays in line without asking again.
	placeLasts = 2 * time.Minute
)

// claim is a reservation that was refused.
type claim struct {
	claimant any
	bytes    int64
	target   time.Duration
	// since is when it was first refused, and lapses when it leaves the line.
	since, lapses time.Duration
	// hasTurn says that it fitted at the last measurement.
	hasTurn bool
	// isNext says that it did not, but will when the transfers under way have ended.
	isNext bool
	// awaits is then the longest target among those that it needs to end.
	awaits time.Duration
}

// holdsUp reports whether a claim that does not fit keeps out a later one with some target.
func (c *claim) holdsUp(target time.Duration) bool {
	return c.hasTurn && c.target <= target || c.isNext && c.awaits <= target
}

// Transfers has the granted bytes that are being filled, and will free as many once they are, by their staleness targets.
type Transfers map[time.Duration]int64

// upTo returns the bytes of those whose target is no longer than some.
func (t Transfers) upTo(longest time.Duration) (total int64) {
	for target, bytes := range t {
		if target <= longest {
			total += bytes
		}
	}
	return total
}

// awaitedBy returns the shortest target such that a claim fits once the transfers up to it have ended.
func (t Transfers) awaitedBy(c *claim, left space) (target time.Duration, fits bool) {
	var freed int64
	for _, target := range slices.Sorted(maps.Keys(t)) {
		if freed += t[target]; left.plus(freed).take(c.bytes, c.target) {
			return target, true
		}
	}
	return 0, false
}

// line is the claims that wait, oldest first.
type line struct {
	sync.Mutex
	claims   []*claim
	underWay Transfers
}

// Reserve sets some bytes aside, if they fit. The caller must make them resident, and then call settle.
// It may collect garbage first, so the caller should hold no lock that lookups need.
//
// A claimant is any comparable value, and has one claim at a time. If it is nil, it gives way to all that wait, and a refusal is not remembered.
func (r *Room) Reserve(claimant any, target time.Duration, bytes int64) (settle func(), granted bool) {
	r.reserving.Lock()
	defer r.reserving.Unlock()
	contended := r.line.isInUse()
	if contended && claimant == nil {
		return nil, false
	}
	granted = !contended && r.step.Add(-bytes) >= 0 || r.fits(claimant, target, bytes)
	if !granted && r.collector != nil {
		r.collector.reclaim()
		granted = r.fits(claimant, target, bytes)
	}
	r.line.note(r.now(), claimant, target, bytes, granted)
	if !granted {
		return nil, false
	}
	r.reserved.Add(bytes)
	return func() { r.reserved.Add(-bytes) }, true
}

// Allocate is Reserve for one buffer. It returns nil if that does not fit.
func (r *Room) Allocate(claimant any, target time.Duration, bytes int) []byte {
	settle, granted := r.Reserve(claimant, target, int64(bytes))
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
func (r *Room) fits(claimant any, target time.Duration, bytes int64) bool {
	left := r.measure(0)
	r.step.Add(-bytes)
	r.line.Lock()
	defer r.line.Unlock()
	for _, ahead := range r.line.claims {
		if ahead.claimant == claimant {
			break
		}
		if ahead.isNext && !ahead.holdsUp(target) {
			continue // no room is kept for it while it waits for slower transfers
		}
		if !left.take(ahead.bytes, ahead.target) && ahead.holdsUp(target) {
			return false
		}
	}
	return left.take(bytes, target)
}

// take reports whether a claim with some target fits, and if so deducts it.
func (s *space) take(bytes int64, target time.Duration) bool {
	size := float64(bytes)
	switch {
	case size <= s.dip && size <= s.beyondDip:
	case size <= s.aside-float64(s.underWay.upTo(target)) && size <= s.beyondDip-s.aside:
	case size <= s.beyondMargin:
		s.dip, s.aside = 0, 0 // a small claim that dipped ahead of this one would take it past the margin
	default:
		return false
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
func (l *line) note(now time.Duration, claimant any, target time.Duration, bytes int64, granted bool) {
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
		l.claims = append(l.claims, &claim{claimant: claimant, bytes: bytes, target: target, since: now, lapses: now + placeLasts})
	}
}

// deal gives a turn to each claim that fits, unless one that is next holds it up, and reports whether any is left without one.
func (l *line) deal(now time.Duration, left space) (anyWaits bool) {
	l.Lock()
	defer l.Unlock()
	l.claims = slices.DeleteFunc(l.claims, func(c *claim) bool { return c.lapses <= now })
	underWay := Transfers{}
	maps.Copy(underWay, l.underWay)
	var next []*claim
	for _, c := range l.claims {
		isHeldUp := slices.ContainsFunc(next, func(ahead *claim) bool { return ahead.holdsUp(c.target) })
		if c.hasTurn, c.isNext = !isHeldUp && left.take(c.bytes, c.target), false; c.hasTurn {
			c.lapses = min(c.lapses, now+turnLasts)
			underWay[c.target] += c.bytes
		} else if c.awaits, c.isNext = underWay.awaitedBy(c, left); c.isNext {
			if isHeldUp { // it then waits for what the one ahead of it does
				c.awaits = max(c.awaits, c.target)
			}
			next = append(next, c)
		}
		anyWaits = anyWaits || !c.hasTurn
	}
	return anyWaits
}

// SetUnderWay keeps the transfers that are under way. Call it before Measure.
func (r *Room) SetUnderWay(transfers Transfers) {
	r.line.Lock()
	defer r.line.Unlock()
	r.line.underWay = transfers
}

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
