package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

// Each trainer has a replaced twin, so merged entries hold refusals beside publishes.
func TestTrainersThatShareEntriesEachGetTheirOwnOutcome(t *testing.T) {
	_, address := startOrigin(t)
	service := publishService(t, address)
	var trainers errgroup.Group
	for i := range uint64(24) {
		trainers.Go(func() error {
			var twins [2]*client.Publisher
			for n := range twins {
				publisher, err := client.NewPublisher(t.Context(), []string{address}, fmt.Sprint("trainer-", i))
				if err != nil {
					return err
				}
				defer publisher.Close()
				twins[n] = publisher
			}
			for step := range byte(5) {
				rows := client.Batch{Table: "items", IDs: []uint64{i}, Values: bytes.Repeat([]byte{step}, 256)}
				versions, err := twins[1].Publish(t.Context(), rows)
				if err != nil {
					return err
				}
				if _, err := twins[0].Publish(t.Context(), rows); !errors.Is(err, client.ErrFenced) {
					return fmt.Errorf("a replaced trainer got %v", err)
				}
				read, err := service.Read(t.Context(), &freshetv1.ReadRequest{Table: "items", Ids: rows.IDs})
				if err != nil || read.Versions[0] != versions[0] || !bytes.Equal(read.Values[0], rows.Values) {
					return fmt.Errorf("version %d was acknowledged, and the origin has %v (%v)", versions[0], read, err)
				}
			}
			return nil
		})
	}
	if err := trainers.Wait(); err != nil {
		t.Error(err)
	}
}

func TestAMergedEntryKeepsItsPartsExpiriesAndChecksums(t *testing.T) {
	var queue mergeQueue
	var refusals []error
	for _, expires := range []time.Duration{9 * time.Second, time.Second, 5 * time.Second} {
		done := func(outcome ledger.Outcome) { refusals = append(refusals, outcome.Err) }
		queue.add(proposal{entry: group.WithChecksum([]byte{1, 2, 3}), expires: readingAt(expires), done: done})
	}
	taken, _ := queue.take(2 * time.Second)
	if len(taken) != 2 || len(refusals) != 1 || !errors.Is(refusals[0], errExpired) {
		t.Fatalf("took %d, and refused with %v", len(taken), refusals)
	}
	if _, err := merge(taken); err != nil {
		t.Error(err)
	}
	taken[1].entry[group.ChecksumBytes+1] ^= 1
	if _, err := merge(taken); !errors.Is(err, batch.ErrDamaged) {
		t.Errorf("a flipped bit gave %v", err)
	}
}

func TestGroupsShareAQuestionOnlyIfTheyWereLedWhenItWasAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared openings
		var asked atomic.Int32
		answered := make(chan error)
		defer close(answered)
		ask := func() error {
			asked.Add(1)
			return <-answered
		}
		before, after := map[uint32]uint64{1: 5, 2: 7}, map[uint32]uint64{1: 5, 2: 8}
		for i, step := range []struct {
			group uint32
			terms map[uint32]uint64
			want  int32
		}{{1, before, 1}, {2, before, 1}, {1, after, 1}, {2, after, 2}} {
			go shared.check(t.Context(), opening{writer: "trainer", epoch: 3}, step.group, step.terms, ask)
			synctest.Wait()
			if asked.Load() != step.want {
				t.Errorf("step %d: group 0 was asked %d times, want %d", i, asked.Load(), step.want)
			}
		}
	})
}

// The stream breaks, as at a change of leader, while a cancelled request is still somewhere on its way.
func TestACancelledPublishIsShutOutWithoutWaitingForItsExpiry(t *testing.T) {
	_, address := startOrigin(t)
	held := make(chan *freshetv1.PublishToGroupRequest, 100)
	holding, breakStreams := context.WithCancel(t.Context())
	defer breakStreams()
	hold := func(ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		if holding.Err() != nil || !d.ClientStreams {
			return open(ctx, d, c, method, options...)
		}
		ctx, cancel := context.WithCancel(ctx)
		context.AfterFunc(holding, cancel)
		stream, err := open(ctx, d, c, method, options...)
		return holdingStream{stream, held}, err
	}
	publisher, err := client.NewPublisher(t.Context(), []string{address}, "cancelled", grpc.WithChainStreamInterceptor(hold))
	if err != nil {
		t.Fatal(err)
	}
	defer publisher.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	receipt, err := publisher.Submit(ctx, items(1, 1))
	if err != nil {
		t.Fatal(err)
	}
	late := <-held
	cancel()
	breakStreams()
	if _, err := receipt.Wait(); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	late.Expires.Milliseconds += 3_600_000
	if err := deliver(t, publishService(t, address), late); status.Code(err) != codes.OutOfRange {
		t.Errorf("only its expiry kept the request out, so the caller had to wait for that: got %v", err)
	}
}
