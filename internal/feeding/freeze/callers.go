package freeze

import (
	"maps"
	"sync"
	"time"
)

// A freeze breaks connections. On a new one, a right clock after a freeze looks like a fast clock without one, and a slow clock
// after a freeze like a right one. So a caller may name itself, and the node then remembers its clocks across connections.
//
//   - Its uptime is never stepped. What that has gained since a proof was made is the proof's age, whatever any wall clock says.
//   - Its wall clock still counts, since the caller may have been frozen too, and then corrected by NTP. But a new connection
//     raises no doubt about a wall clock that is only as far ahead as it has been since before the proof.

const (
	// maxCallers bounds the memory. Further callers count as having no name, so that none can push another out.
	maxCallers = 1 << 16
	// A caller is forgotten once it has been silent for callerLife, in which two clocks drift by a few seconds at most.
	// That is by the node's clock, so a freeze uses none of it up. It is kept to within sweepCallersEvery.
	callerLife        = time.Hour
	sweepCallersEvery = time.Minute
)

// CallerReading is what a call says of its caller's clocks.
type CallerReading struct {
	// Wall is zero if the caller sends none.
	Wall time.Duration
	// ID names the clock that Uptime is from, or is zero.
	ID     uint64
	Uptime time.Duration
}

// caller is what the node remembers under one ID.
type caller struct {
	id           uint64
	wall, uptime baseline
	heardAt      duration
}

// callers is safe for concurrent use. The zero value has none.
type callers struct {
	mu      sync.Mutex
	byID    map[uint64]*caller
	sweptAt time.Duration
}

// Doubts takes the reading of a call that has just arrived on a connection. Each result is what one of the
// caller's clocks adds to the age of the proofs that were made up to its SeenAt. The larger counts, and not their sum.
func (d *Detector) Doubts(connection *Clock, now time.Duration, reading CallerReading) (byWall, byUptime Jump) {
	byWall = d.Doubt(connection, now, reading.Wall)
	known := d.callers.find(connection, now, reading.ID)
	if known == nil {
		return byWall, Jump{}
	}
	lost := d.lost.load()
	if reading.Wall != 0 {
		own := d.follow(&known.wall, now, reading.Wall-now-lost)
		if !connection.renamed.Load() {
			byWall = Jump{By: min(byWall.By, own.By), SeenAt: min(byWall.SeenAt, own.SeenAt)}
		}
	}
	offset := reading.Uptime - now - lost
	// A reading that has waited for a paused process is too low. As a baseline, it would make the next one look like a freeze of that length.
	mayHaveWaited := d.pauses.unreadSince(now) != now
	if !known.uptime.steady.Load() && !known.uptime.beginAt(offset, !mayHaveWaited) || mayHaveWaited && offset < known.uptime.offset.load() {
		return byWall, Jump{}
	}
	return byWall, d.follow(&known.uptime, now, offset)
}

// beginAt gives a baseline its first offset if it has none, and if that is fit. It reports whether the baseline has one.
func (b *baseline) beginAt(offset time.Duration, isFit bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.known && isFit {
		b.known = true
		b.offset.store(offset)
	}
	return b.known
}

// find returns nil for a caller with no name, or for which there is no room. Nearly every call finds its caller on its connection.
func (cs *callers) find(connection *Clock, now time.Duration, id uint64) *caller {
	if id == 0 {
		return nil
	}
	if last := connection.lastCaller.Load(); last != nil && last.id != id {
		connection.renamed.Store(true)
	} else if last != nil && now-last.heardAt.load() < sweepCallersEvery {
		return last
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if now-cs.sweptAt >= sweepCallersEvery {
		cs.sweptAt = now
		maps.DeleteFunc(cs.byID, func(_ uint64, c *caller) bool { return now-c.heardAt.load() > callerLife })
	}
	found := cs.byID[id]
	if found == nil {
		if len(cs.byID) >= maxCallers {
			return nil
		}
		if cs.byID == nil {
			cs.byID = map[uint64]*caller{}
		}
		found = &caller{id: id}
		cs.byID[id] = found
	}
	found.heardAt.store(now)
	connection.lastCaller.Store(found)
	return found
}
