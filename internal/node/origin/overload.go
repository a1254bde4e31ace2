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

// shareHoldingBack returns the share of the origin's nodes that publish less than their trainers offer. A node whose
// commits take long counts too: the trainers' queues for it fill, and they then send less to all the others.
func (o *origin) shareHoldingBack() float64 {
	const longCommit = time.Second
	reports, holding := *o.checkup.reports.Load(), 0
	for _, report := range reports {
		if report.Vitals.HoldsBack || report.Vitals.Commit > longCommit {
			holding++
		}
	}
	return float64(holding) / float64(max(len(reports), 1))
}
