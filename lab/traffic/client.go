package traffic

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/workload"
)

// Change is a row's new fp32 weights. Nil weights delete the row.
type Change struct {
	ID      uint64
	Weights []float32
}

// Batch is some changes to one table. That of a dense table has just one.
type Batch struct {
	Table   string
	Changes []Change
	// Weights has those of all the changes, end to end.
	Weights []float32
	// Waited is for how much real time its oldest row had been due to be sent.
	Waited time.Duration
	// Bulk marks the first load of the model.
	Bulk bool
	// Acknowledged, unless nil, may be told of changes that have been acknowledged before the whole batch is.
	// It is called in the publish's own goroutine, once at most for each change. versions is by change.
	Acknowledged func(changes []int, versions []uint64)
}

// Rounded is what a Client made of a batch.
type Rounded struct {
	// Values has the bytes that are published for each change, and nil for a delete.
	Values [][]byte
	// Step is the table's, or zero if it is exact. The part FinerShare of its rows gets half of that.
	Step, FinerShare float64
}

// Client is the library through which the trainer publishes. Calls overlap, but never for one row that is judged.
type Client interface {
	// PublishWeights rounds a batch, calls rounded once, and waits for the batch to be published.
	// It returns what [Publisher.Publish] does. If it fails without having called
	// rounded, nothing was sent. The memory of the batch, and that of
	// the rounded values, is used again from the moment that rounded returns.
	PublishWeights(ctx context.Context, b Batch, rounded func(Rounded)) ([]uint64, error)
}

// ExactClient is the Client of a system that takes only bytes. It rounds to the tables' formats and no further.
type ExactClient struct {
	Publisher Publisher
	Tables    []workload.Table
}

// PublishWeights implements Client.
func (c ExactClient) PublishWeights(ctx context.Context, b Batch, rounded func(Rounded)) ([]uint64, error) {
	table := c.Tables[slices.IndexFunc(c.Tables, func(t workload.Table) bool { return t.Name == b.Table })]
	format, err := client.ParseFormat(table.Format)
	if err != nil {
		return nil, err
	}
	values, writes := make([][]byte, len(b.Changes)), make([]Write, len(b.Changes))
	for i, change := range b.Changes {
		if change.Weights != nil {
			values[i] = client.Encode(nil, format, change.Weights)
		}
		writes[i] = Write{ID: change.ID, Value: values[i]}
	}
	rounded(Rounded{Values: values})
	return c.Publisher.Publish(ctx, b.Table, writes)
}
