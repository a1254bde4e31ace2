package mux

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A relay that falls behind takes every host with it, and a host that catches up late takes nobody. So a relay has a few places
// for catching up, each worth about a core. Its connections inside the site get them by rank, and within a rank in order of asking.
// Each keeps its place until it has caught up. Blocks, layers and Progress need no place.
//
// A receiver that takes its rows slowly costs little, so it takes up only a part of a place, and others go on beside it.
// But while the relay's own intake is behind, that is the likelier reason for being slow, and each takes a whole place.

// rank says how soon a connection gets a place. It waits for none that a later rank holds.
type rank uint8

const (
	// siblingRank is another relay's, on which all hosts may come to depend.
	siblingRank rank = iota
	// servingRank is that of a host that lacks only recent changes. It is likely to be answering lookups, and soon done.
	servingRank
	// fillingRank is that of a host that is filled or compared, which may take minutes.
	fillingRank
	// lastRank is that of one that may never catch up: it has had a round in vain, or has held a whole place for long and slowly.
	lastRank
)

const (
	// intakeBehindFor is how long one sign that the intake is behind counts.
	intakeBehindFor = time.Second
	// strainedFor is how long after that the node still spares its CPU. It would otherwise take up the work that had put it behind.
	strainedFor = 10 * time.Second
	// placeRate is the rows a second that fill a place. A connection's rate is measured over at least rateWindow.
	placeRate  = 1_000_000
	rateWindow = 100 * time.Millisecond
	// A connection that takes under slowShare of a place is slow, and may have a whole one for longestSlowPlace.
	slowShare        = 1.0 / 16
	longestSlowPlace = 10 * time.Second
	// One that has done nothing for idlePlace takes no place at all.
	idlePlace = time.Second
)

// Ration says which of a node's connections may catch up. It is safe for concurrent use. A nil one lets them all.
type Ration struct {
	behindUntil atomic.Int64

	mu sync.Mutex
	// more is how many places there are beyond the first.
	more int
	// line is the connections that have sessions behind. It is in order of rank.
	line []*claim
	// now is the latest time that any of them has given. One that cannot send knows only that of its last frame.
	now time.Duration
}

// claim is one connection's part in the line.
type claim struct {
	conn     *Conn
	rank     rank
	admitted bool
	// away says that it has had no session behind since leftAt. An empty host asks for a few partitions at a time, so it keeps its turn for idlePlace.
	away   bool
	leftAt time.Duration
	// share is the part of a place that it took in its last window, which ended at measured.
	share    float64
	measured time.Duration
	// workedAt is when it was last seen to work, and briskAt when it was last not slow, or the node not strained.
	workedAt, briskAt time.Duration
}

// SetPlaces says how many connections may catch up at once, which is one by default.
func (r *Ration) SetPlaces(places int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.more = max(places-1, 0)
}

// IntakeBehind says that live rows from this connection are waiting for the node to take them in.
func (c *Conn) IntakeBehind(now time.Duration) {
	if r := c.options.Ration; r != nil {
		r.behindUntil.Store(int64(now + intakeBehindFor))
	}
}

// BehindWithin reports whether the last sign that the intake is behind is younger than some age.
func (r *Ration) BehindWithin(now, age time.Duration) bool {
	if r == nil {
		return false
	}
	until := time.Duration(r.behindUntil.Load())
	return until != 0 && now < until-intakeBehindFor+age
}

// isStrained reports whether the intake has lately been behind.
func (r *Ration) isStrained(now time.Duration) bool {
	return r.BehindWithin(now, intakeBehindFor+strainedFor)
}

func (r *Ration) placeInLine(c *Conn) int {
	return slices.IndexFunc(r.line, func(each *claim) bool { return each.conn == c })
}

// setWaiting says whether a connection has sessions that are behind. Its rank counts only if it is not yet in the line.
func (r *Ration) setWaiting(now time.Duration, c *Conn, waiting bool, rank rank) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch own := r.placeInLine(c); {
	case waiting && own < 0:
		end := len(r.line)
		for end > 0 && r.line[end-1].rank > rank {
			end--
		}
		r.line = slices.Insert(r.line, end, &claim{conn: c, rank: rank})
	case waiting:
		r.line[own].away = false
	case own >= 0 && !r.line[own].away:
		r.line[own].away, r.line[own].admitted, r.line[own].leftAt = true, false, max(r.now, now)
		r.givePlaces(now)
	}
}

// demote moves a connection to the back of the line, where it must be admitted again.
func (r *Ration) demote(c *Conn) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if own := r.placeInLine(c); own >= 0 {
		r.moveToBack(own)
	}
}

func (r *Ration) moveToBack(place int) {
	moved := r.line[place]
	moved.admitted, moved.rank = false, lastRank
	r.line = append(slices.Delete(r.line, place, place+1), moved)
}

// admits reports whether a connection may catch up now.
func (r *Ration) admits(now time.Duration, c *Conn) bool {
	if r == nil {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.givePlaces(now)
	own := r.placeInLine(c)
	return own < 0 || r.line[own].admitted
}

// givePlaces admits connections while half a place is free. It takes a place back only while the node is strained.
func (r *Ration) givePlaces(now time.Duration) {
	r.now = max(r.now, now)
	now, strained := r.now, r.isStrained(r.now)
	r.line = slices.DeleteFunc(r.line, func(each *claim) bool { return each.away && now-each.leftAt >= idlePlace })
	for _, each := range r.line {
		each.measure(now, strained)
	}
	if slow := slices.IndexFunc(r.line, func(each *claim) bool { return each.admitted && now-each.briskAt > longestSlowPlace }); slow >= 0 {
		r.moveToBack(slow)
	}
	free := float64(r.more + 1)
	for first, end := 0, 0; first < len(r.line); first = end {
		for end < len(r.line) && r.line[end].rank == r.line[first].rank {
			end++
		}
		free = shareOut(now, r.line[first:end], free, strained)
	}
}

// shareOut gives the places that are free to the claims of one rank, first to those that have one. It returns what is left.
func shareOut(now time.Duration, claims []*claim, free float64, strained bool) float64 {
	const enough = 0.5
	for _, each := range claims {
		each.admitted = each.admitted && (free >= enough || !strained)
		free -= each.takes(now, strained)
	}
	for _, each := range claims {
		if !each.admitted && !each.away && free >= enough {
			each.admit(now)
			free -= each.takes(now, strained)
		}
	}
	return free
}

// takes returns the part of a place that the connection takes up.
func (c *claim) takes(now time.Duration, strained bool) float64 {
	switch {
	case !c.admitted || now-c.workedAt >= idlePlace:
		return 0
	case strained:
		return 1
	}
	return c.share
}

func (c *claim) admit(now time.Duration) {
	c.admitted, c.share, c.measured, c.workedAt, c.briskAt = true, 1, now, now, now
	c.conn.worked.Store(0)
	c.conn.wake()
}

func (c *claim) measure(now time.Duration, strained bool) {
	window := now - c.measured
	if !c.admitted || window < rateWindow {
		return
	}
	rows := c.conn.worked.Swap(0)
	c.share, c.measured = min(float64(rows)/window.Seconds()/placeRate, 1), now
	if rows > 0 {
		c.workedAt = now
	}
	if c.share >= slowShare || !strained {
		c.briskAt = now
	}
}
