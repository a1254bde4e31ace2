package status

import (
	"context"
	"errors"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/machine/software"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// ReportHost keeps a host's relays told of its state until ctx ends.
// Ready returns why the host refuses lookups, or nil. Only a relay that isOwn counts the host: any other has it for a while.
func ReportHost(ctx context.Context, node Node, shard partition.Shard, ready func() error, isOwn func(relay string) bool) {
	audits := auditLog{}
	lookups := newWindow(clock.Now(), trendSpan, node.Replica.Traffic().Lookups)
	node.watch(ctx, func(now time.Duration, state replica.Status) {
		said := hostReport(shard, ready())
		said.Trouble, said.Audits = node.trouble(), audits.observe(now, state.Copies)
		said.Eras, said.Keeping = erasOf(state.Copies), report.Keeping(node.Replica.Keeping())
		said.UnreadyModels, said.Ages = unreadyModels(state.Copies), oldestAges(state.Copies)
		said.Releases = node.observeReleases(now, state.Copies)
		lookups.advance(now)
		said.Lookups = drawLookups(lookups.rates(), mostTablesFromHost, false)
		for _, peer := range state.Peers {
			if isOwn(peer.Name) && (said.CountedBy == "" || peer.Name < said.CountedBy) {
				said.CountedBy = peer.Name
			}
		}
		node.send(said)
	})
}

func hostReport(shard partition.Shard, refusal error) *report.Host {
	return &report.Host{
		ShardIndex: uint32(shard.Index), ShardCount: uint32(shard.Count), Software: software.Version(),
		Refusal: textOf(refusal), Cause: causeOf(refusal),
	}
}

// oldestAges returns a host's ages. A copy with no proof counts for nothing, since the host then refuses its model.
func oldestAges(copies []replica.CopyStatus) map[string]int32 {
	ages := map[string]int32{}
	for _, held := range copies {
		model := held.ID.Model.String()
		ages[model] = max(ages[model], inAgeUnits(held.Age))
	}
	return ages
}

func causeOf(refusal error) freshetv1.UnreadyCause {
	held, _ := errors.AsType[*serving.NotReady](refusal)
	switch {
	case refusal == nil:
		return freshetv1.UnreadyCause_UNREADY_CAUSE_UNSPECIFIED
	case held != nil && held.Reason == serving.Stale:
		return freshetv1.UnreadyCause_UNREADY_CAUSE_STALE
	case held != nil && (held.Reason == serving.Restoring || held.Reason == serving.Repairing):
		return freshetv1.UnreadyCause_UNREADY_CAUSE_CATCHING_UP
	}
	return freshetv1.UnreadyCause_UNREADY_CAUSE_IN_TRANSITION
}
