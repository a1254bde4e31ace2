package leader

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// NewEpoch returns an epoch above all earlier ones. It is a version of group 0, so no two callers
// get the same one. Taking it changes nothing, so a first attempt that lands late cannot fence the second.
func (f *Finder) NewEpoch(ctx context.Context) (uint64, error) {
	taken, err := f.Publish(ctx, &freshetv1.PublishToGroupRequest{})
	return taken.GetVersion(), err
}

// OpenWriter moves a writer to a new epoch in every group.
func (f *Finder) OpenWriter(ctx context.Context, writer string, groups int) (epoch uint64, err error) {
	epoch, err = f.NewEpoch(ctx)
	if err != nil {
		return 0, err
	}
	return epoch, f.OpenEpoch(ctx, batch.NewStamp(writer, epoch), groups)
}

// OpenEpoch moves a writer to a stamp's epoch in every group. A repeat changes nothing.
//
// It sends no opening until it can send them all. Each node asks group 0 about
// an opening, and that group checks the epoch only once for the questions that come together.
func (f *Finder) OpenEpoch(ctx context.Context, stamp *freshetv1.Stamp, groups int) error {
	for group := range groups {
		if err := f.DoPublish(ctx, group, func(context.Context, *grpc.ClientConn) error { return nil }); err != nil {
			return err
		}
	}
	f.Expect(groups)
	calls, ctx := errgroup.WithContext(ctx)
	for group := range groups {
		calls.Go(func() error {
			_, err := f.Publish(ctx, &freshetv1.PublishToGroupRequest{Group: uint32(group), Stamp: stamp})
			return err
		})
	}
	return calls.Wait()
}

// OpenWriterWhileDialling is OpenWriter for a Finder that has only just been made, and whose caller has a connection to one node.
//
// When a thousand trainers start together, their handshakes with every node cost far more than their openings. That node has its
// connections already, so from a time on [Now] it is asked to take each step too. Both steps are safe to take twice.
func (f *Finder) OpenWriterWhileDialling(ctx context.Context, writer string, groups int, node *grpc.ClientConn, delegateAt time.Duration) (uint64, error) {
	delegate := freshetv1.NewPublishServiceClient(node)
	epoch, err := hedge(ctx, delegateAt, f.NewEpoch, func(ctx context.Context) (uint64, error) { return newEpochThrough(ctx, delegate) })
	if err != nil {
		return 0, err
	}
	stamp := batch.NewStamp(writer, epoch)
	direct := func(ctx context.Context) (uint64, error) { return epoch, f.OpenEpoch(ctx, stamp, groups) }
	delegated := func(ctx context.Context) (uint64, error) { return epoch, f.openEpochThrough(ctx, delegate, stamp) }
	return hedge(ctx, delegateAt, direct, delegated)
}

func newEpochThrough(ctx context.Context, node freshetv1.PublishServiceClient) (uint64, error) {
	stream, err := node.PublishToGroup(ctx)
	if err != nil {
		return 0, err
	}
	_ = stream.Send(&freshetv1.PublishToGroupRequest{PassOn: true}) // Recv has the cause
	taken, err := stream.Recv()
	if err == nil && !batch.AcknowledgementIntact(taken) {
		return 0, answer.ErrDamaged
	}
	return taken.GetVersion(), err
}

// openEpochThrough also takes the node's word for the grids, unless their source has been heard. The first batch may need them at once.
func (f *Finder) openEpochThrough(ctx context.Context, node freshetv1.PublishServiceClient, stamp *freshetv1.Stamp) error {
	opened, err := node.OpenWriter(ctx, &freshetv1.OpenWriterRequest{Stamp: stamp})
	if err != nil {
		return err
	}
	if opened.Epoch != stamp.Epoch {
		return answer.ErrDamaged
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.grids == nil {
		f.grids = opened.Grids
	}
	return nil
}

// hedge returns the outcome of direct, unless delegated succeeds before that.
// That is tried only once, so it cannot add much to an overload.
func hedge(ctx context.Context, delegateAt time.Duration, direct, delegated func(context.Context) (epoch uint64, err error)) (uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	succeeded := make(chan uint64, 1)
	delegation := time.AfterFunc(delegateAt-Now(), func() {
		if epoch, err := delegated(ctx); err == nil {
			succeeded <- epoch
			cancel()
		}
	})
	defer delegation.Stop()
	epoch, err := direct(ctx)
	if errors.Is(err, context.Canceled) && len(succeeded) > 0 {
		return <-succeeded, nil
	}
	return epoch, err
}
