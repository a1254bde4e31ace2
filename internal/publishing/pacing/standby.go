package pacing

import (
	"math"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// standby has the two further limits on a release that is live nowhere: its share of the links, and the nodes' memory.
type standby struct {
	// paidUntil is when the narrowest link's share would have carried all that was granted under a share.
	paidUntil time.Duration
	// memory is the size of the largest further release that fits on every node. site has the fullest, or is "" if none can tell.
	memory float64
	site   string
}

// ObserveMemory says how large a further release every node can hold, and which site can hold no more.
func (p *Pacer) ObserveMemory(site string, bytes float64) {
	p.standby.site, p.standby.memory = site, bytes
}

// standbyRoom narrows the room that the regions' deadlines leave.
func (p *Pacer) standbyRoom(now time.Duration, regions []Region, request Request, bytes float64, tightest string) (float64, string) {
	if request.Share > 0 && len(regions) > 0 {
		unpaid := max(0, p.standby.paidUntil-now)
		free := (p.bound/burstsInBound - unpaid).Seconds() * request.Share * narrowestLink(regions)
		if free < bytes {
			bytes, tightest = free, "its share"
		}
	}
	if p.standby.site != "" {
		// Rows in flight will take memory that no report shows yet.
		var inFlight float64
		for _, region := range regions {
			inFlight = max(inFlight, p.grantedAfter(region, region.CompleteAt))
		}
		linkBytesPerMemoryByte := float64(request.LinkBytesPerRow()) / float64(request.RowBytes+row.MemoryOverhead)
		free := p.standby.memory*linkBytesPerMemoryByte - inFlight
		if free < bytes {
			bytes, tightest = free, "memory in "+p.standby.site
		}
	}
	return bytes, tightest
}

func (p *Pacer) chargeShare(now time.Duration, regions []Region, share, bytes float64) {
	if share > 0 {
		crossing := min(bytes/(share*narrowestLink(regions)), p.bound.Seconds())
		p.standby.paidUntil = max(p.standby.paidUntil, now) + time.Duration(crossing*float64(time.Second))
	}
}

func narrowestLink(regions []Region) (bytesPerSecond float64) {
	bytesPerSecond = math.Inf(1)
	for _, region := range regions {
		bytesPerSecond = min(bytesPerSecond, region.BytesPerSecond)
	}
	return bytesPerSecond
}
