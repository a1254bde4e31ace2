package origin

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// feedsLackCPU reports whether taking fewer rows would help to send those that have been acknowledged.
// With cores to spare it would not: a connection can use only one, as in a region's first load.
func (o *origin) feedsLackCPU() bool {
	own := (*o.checkup.reports.Load())[o.self.Name]
	return own != nil && own.Vitals.Slowdown > 0 && slices.ContainsFunc(o.replica.Peers(), (*replica.Peer).SenderIsBehind)
}

// holdsBackTrainers reports whether any origin node publishes less than its trainers offer.
func (o *origin) holdsBackTrainers() bool {
	for _, report := range *o.checkup.reports.Load() {
		if report.Vitals.HoldsBack {
			return true
		}
	}
	return false
}
