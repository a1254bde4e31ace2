package origin

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// tablesHeld returns the tables of which the origin has rows, as of all that was acknowledged before the call.
// Only leaders are heard, since a follower may still have the rows of a table that has just been emptied.
func (o *origin) tablesHeld(ctx context.Context, others *siblings) (map[row.Table]bool, error) {
	held, complete := map[row.Table]bool{}, map[uint32]bool{}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	var asking sync.WaitGroup
	var adding sync.Mutex
	for _, node := range o.watcher.Current().Origin.Nodes {
		asking.Go(func() {
			answer, err := o.callCatalogService(ctx, others, node, &report.CatalogRequest{WantsTablesLed: true})
			adding.Lock()
			defer adding.Unlock()
			if err != nil {
				return // its groups are missed below, if it leads any
			}
			for _, table := range answer.TablesHeld {
				held[row.Table(table)] = true
			}
			for _, p := range answer.CompletePartitions {
				complete[p] = true
			}
			if len(complete) == o.shape.Partitions {
				cancel()
			}
		})
	}
	asking.Wait()
	if len(complete) < o.shape.Partitions { // hosts would refuse a table that was taken for empty
		return nil, status.Error(codes.Unavailable, "some group has yet to say which tables have rows: see `freshet status`")
	}
	return held, nil
}

// describeTablesLed answers that question for the groups that this node leads.
func (o *origin) describeTablesLed(ctx context.Context, response *report.CatalogResponse) {
	barriers, confirmed := map[int]<-chan error{}, map[int]bool{}
	for number := range *o.terms.Load() {
		barriers[int(number)] = o.groups.BeginBarrier(int(number))
	}
	for number, passed := range barriers {
		select {
		case err := <-passed:
			confirmed[number] = err == nil
		case <-ctx.Done():
		}
	}
	listed := map[row.Table]bool{}
	for c := range o.replica.Copies {
		if !confirmed[c.ID.Partition.Group(o.shape.Groups)] {
			continue
		}
		c.RLock()
		for _, table := range c.Partition.Rows.Tables() {
			if table.Len() > table.Tombstones() && !listed[table.ID()] {
				response.TablesHeld, listed[table.ID()] = append(response.TablesHeld, uint64(table.ID())), true
			}
		}
		c.RUnlock()
		response.CompletePartitions = append(response.CompletePartitions, uint32(c.ID.Partition))
	}
}
