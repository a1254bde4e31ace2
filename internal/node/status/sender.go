package status

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/software"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// linkTrends turns the counters of a node's links into rates.
type linkTrends map[modelLink]*linkTrend

type modelLink struct {
	model partition.Model
	to    string
}

type linkTrend struct {
	sent, overdue trend
	overduePeak   uint64
	budget        float64
	partitionsFed uint32
}

// observeSender describes an origin node or a relay as a sender to other sites.
func (n Node) observeSender(now time.Duration, state replica.Status, links linkTrends) *report.Sender {
	sender := &report.Sender{Name: n.Self.Name, Software: software.Version(), Trouble: n.trouble(), Sicknesses: n.sicknesses()}
	sender.EgressBitsPerSecond = n.Exchange.Egress()
	feeds := map[partition.Model][]replica.FeedStatus{}
	for _, held := range state.Copies {
		// A follower's feeds only mirror the leader's.
		if held.Leading || n.Self.Role != replica.Origin {
			feeds[held.ID.Model] = append(feeds[held.ID.Model], held.Feeds...)
			sender.Auditing = sender.Auditing || slices.ContainsFunc(held.Feeds, func(feed replica.FeedStatus) bool { return feed.Auditing })
		}
	}
	for _, usage := range n.Exchange.Usage() {
		observe := func(model partition.Model) *report.Link {
			key := modelLink{model, usage.Site}
			if links[key] == nil {
				links[key] = &linkTrend{}
			}
			part := links[key].observe(now, usage, feeds[model])
			if n.Self.Role != replica.Origin {
				part.IdleBacklogRows = 0 // the origin counts those rows too
			}
			return part
		}
		part := observe(partition.BaseModel)
		part.Models = map[string]*report.Link{}
		for _, model := range modelsAmong(state.Copies)[1:] {
			own := observe(model)
			own.To, own.BudgetBitsPerSecond, own.UsedBitsPerSecond = "", 0, 0 // the link has those
			part.Models[model.String()] = own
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
				part.SentAge = max(part.SentAge, inAgeUnits(feed.SentAge))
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
