package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// Rescue offers salvaged rows to the origin, which publishes those that it has provably lost, and those that the request chooses.
// The rows may be of any groups: the request's own is ignored. One with no rows goes to every group,
// unless it has a frontier, which is its own group's. It is safe to repeat.
// If the request has a checksum, each part is held to it before it is sent.
func (o *Origin) Rescue(ctx context.Context, request *freshetv1.RescueRequest) (*freshetv1.RescueResponse, error) {
	table, err := o.table(ctx, request.Table)
	if err != nil {
		return nil, err
	}
	rows := batch.Batch{Table: table.id(), IDs: request.Ids, Values: request.Values, Deletes: request.Deletes}
	if err := rows.Check(); err != nil {
		return nil, err
	}
	if len(request.Versions) != rows.Len() {
		return nil, errors.New("versions: give one for each of ids and deletes")
	}
	total := &freshetv1.RescueResponse{}
	parts := rows.Split(o.shape, batch.PartRows(rows.Table))
	if request.Frontier != nil && rows.Len() == 0 {
		parts = []batch.Part{{Group: int(request.Group)}}
	} else if rows.Len() == 0 {
		parts = make([]batch.Part, o.shape.Groups)
		for group := range parts {
			parts[group].Group = group
		}
	}
	for _, part := range parts {
		some := &freshetv1.RescueRequest{
			Table: request.Table, Group: uint32(part.Group), Ids: part.IDs, Values: part.Values, Deletes: part.Deletes,
			Terms: request.Terms, Highest: request.Highest, Doubtful: request.Doubtful, DryRun: request.DryRun,
			SalvageId: request.SalvageId, Guessed: request.Guessed, Restamped: request.Restamped, DeleteUnknown: request.DeleteUnknown,
			Frontier: request.Frontier, OtherCluster: request.OtherCluster, TakeUnproven: request.TakeUnproven,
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
		total.Changed += counts.Changed
		total.Added += counts.Added
		total.Deleted += counts.Deleted
		total.Superseded += counts.Superseded
		total.Doubtful += counts.Doubtful
		total.Conflicting += counts.Conflicting
		total.Unproven += counts.Unproven
		total.Unknown += counts.Unknown
		total.WithholdsRows = total.WithholdsRows || counts.WithholdsRows
	}
	return total, nil
}

// NoteComparison is for a writer that reads the origin's rows, and leaves alone those that it finds right.
// A later salvage then replaces no row of these tables merely because its version is old. It is safe to repeat.
func (o *Origin) NoteComparison(ctx context.Context, tables []string) error {
	var calls errgroup.Group
	for group := range o.shape.Groups {
		calls.Go(func() error {
			request := &freshetv1.NoteComparisonRequest{Group: uint32(group), Tables: tables}
			_, err := leader.Ask(ctx, o.leaders, group, freshetv1.TableServiceClient.NoteComparison, request)
			return err
		})
	}
	return calls.Wait()
}

// Reopen ends a rescue: the groups that an override has closed open writers and feed the regions again.
// It returns those groups, even with an error. Each group needs a leader and a second member. It is safe to repeat.
// A table of which the origin may lack rows loses its receipt. If hosts must then refuse it, Reopen fails unless it is forced,
// or the table's release is live nowhere and a salvage of it has been imported.
func (o *Origin) Reopen(ctx context.Context, force bool) (reopened []int, _ error) {
	answers := make([]*freshetv1.ReopenResponse, o.shape.Groups)
	var calls errgroup.Group
	for group := range answers {
		calls.Go(func() (err error) {
			answers[group], err = leader.Ask(ctx, o.leaders, group, freshetv1.TableServiceClient.Reopen, &freshetv1.ReopenRequest{Group: uint32(group), Force: force})
			if status.Code(err) == codes.FailedPrecondition {
				return fmt.Errorf("group %d is still closed: %w", group, err)
			}
			if err != nil {
				return fmt.Errorf("group %d may still be closed: see that two of its members are up, and try again: %w", group, err)
			}
			return nil
		})
	}
	err := calls.Wait()
	for group, answer := range answers {
		if answer.GetWasClosed() {
			reopened = append(reopened, group)
		}
	}
	return reopened, err
}
