package lookup

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// modelOf returns the model whose copies have a table that find has found. Any other model's would answer "not found".
func (held *shardRows) modelOf(table string) partition.Model {
	return held.Node.Replica.Catalog().ModelOfTable(table)
}

// copyOf fails with a *serving.NotReady for a model of which the node has only just heard.
func (held *shardRows) copyOf(model partition.Model, p partition.ID) (*serving.Copy, error) {
	c := held.Node.Replica.Copy(model.Copy(p))
	if c == nil {
		return nil, &serving.NotReady{Copy: model.Copy(p), Reason: serving.Restoring, Age: replica.UnknownAge}
	}
	return c, nil
}

// setModel is given the model of the last of a request's tables so far. A call is refused
// whole, so one for two models would have the rows of a healthy one fail with those of a stale one.
func (b *batch) setModel(model partition.Model, tables []string) error {
	if len(tables) > 1 && model != b.model {
		return status.Errorf(codes.InvalidArgument, "tables: %q is of model %s, and %q of model %s: look up one model at a time",
			tables[0], b.model, tables[len(tables)-1], model)
	}
	b.model = model
	return nil
}
