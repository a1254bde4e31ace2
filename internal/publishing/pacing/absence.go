package pacing

import "time"

// absence is a time in which every look has found a region cut off and out of service.
//
// A region that is out of service holds back a load's start, since its reports may lag. A publisher's bulk
// batches are each a load, and must not each wait for a region that the last one has just waited for in vain.
type absence struct{ since, until time.Duration }

// followAbsences comes after each look at the regions.
func (p *Pacer) followAbsences() {
	absences := map[string]absence{}
	for _, region := range p.regions {
		if !region.OutOfService || !region.CutOff {
			continue
		}
		now := region.CompleteAt
		earlier, wasAbsent := p.absences[region.Name]
		if !wasAbsent || now-earlier.until > reportLag {
			earlier.since = now
		}
		absences[region.Name] = absence{since: earlier.since, until: now}
	}
	p.absences = absences
}

// isSurelyAbsent reports whether a region has been absent for longer than its reports can lag.
func (p *Pacer) isSurelyAbsent(region Region) bool {
	absent := p.absences[region.Name]
	return absent.until-absent.since >= reportLag
}
