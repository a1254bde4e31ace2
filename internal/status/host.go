package status

import (
	"context"
	"time"

	"github.com/larkfeed/freshet/internal/partition"
	"github.com/larkfeed/freshet/internal/replica"
	"github.com/larkfeed/freshet/internal/status/report"
)

// ReportHost keeps a host's relays told of its state until ctx ends.
// Ready returns why the host refuses lookups, or nil.
func ReportHost(ctx context.Context, node Node, shard partition.Shard, ready func() error) {
	audits := auditLog{}
	node.watch(ctx, func(now time.Duration, state replica.Status) {
		said := &report.Host{
			ShardIndex: uint32(shard.Index), ShardCount: uint32(shard.Count),
			Refusal: textOf(ready()), Trouble: textOf(node.Trouble()), Audits: audits.observe(now, state.Copies),
		}
		for _, peer := range state.Peers {
			if said.CountedBy == "" || peer.Name < said.CountedBy {
				said.CountedBy = peer.Name
			}
		}
		node.send(said)
	})
}
