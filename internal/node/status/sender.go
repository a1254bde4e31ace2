package status

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// linkTrends turns the counters of a node's links into rates. They are by the site at the far end.
type linkTrends map[string]*linkTrend

type linkTrend struct {
	sent, overdue trend
	overduePeak   uint64
	budget        float64
	partitionsFed uint32
}

// observeSender describes an origin node or a relay as a sender to other sites.
func (n Node) observeSender(now time.Duration, state replica.Status, links linkTrends) *report.Sender {
	sender := &report.Sender{Name: n.Self.Name, Trouble: n.trouble(), Sicknesses: n.sicknesses()}
	sender.EgressBitsPerSecond = n.Exchange.Egress()
	var feeds []replica.FeedStatus
	for _, held := range state.Copies {
		// A follower's feeds only mirror the leader's.
		if held.Leading || n.Self.Role != replica.Origin {
			feeds = append(feeds, held.Feeds...)
		}
	}
	for _, feed := range feeds {
		sender.Auditing = sender.Auditing || feed.Auditing
	}
	for _, usage := range n.Exchange.Usage() {
		if links[usage.Site] == nil {
			links[usage.Site] = &linkTrend{}
		}
		part := links[usage.Site].observe(now, usage, feeds)
		if n.Self.Role != replica.Origin {
			part.IdleBacklogRows = 0 // the origin counts those rows too
		}
		sender.Links = append(sender.Links, part)
	}
	return sender
}

func (t *linkTrend) observe(now time.Duration, usage link.Usage, feeds []replica.FeedStatus) *report.Link {
	if usage.Budget != t.budget { // what was sent under another budget says nothing of this one's use
		t.budget, t.sent = usage.Budget, trend{}
	}
	part := &report.Link{To: usage.Site, BudgetBitsPerSecond: usage.Budget}
	for _, feed := range feeds {
		switch {
		case feed.Site != usage.Site:
		case feed.Receiver == "":
			part.IdleBacklogRows += uint64(feed.BacklogRows)
		default:
			part.BacklogRows += uint64(feed.BacklogRows)
			part.BacklogBytes += uint64(feed.BacklogBytes)
			part.OverdueRows += uint64(feed.OverdueRows)
			if !feed.Comparing {
				part.PartitionsFed++
			}
		}
	}
	if part.PartitionsFed != t.partitionsFed { // rows that left with their session were not sent
		t.partitionsFed, t.overdue = part.PartitionsFed, trend{}
	}
	if part.OverdueRows == 0 || part.OverdueRows > t.overduePeak {
		t.overduePeak = part.OverdueRows
	}
	part.OverduePeak = t.overduePeak
	part.UsedBitsPerSecond = float32(8 * t.sent.add(now, float64(usage.Bytes)))
	part.GainRowsPerSecond = float32(-t.overdue.add(now, float64(part.OverdueRows)))
	return part
}
