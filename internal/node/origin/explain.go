package origin

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/config"
)

// answerTimeout is how long a connected relay may take to answer.
// On a thin link that is full, a question waits seconds behind the rows ahead of it.
const answerTimeout = 25 * time.Second

// Explain is part of the TableService.
func (o *origin) Explain(ctx context.Context, request *freshetv1.ExplainRequest) (*freshetv1.ExplainResponse, error) {
	cluster := o.watcher.Current().WithImporters(o.replica.Catalog())
	table, err := o.operatorsTable(ctx, request.Table)
	if err != nil {
		return nil, invalid(err)
	}
	key := table.ID().Key(request.Id)
	p := partition.Of(key, o.shape.Partitions)
	var relays []string
	for _, region := range cluster.Regions {
		relays = append(relays, cluster.RelaysOf(region, p).Names()...)
	}
	var inquiry *exporter.Inquiry
	inquire := func(held *exporter.Copy) { inquiry = held.Inquire(clock.Now(), table.ID(), key, relays) }
	if err := o.useConfirmed(ctx, o.modelOf(table.Name).Copy(p), inquire); err != nil {
		return nil, asStatus(err)
	}
	select {
	case <-inquiry.Answered():
	case <-time.After(answerTimeout):
	case <-ctx.Done():
	}
	answers := inquiry.End()
	answers[o.self.Name] = inquiry.Own
	target := cluster.RecordedModel(o.replica.Catalog(), o.modelOf(table.Name)).Staleness.Target
	response := &freshetv1.ExplainResponse{Partition: uint32(p), Origin: holding(o.self.Name, inquiry.Own)}
	for _, region := range cluster.Regions {
		response.Regions = append(response.Regions, explainRegion(cluster, region, p, target, inquiry.Own, answers))
	}
	return response, nil
}

// explainRegion takes what a region holds only from its own relays. A sender
// believes in rows that are still in flight, or were lost when the link was cut.
func explainRegion(cluster *config.Config, region config.Region, p partition.ID, target time.Duration, origin *wire.Answer, answers map[string]*wire.Answer) *freshetv1.RegionHolding {
	told := &freshetv1.RegionHolding{Region: region.Name}
	// Each age is a time for which the region has lacked the row at most, so the least is the best.
	var ages []int64
	for _, relay := range cluster.RelaysOf(region, p) {
		answer := answers[relay.Name]
		if answer == nil {
			told.Silent = append(told.Silent, relay.Name)
			continue
		}
		told.Relays, ages = append(told.Relays, holding(relay.Name, answer)), append(ages, answer.AgeMs)
		// The version of a row that is not found follows the frontier, so it may differ though nothing is lacked.
		told.Current = told.Current || answer.Version >= origin.Version || !answer.Found && !origin.Found
	}
	if told.Current {
		return told
	}
	for _, node := range slices.Sorted(maps.Keys(answers)) {
		for _, wait := range answers[node].Waits {
			if wait.Region == region.Name {
				told.QueuedAt, ages = node, append(ages, wait.AgeMs)
			}
		}
	}
	ages = slices.DeleteFunc(ages, func(age int64) bool { return age < 0 })
	if len(ages) > 0 {
		told.DueIn = durationpb.New(target - time.Duration(slices.Min(ages))*time.Millisecond)
	}
	return told
}

func holding(node string, answer *wire.Answer) *freshetv1.Holding {
	return &freshetv1.Holding{Node: node, Version: answer.Version, Found: answer.Found}
}
