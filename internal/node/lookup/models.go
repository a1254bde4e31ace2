package lookup

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/model/partition"
)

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
