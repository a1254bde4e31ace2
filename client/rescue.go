package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// Rescue offers salvaged rows to the origin, which publishes those that are newer than its own.
// The rows may be of any groups: the request's own is ignored. It is safe to repeat.
// If the request has a checksum, each part is held to it before it is sent.
func (o *Origin) Rescue(ctx context.Context, request *freshetv1.RescueRequest) (*freshetv1.RescueResponse, error) {
	table, err := o.table(ctx, request.Table)
	if err != nil {
		return nil, err
	}
	if request.Forgotten != nil {
		whole := proto.CloneOf(request)
		whole.Group = uint32(partition.ID(request.Forgotten.Partition).Group(o.shape.Groups))
		return leader.Ask(ctx, o.leaders, int(whole.Group), freshetv1.TableServiceClient.Rescue, whole)
	}
	rows := batch.Batch{Table: table.id(), IDs: request.Ids, Values: request.Values, Deletes: request.Deletes}
	if err := rows.Check(); err != nil {
		return nil, err
	}
	if len(request.Versions) != rows.Len() {
		return nil, errors.New("versions: give one for each of ids and deletes")
	}
	total := &freshetv1.RescueResponse{}
	for _, part := range rows.Split(o.shape, batch.PartRows(rows.Table)) {
		some := &freshetv1.RescueRequest{
			Table: request.Table, Group: uint32(part.Group), Ids: part.IDs, Values: part.Values, Deletes: part.Deletes,
			Terms: request.Terms, Highest: request.Highest, TakeDoubtful: request.TakeDoubtful, DryRun: request.DryRun,
			UnsureFrom: request.UnsureFrom, Guessed: request.Guessed, Absent: request.Absent, Restamped: request.Restamped,
		}
		for _, i := range part.Rows {
			some.Versions = append(some.Versions, request.Versions[i])
		}
		batch.SumRescue(some)
		if !part.Matches(rows) || !slices.EqualFunc(some.Versions, part.Rows, func(version uint64, i int) bool { return version == request.Versions[i] }) {
			return nil, errOwnCopyDamaged
		}
		if !batch.RescueIntact(request) {
			return nil, errOwnCopyDamaged
		}
		counts, err := leader.Ask(ctx, o.leaders, part.Group, freshetv1.TableServiceClient.Rescue, some)
		if err != nil {
			return nil, fmt.Errorf("rescue rows of %s: %w", request.Table, err)
		}
		total.Unchanged += counts.Unchanged
		total.ChangedBack += counts.ChangedBack
		total.Changed += counts.Changed
		total.Added += counts.Added
		total.Deleted += counts.Deleted
		total.Superseded += counts.Superseded
		total.Doubtful += counts.Doubtful
	}
	return total, nil
}
