// Package pacing decides how fast bulk loads may publish, so that they push no region past the staleness bound.
//
// A load's rows share a frontier with the live rows, so once they are published they must cross within
// the bound too. They are therefore held back before that, by one rule for each region:
//
//	frontier's age + bulk bytes in flight / the link's rate <= limit
//
// Bytes are in flight from their grant until the region's frontier has passed that moment. They can delay
// any other row by at most the time that they take to cross. With the default bound of 15 minutes the limit
// is 11, which leaves 4 for a cut. So a region that is 7 minutes behind may have 4 minutes' worth in flight.
//
// That is safe whatever the backlog, but a full link leaves cold rows until their deadline, and so looks further
// behind than it must be. Where all senders report their backlogs, the time that those take to cross may stand for the left side.
//
// journal/pacing-bulk-work.md has the alternatives.
package pacing

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Region is what was last heard of a region.
type Region struct {
	Name string
	// OutOfService: by its last report, the region answers no lookup whatever a load does. It holds back only a load's start.
	OutOfService bool
	// CutOff: none of its relays is heard now. Unheard: nor has any origin node heard one since it started, so it may be serving.
	CutOff, Unheard bool
	// HostsServe: a relay that is heard now has ready hosts. The region may seem OutOfService or past the bound all the same,
	// since they can serve on rows that their relays have lost, or beside a stale shard.
	HostsServe bool
	// CompleteAt is the time up to which the region is known to have every change. If it is OutOfService, it is the present.
	CompleteAt time.Duration
	// ServedAt is for a region that is past the bound. It is the CompleteAt of the served partitions that are not, or zero if there are none.
	ServedAt time.Duration
	// BytesPerSecond is how fast its links bring rows in.
	BytesPerSecond float64
	// BacklogBytes is all that waited for those links at BacklogAt. If BacklogAt is zero, that is unknown.
	BacklogBytes float64
	BacklogAt    time.Duration
}

const (
	// usableShare of a link's bytes goes to the oldest rows when they need all that they can get. Headers and hot rows take the rest.
	usableShare = 0.8
	// backlogShare of the limit may go to the backlog. The rest is for its rows to grow in, as they change again.
	backlogShare = 5.0 / 6
	// rowOverhead is what a row's key and version add to it on a link, in bytes.
	rowOverhead = 8
	// Grants run at most overdrive times as fast as a link, after a burst of 1/burstsInBound of the bound.
	// A link that is slower than was thought then shows it before a whole window has been granted.
	overdrive     = 2
	burstsInBound = 15
	// Grants that are less than 1/stepsInBound of the bound apart are recorded as one.
	stepsInBound = 100
	// reportLag is the longest that news of a region takes to get here, from a host through a relay and an origin node.
	reportLag = 5 * time.Second
)

// Limit returns the age up to which loads may push a region's frontier. It stays
// above the target, since a full link may keep a region that far behind with no load at all.
func Limit(target, bound time.Duration) time.Duration {
	return max(bound/15*11, target+(bound-target)/5)
}

// Pacer paces all of a cluster's loads. It is not safe for concurrent use.
type Pacer struct {
	target, bound time.Duration
	// unbounded: no host refuses, so no deadline paces. bound is then only the scale of the other limits.
	unbounded bool
	regions   []Region
	// lastInService has each region as it was when it last may have been serving.
	lastInService map[string]Region
	absences      map[string]absence
	// grants go back for one bound.
	grants []grant
	// paidUntil is, by region, when a link that ran at overdrive would have carried all that was granted.
	paidUntil map[string]time.Duration
	loads     map[uint64]*Load
	// tookOver: assumeEarlierGrants has allowed for all that an earlier leader can have granted.
	tookOver bool
	standby  standby
}

// grant is bytes that have been published by some time.
type grant struct {
	by    time.Duration
	bytes float64
	// isGuess is for what other loads may have had from an earlier leader. A region that is heard soon shows
	// whether that is on its way. An unheard one never does, so the guess would hold every load for a bound.
	isGuess bool
}

// New returns a pacer that knows of no region, and so holds nothing back.
func New() *Pacer {
	return &Pacer{paidUntil: map[string]time.Duration{}, loads: map[uint64]*Load{}, lastInService: map[string]Region{}}
}

// Observe replaces what the pacer knows of the cluster. The bound is zero for none.
func (p *Pacer) Observe(target, bound time.Duration, regions []Region) {
	p.target, p.bound, p.unbounded = target, cmp.Or(bound, target), bound == 0
	p.regions = make([]Region, len(regions))
	for i, region := range regions {
		p.regions[i] = p.bridgeGap(region)
	}
	p.followAbsences()
}

// bridgeGap takes a region that seems out of service for one that has had no rows since its last good report, until that would
// have put it past the bound. Reports have gaps while relays or origin nodes restart, and hosts serve on through those.
func (p *Pacer) bridgeGap(region Region) Region {
	last, known := p.lastInService[region.Name]
	if !region.OutOfService || region.Unheard && !known {
		last, known = region, true
		last.OutOfService = false
		p.lastInService[region.Name] = last
	}
	if now := region.CompleteAt; !known || region.OutOfService && now-last.CompleteAt > p.bound {
		if region.HostsServe {
			region.OutOfService, region.CompleteAt = false, now-Limit(p.target, p.bound) // their age is unknown, so there is no room
		}
		return region
	}
	last.CutOff, last.HostsServe = region.CutOff, region.HostsServe
	return last
}

// RetryAfter returns how long a load that was held back should wait before it asks again.
func (p *Pacer) RetryAfter() time.Duration {
	return min(max(p.bound/500, 20*time.Millisecond), time.Second)
}

// regionsPacing returns the regions that a load must not push past the limit. Those that were serving when it began are among them,
// even if their reports did not yet say so. A script may well start a load the moment that the hosts are ready.
func (p *Pacer) regionsPacing(now time.Duration, load *Load) []Region {
	if now-load.began < reportLag {
		return slices.DeleteFunc(slices.Clone(p.regions), p.isSurelyAbsent)
	}
	return p.regionsInService()
}

// onlyHealthy leaves out the regions that are cut off, or past the bound with no host ready, if any other is serving.
// That one must not serve bad rows for their sake.
func (p *Pacer) onlyHealthy(now time.Duration, regions []Region) []Region {
	healthy := slices.DeleteFunc(slices.Clone(regions), func(region Region) bool {
		return region.CutOff || now-region.CompleteAt > p.bound && !region.HostsServe
	})
	if slices.ContainsFunc(healthy, func(region Region) bool { return !region.OutOfService }) {
		return healthy
	}
	return regions
}

func (p *Pacer) regionsInService() []Region {
	return slices.DeleteFunc(slices.Clone(p.regions), func(region Region) bool { return region.OutOfService })
}

// room returns the bytes that each of the regions can take now, and the region that can take the fewest.
func (p *Pacer) room(now time.Duration, regions []Region, load *Load, request Request) (bytes float64, tightest string) {
	bytes = math.Inf(1)
	if p.unbounded {
		return bytes, ""
	}
	for _, region := range regions {
		unpaid := max(0, p.paidUntil[region.Name]-now)
		burst := (p.bound/burstsInBound - overdrive*unpaid).Seconds() * region.BytesPerSecond
		window := p.window(now, region)
		if request.BesideTraining {
			// Restored rows go ahead of the backlog, so however short that is, it waits for all of them.
			region.BacklogAt = 0
			window = p.window(now, region)
		} else if request.Urgent {
			window = p.urgentWindow(now, region, load.began)
		}
		if free := min(window, burst); free < bytes {
			bytes, tightest = free, region.Name
		}
	}
	return bytes, tightest
}

// window returns how many more bytes a region may have in flight.
func (p *Pacer) window(now time.Duration, region Region) float64 {
	return min(p.roomBeforeLimit(now, region), p.widestWindow(region))
}

// urgentWindow is window for a rollback, whose writers were stopped by the time that it began.
//
// A restored row that was waiting keeps its age. So until the region has all that the writers left, each
// grant may add to its very oldest rows, and a short backlog does not show that those will cross in time.
//
// Afterwards no cold row is left to make the region look older than it must be, so only its age counts. A backlog
// that is short as a whole can be long in one partition, whose part of the link shrinks as the others get rows.
func (p *Pacer) urgentWindow(now time.Duration, region Region, began time.Duration) float64 {
	slack := p.bound - (now - region.CompleteAt)
	if slack < 0 && region.HostsServe {
		// The stalest partition has nothing left to lose, but those that are served have.
		if region.ServedAt == 0 || now-region.ServedAt > p.bound {
			return 0
		}
		served := region
		served.CompleteAt = region.ServedAt
		return min(p.urgentWindow(now, served, began), p.widestWindow(region))
	}
	if region.CompleteAt >= began {
		region.BacklogAt = 0
	}
	if region.CompleteAt >= began || region.CutOff || slack < 0 {
		return max(p.roomBeforeLimit(now, region), p.widestWindow(region))
	}
	beforeBound := slack.Seconds()*usableShare*region.BytesPerSecond - p.grantedAfter(region, region.CompleteAt)
	return min(beforeBound, p.widestWindow(region))
}

// roomBeforeLimit returns how many more bytes would cross before the region's age has reached the limit.
func (p *Pacer) roomBeforeLimit(now time.Duration, region Region) float64 {
	limit := Limit(p.target, p.bound)
	carriedIn := func(d time.Duration) float64 { return d.Seconds() * usableShare * region.BytesPerSecond }
	slack, inFlight := limit-(now-region.CompleteAt), p.grantedAfter(region, region.CompleteAt)

	bytes := carriedIn(slack) - inFlight
	if region.BacklogAt != 0 && slack > 0 {
		backlog := region.BacklogBytes + p.grantedAfter(region, region.BacklogAt)
		bytes = max(bytes, backlogShare*carriedIn(limit)-backlog)
	}
	return bytes
}

// widestWindow is window for a region that has time to spare. Half of the limit keeps any
// link full. The other half allows for one that carries far less than was thought.
func (p *Pacer) widestWindow(region Region) float64 {
	half := Limit(p.target, p.bound) / 2
	return half.Seconds()*usableShare*region.BytesPerSecond - p.grantedAfter(region, region.CompleteAt)
}

// assumeEarlierGrants stands in for an earlier leader's grants to a load. Those may have filled
// the narrowest window just now, unless the load is known to have published less than that, and was never held back.
func (p *Pacer) assumeEarlierGrants(now time.Duration, request Request) {
	regions := p.regionsInService()
	if len(regions) == 0 {
		p.tookOver = true
		return
	}
	bytes := math.Inf(1)
	for _, region := range regions {
		bytes = min(bytes, p.window(now, region))
	}
	window := max(0, bytes)
	own := window
	if request.BytesPublished != nil {
		own = min(float64(*request.BytesPublished), window)
	}
	p.grants = append(p.grants, grant{by: now, bytes: own})
	if request.WasHeld {
		p.grants = append(p.grants, grant{by: now, bytes: window - own, isGuess: true})
	}
	p.tookOver = own == window || request.WasHeld
}

func (p *Pacer) grantedAfter(region Region, moment time.Duration) (bytes float64) {
	for _, g := range p.grants {
		if g.by > moment && !(g.isGuess && region.Unheard) {
			bytes += g.bytes
		}
	}
	return bytes
}

func (p *Pacer) recordGrant(now time.Duration, regions []Region, bytes float64) {
	for _, region := range regions {
		// A link that has just stalled shows next to no rate, and one row must not cost hours of it.
		crossing := min(bytes/(overdrive*region.BytesPerSecond), (p.bound / burstsInBound).Seconds())
		p.paidUntil[region.Name] = max(p.paidUntil[region.Name], now) + time.Duration(crossing*float64(time.Second))
	}
	p.grants = slices.DeleteFunc(p.grants, func(g grant) bool { return g.by < now-p.bound })

	// The load is given at least one step in which to publish the rows.
	step := p.bound / stepsInBound
	last := len(p.grants) - 1
	if last >= 0 && p.grants[last].by >= now+step {
		p.grants[last].bytes += bytes
		return
	}
	p.grants = append(p.grants, grant{by: now + 2*step, bytes: bytes})
}
