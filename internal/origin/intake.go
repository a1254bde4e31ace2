package origin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/group"
	"github.com/larkfeed/freshet/internal/ledger"
)

const (
	proposedBytes = 128 << 20
	heldBytes     = 512 << 20
	// requestOverhead keeps tiny requests from being free.
	requestOverhead = 4 << 10
	// A group that is busy is asked again every busyPause, for up to busyPatience.
	busyPause    = 10 * time.Millisecond
	busyPatience = time.Second
)

// intake bounds the memory of publishes. Past proposedBytes a request waits, and
// its stream is not read, which slows its trainer. Past heldBytes it is refused.
type intake struct{ held, proposed *semaphore.Weighted }

func newIntake() *intake {
	return &intake{held: semaphore.NewWeighted(heldBytes), proposed: semaphore.NewWeighted(proposedBytes)}
}

// hold counts a request until release is called.
func (in *intake) hold(bytes int) (release func(), err error) {
	weight := int64(bytes + requestOverhead)
	if !in.held.TryAcquire(weight) {
		return nil, fmt.Errorf("%w: the node holds %d MiB of unanswered publishes: send this one again later", group.ErrBusy, heldBytes>>20)
	}
	return func() { in.held.Release(weight) }, nil
}

// admit is hold for an entry that is about to be proposed.
func (in *intake) admit(ctx context.Context, bytes int) (release func(), err error) {
	unhold, err := in.hold(bytes)
	if err != nil {
		return nil, err
	}
	weight := int64(bytes + requestOverhead)
	if err := in.proposed.Acquire(ctx, weight); err != nil {
		unhold()
		return nil, err
	}
	return func() { in.proposed.Release(weight); unhold() }, nil
}

// propose puts an entry into a group that this node leads. Unless it fails, done is called once.
func (o *origin) propose(ctx context.Context, number int, entry []byte, done func(version uint64, err error)) error {
	release, err := o.intake.admit(ctx, len(entry))
	if err != nil {
		return err
	}
	for waited := time.Duration(0); ; waited += busyPause {
		o.groups.do(func(node *group.Node, now time.Duration) {
			err = node.Propose(now, number, entry, func(version uint64, err error) { release(); done(version, err) })
		})
		if !errors.Is(err, group.ErrBusy) || waited >= busyPatience || ctx.Err() != nil {
			break
		}
		time.Sleep(busyPause)
	}
	if err != nil {
		release()
	}
	return err
}

// asStatus gives an error the code that publish.proto promises for it.
func asStatus(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	code := codes.Internal
	switch {
	case errors.Is(err, group.ErrNotLeader), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		code = codes.Unavailable
	case errors.Is(err, group.ErrBusy):
		code = codes.ResourceExhausted
	case errors.Is(err, ledger.ErrFenced):
		code = codes.FailedPrecondition
	case errors.Is(err, ledger.ErrEarly):
		code = codes.Aborted
	case errors.Is(err, ledger.ErrLate):
		code = codes.OutOfRange
	case errors.Is(err, ledger.ErrReused):
		code = codes.AlreadyExists
	}
	return status.Error(code, err.Error())
}

func invalid(err error) error { return status.Error(codes.InvalidArgument, err.Error()) }
