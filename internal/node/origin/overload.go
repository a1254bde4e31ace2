package origin

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/node/intake"
)

// strain looks at the feeds only while the cores are full. Otherwise fewer rows would not help
// them: a connection can use only one core, as in a region's first load.
func (o *origin) strain() intake.Strain {
	own := (*o.checkup.reports.Load())[o.self.Name]
	if own == nil || !own.Vitals.Slowdown.IsSevere() {
		return intake.Strain{}
	}
	return intake.Strain{CoresAreFull: true, FeedsAreBehind: slices.ContainsFunc(o.replica.Peers(), (*replica.Peer).SenderIsBehind)}
}

// holdsBackTrainers reports whether any origin node publishes less than its trainers offer. A node whose commits
// take long counts too: the trainers' queues for it fill, and they then send less to all the others.
func (o *origin) holdsBackTrainers() bool {
	const longCommit = time.Second
	for _, report := range *o.checkup.reports.Load() {
		if report.Vitals.HoldsBack || report.Vitals.Commit > longCommit {
			return true
		}
	}
	return false
}
