package pacing

import (
	"slices"
	"time"
)

const (
	// stallBounds outlasts the wait for a region that is cut off, which ends within one bound.
	stallBounds = 2
	// A region is catching up if its backlog falls to shrunkTo of itself in that time.
	shrunkTo = 0.95
)

// stall is a time in which a load has been granted nothing, and no region has come nearer to having room. The zero value is none.
type stall struct {
	since time.Duration
	// backlogs has the regions that have held the load back since then, each with its largest backlog.
	backlogs map[string]float64
}

// observe follows each request for rows.
func (s *stall) observe(now time.Duration, regions []Region, granted int, pacedBy string) {
	i := slices.IndexFunc(regions, func(region Region) bool { return region.Name == pacedBy })
	if granted > 0 || i < 0 {
		*s = stall{}
		return
	}
	region := regions[i]
	if s.backlogs == nil || region.BacklogAt != 0 && region.BacklogBytes < shrunkTo*s.backlogs[pacedBy] {
		*s = stall{since: now, backlogs: map[string]float64{}}
	}
	s.backlogs[pacedBy] = max(s.backlogs[pacedBy], region.BacklogBytes)
}

// Stalled reports whether a load's last request showed that it would wait for as long as training goes on.
func (p *Pacer) Stalled(load uint64) bool {
	known := p.loads[load]
	return known != nil && known.stall.backlogs != nil && known.heard-known.stall.since >= stallBounds*p.bound
}
