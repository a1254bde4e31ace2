package e2e

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// leaders speaks PublishToGroup as a trainer that keeps to no rules.
func (c cluster) leaders() *leader.Finder {
	finder := leader.NewFinder(local.Addresses(c.Origins), func(address string) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, c.As(trust.Trainer), grpc.WithAuthority(trust.AnyNode))
	})
	c.t.Cleanup(finder.Close)
	return finder
}

func TestAFloodOfWriterNamesFencesNoTrainer(t *testing.T) {
	const names = 5000
	plan := smallest()
	plan.Binary = plainBinary
	c := start(t, plan)
	busy, waiting := newTrainer(c.publisher("busy")), newTrainer(c.publisher("yet-to-publish"))
	c.must(busy.step(c.ctx))

	// As from a job that restarts in a loop under new names: each opens a writer, and publishes once.
	service := freshetv1.NewPublishServiceClient(c.dial(c.Origins[0].Address))
	var flood errgroup.Group
	flood.SetLimit(64)
	for number := range names {
		flood.Go(func() error {
			name := fmt.Sprint("job-", number)
			opened, err := service.OpenWriter(c.ctx, &freshetv1.OpenWriterRequest{Writer: name})
			if err != nil {
				return err
			}
			_, err = publishByHand(c.ctx, service, &freshetv1.PublishRequest{
				Rows:    &freshetv1.Rows{Table: "users", Deletes: []uint64{7}},
				Stamp:   &freshetv1.Stamp{Writer: name, Epoch: opened.Epoch, Sequence: 1},
				Expires: anHourAfter(opened.Now),
			})
			return err
		})
	}
	c.must(flood.Wait())

	c.must(busy.step(c.ctx))
	c.must(waiting.step(c.ctx))
	c.must(newTrainer(c.publisher("newcomer")).step(c.ctx))
}

func TestAnEpochThatWasNeverIssuedLocksNoWriter(t *testing.T) {
	c := start(t, smallest())
	running, leaders := newTrainer(c.publisher("trainer")), c.leaders()
	newest, err := leaders.NewEpoch(c.ctx)
	c.must(err)
	const aDay = 86_400e6 // in versions
	for group := range uint32(3) {
		for _, epoch := range []uint64{math.MaxUint64, newest + aDay} {
			stamp := &freshetv1.Stamp{Writer: "trainer", Epoch: epoch}
			_, err := leaders.Publish(c.ctx, &freshetv1.PublishToGroupRequest{Group: group, Stamp: stamp})
			if status.Code(err) != codes.InvalidArgument {
				t.Errorf("group %d answered an open in epoch %d with %v", group, epoch, err)
			}
		}
	}
	c.must(running.step(c.ctx))

	c.must(newTrainer(c.publisher("trainer")).step(c.ctx))
	if err := running.step(c.ctx); !errors.Is(err, client.ErrFenced) {
		t.Errorf("the trainer that was replaced got %v", err)
	}
}
