package pacing

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// forgetAfter is how long a load may be silent before it is taken to have ended.
	forgetAfter = 30 * time.Second
	// mostLoads are remembered. Any more are paced all the same, but are not listed.
	mostLoads = 4096
)

// Request asks for room for some rows of a load.
type Request struct {
	Load uint64
	Name string
	// Rows are waiting, each with a value of RowBytes.
	Rows, RowBytes int
	// Progress is the share of the load that is done, or negative if that is unknown.
	Progress float64
	// ClusterEmpty says that the cluster has no rows. It counts only in a load's first request.
	ClusterEmpty bool
	// Standby says that the rows are of a release that is live nowhere. Share, unless zero, is the most of a link that it may take.
	Standby bool
	Share   float64
	// Urgent says that the rows undo bad training, whose writers are stopped. They may use up the margin for a cut; see urgentWindow.
	Urgent bool
	// BesideTraining says that the rows are a rollback's, and that another release of the model is live, whose writers go on.
	BesideTraining bool
	// BytesPublished, if it is known, is all that the load has published, under this leader and earlier ones.
	BytesPublished *int
	// WasHeld says that an earlier leader has held the load back, so that other loads may have filled the links.
	WasHeld bool
}

// LinkBytesPerRow returns what each of the rows takes on a link.
func (r Request) LinkBytesPerRow() int { return r.RowBytes + rowOverhead }

// Load is an import, or a model's first publish.
type Load struct {
	Name string
	// First: the load began in an empty cluster. No lookup has anything to lose, so it is not paced.
	First bool
	// Rows counts those that were granted.
	Rows int64
	// Progress is as in the last Request.
	Progress float64
	// PacedBy is the region that last held the load back, or "".
	PacedBy string

	began, heard time.Duration
	// The pace is measured from since, which moves on to next whenever the load's age has doubled. That leaves its first burst out.
	since, next milestone
	// waiting: its last request was not granted in full.
	waiting bool
	stall   stall
}

type milestone struct {
	at       time.Duration
	progress float64
}

func (l *Load) hear(now time.Duration, progress float64) {
	if l.heard-l.began > 2*(l.next.at-l.began) {
		l.since = l.next
		l.next = milestone{l.heard, l.Progress}
	}
	l.heard, l.Progress = now, progress
}

// Remaining estimates how long the load will take from now.
func (l Load) Remaining() (remaining time.Duration, known bool) {
	gained := l.Progress - max(0, l.since.progress)
	if gained < 0.001 {
		return 0, false
	}
	return time.Duration(float64(l.heard-l.since.at) * (1 - l.Progress) / gained), true
}

// Reserve returns how many of the rows may be published now. If that is not all, it names the region that has no room.
func (p *Pacer) Reserve(now time.Duration, request Request) (rows int, pacedBy string) {
	load := p.loadOf(now, request)
	load.hear(now, request.Progress)
	// A publisher announces its load again for each batch, for as long as it runs. By then it may be adding to a model that is served.
	if request.Rows == 0 && load.Rows > 0 && now-load.began > reportLag && p.someRegionIsCurrent(now) {
		load.First = false
	}
	rows = request.Rows
	if !load.First && rows > 0 {
		load.waiting = true
		size := float64(request.LinkBytesPerRow())
		regions := p.regionsPacing(now, load)
		if request.Urgent {
			regions = p.onlyHealthy(now, regions)
		}
		room, tightest := p.room(now, regions, load, request)
		if request.Standby {
			room, tightest = p.standbyRoom(now, regions, request, room, tightest)
		}
		// Rounding up lets through a dense layer that is larger than any window.
		fitting := math.Ceil(max(0, room) / float64(p.waitingLoads(now)) / size)
		if fitting < float64(rows) {
			rows, pacedBy = int(fitting), tightest
			load.PacedBy = tightest
		}
		load.waiting = rows < request.Rows
		load.stall.observe(now, regions, rows, pacedBy)
		if rows > 0 {
			p.recordGrant(now, regions, float64(rows)*size)
			p.chargeShare(now, regions, request.Share, float64(rows)*size)
		}
	}
	load.Rows += int64(rows)
	return rows, pacedBy
}

func (p *Pacer) someRegionIsCurrent(now time.Duration) bool {
	return slices.ContainsFunc(p.regionsInService(), func(region Region) bool { return now-region.CompleteAt < reportLag })
}

// Knows reports whether a load has made a request before.
func (p *Pacer) Knows(load uint64) bool { return p.loads[load] != nil }

// HandOver has another pacer go on with a load, if this one knows of it. Its rows stay in flight here.
func (p *Pacer) HandOver(load uint64, to *Pacer) {
	if known := p.loads[load]; known != nil && len(to.loads) < mostLoads {
		to.loads[load] = known
	}
	p.Finish(load)
}

// Finish forgets a load. Its rows stay in flight.
func (p *Pacer) Finish(load uint64) { delete(p.loads, load) }

// Loads lists those that are running, the oldest first.
func (p *Pacer) Loads(now time.Duration) []Load {
	var running []Load
	for _, load := range p.loads {
		if now-load.heard <= forgetAfter {
			running = append(running, *load)
		}
	}
	slices.SortFunc(running, func(a, b Load) int { return cmp.Or(cmp.Compare(a.began, b.began), cmp.Compare(a.Name, b.Name)) })
	return running
}

func (p *Pacer) loadOf(now time.Duration, request Request) *Load {
	maps.DeleteFunc(p.loads, func(_ uint64, load *Load) bool { return now-load.heard > forgetAfter })
	if known := p.loads[request.Load]; known != nil {
		return known
	}
	if request.Urgent && request.BytesPublished != nil { // it may have had more than a window
		p.grants = append(p.grants, grant{by: now, bytes: float64(*request.BytesPublished)})
	} else if request.Rows > 0 && !p.tookOver {
		// A load's first request is for no rows. So this one began under another leader, or has long been silent.
		p.assumeEarlierGrants(now, request)
	}
	start := milestone{now, request.Progress}
	load := &Load{Name: request.Name, First: request.ClusterEmpty, began: now, heard: now, since: start, next: start}
	if len(p.loads) < mostLoads {
		p.loads[request.Load] = load
	}
	return load
}

// waitingLoads counts those among which the room is shared.
func (p *Pacer) waitingLoads(now time.Duration) (count int) {
	for _, load := range p.loads {
		if load.waiting && now-load.heard <= 2*p.RetryAfter() {
			count++
		}
	}
	return max(count, 1)
}
