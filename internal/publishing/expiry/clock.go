// Package expiry deletes the rows that nobody has published for their table's ttl.
// docs/tables.md is the manual, and journal/expiry.md has the reasons.
//
// Each Raft group keeps a [Clock] for the table in its log. Its leader advances that with a [Timekeeper], and deletes with a [Sweeper].
// Neither of those holds anything that a new leader needs, and the log has the last word on each row: it deletes one only if its version is still old.
package expiry

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// markersPerTTL sets how late a row may expire, and how often at most a row whose bytes never change gets a new version.
const markersPerTTL = 16

// Policy is a table's settings. With a zero TTL nothing expires.
type Policy struct {
	TTL time.Duration
	// MaxShare is the largest part of a group's rows that may expire at once without an operator's word.
	MaxShare float64
}

// Marker says that a group had reached Version when the table had been trained for so long.
//
// Invariant: a live row whose version is at most a marker's has not been published since that marker. A write
// that leaves a row's bytes as they are would break this, so it gets a new version if the row is not newer than the last marker.
type Marker struct {
	Trained time.Duration
	Version row.Version
}

// Clock is the time for which a table has been trained since it got a ttl. It is a value, and is saved as JSON.
// The zero Clock is that of a table with no ttl.
type Clock struct {
	TTL     time.Duration
	Ticks   uint64
	Trained time.Duration
	// Markers are oldest first. Only the first can be a whole TTL old.
	Markers []Marker
	// Allowed is the version up to which rows may be deleted. It is never above the cutoff.
	Allowed row.Version
	Roster  Roster `json:",omitzero"`
}

// Tick is a leader's change to a Clock.
type Tick struct {
	// After is the Ticks of the clock that the leader saw. A tick for any other clock is void, so no time is counted twice.
	After   uint64
	Trained time.Duration
	// TTL takes the place of the clock's. Zero removes the clock.
	TTL time.Duration
}

// Advance returns the clock after a tick, which is applied when the group is at a version.
func (c Clock) Advance(tick Tick, version row.Version) Clock {
	if tick.After != c.Ticks {
		return c
	}
	if tick.TTL == 0 {
		return Clock{}
	}
	c.TTL = tick.TTL
	c.Ticks++
	c.Trained += tick.Trained
	if len(c.Markers) == 0 || c.Trained-c.lastMarker().Trained >= c.TTL/markersPerTTL {
		c.Markers = append(slices.Clone(c.Markers), Marker{c.Trained, version})
	}
	for len(c.Markers) > 1 && c.hasOutlived(c.Markers[1]) {
		c.Markers = c.Markers[1:]
	}
	c.Allowed = min(c.Allowed, c.Cutoff()) // a longer ttl stops a sweep that has begun
	return c
}

// Allow returns the clock with leave to delete the rows up to a version, as far as they are due.
func (c Clock) Allow(version row.Version) Clock {
	c.Allowed = max(c.Allowed, min(version, c.Cutoff()))
	return c
}

// Cutoff returns the version up to which rows are due to expire, or zero.
func (c Clock) Cutoff() row.Version {
	if len(c.Markers) == 0 || !c.hasOutlived(c.Markers[0]) {
		return 0
	}
	return c.Markers[0].Version
}

// RenewUpTo returns the version up to which a row that is published gets a new one, even if its bytes stay.
func (c Clock) RenewUpTo() row.Version { return c.lastMarker().Version }

func (c Clock) hasOutlived(m Marker) bool { return c.Trained-m.Trained >= c.TTL }

func (c Clock) lastMarker() Marker {
	if len(c.Markers) == 0 {
		return Marker{}
	}
	return c.Markers[len(c.Markers)-1]
}
