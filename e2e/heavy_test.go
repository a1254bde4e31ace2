package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// heavy runs the tests of size at their own size; their short twins always run. That gain has no figure. It is off by default
// because they take gigabytes. Turn it on after changing work that grows with a partition. See
// journal/bugs/34-walks-under-the-lock.md.
var heavy = flag.Bool("heavy", false, "also run the tests that take gigabytes of memory and disk")

func startHeavy(t *testing.T) cluster {
	if !*heavy {
		t.Skip("it takes gigabytes: run it with -heavy")
	}
	plan := smallest()
	plan.Settings = strings.Replace(plan.Settings, "groups: 3", "groups: 1", 1)
	return start(t, plan)
}

// bulk returns rows of items that the trainer does not use, a mebibyte for each 4096.
func bulk(first, count int) client.Batch {
	batch := client.Batch{Table: "items", Values: make([]byte, 256*count)}
	for i := range count {
		batch.IDs = append(batch.IDs, idOf(rowsInTable+first+i))
		batch.Values[256*i] = byte(rand.Uint32())
	}
	return batch
}

func TestALaggingMemberCatchesUpFromALargeSnapshotUnderLoad(t *testing.T) {
	const rows, step = 600 << 10, 4 << 10 // 150 MiB
	c := startHeavy(t)
	trainer, loader, laggard := newTrainer(c.publisher("trainer")), c.publisher("loader"), c.Origins[2]
	laggard.Kill()
	next := 0
	load := func() error {
		_, err := loader.Publish(c.ctx, bulk(next%rows, step))
		next += step
		return err
	}
	for next < 4*rows { // so that the log no longer reaches back to the laggard
		c.must(load())
	}
	burst := func() (err error) {
		for i := 0; i < 32 && err == nil; i++ {
			err = load()
		}
		return err
	}
	stopLoading, stopTraining := c.inBackground(burst), c.inBackground(func() error { return trainer.step(c.ctx) })
	c.must(laggard.Start())
	c.await(func() error {
		if _, err := c.fetch(laggard, "/readyz"); err != nil || !strings.Contains(laggard.Log(100), "snapshot loaded") {
			return fmt.Errorf("it has loaded no snapshot: %v", err)
		}
		return nil
	})
	c.Origins[1].Kill() // so that every quorum needs the laggard
	stopTraining()
	c.train(trainer)
	stopLoading()
	c.must(c.Origins[1].Start())
	c.awaitWhole()
	c.checkOrigin(trainer)
	c.expectNothingToRepair()
	t.Logf("%d MiB were published. The laggard's log:\n%s", next/step, laggard.Log(100))
}

// The followers are stopped most of the time, so the leader is offered far more than it can commit.
func TestAnOverloadedOriginPushesBackAndLosesNothing(t *testing.T) {
	const trainers, step = 100, 32 << 10 // 8 MiB
	c := startHeavy(t)
	leader := c.Origins[0]
	var publishers []*client.Publisher
	for i := range trainers / 2 {
		publishers = append(publishers, c.publisher(fmt.Sprint("trainer-", i)))
	}
	stopStalling := c.inBackground(func() error {
		for _, pause := range []struct {
			signal syscall.Signal
			span   time.Duration
		}{{syscall.SIGSTOP, 200 * time.Millisecond}, {syscall.SIGCONT, 200 * time.Millisecond}} {
			for _, follower := range c.Origins[1:] {
				_ = follower.Signal(pause.signal) // one that has exited fails the test anyway
			}
			time.Sleep(pause.span)
		}
		return nil
	})
	var peak float64
	stopWatching := c.inBackground(func() error {
		peak = max(peak, c.metric(leader, "process_resident_memory_bytes"))
		time.Sleep(100 * time.Millisecond)
		return nil
	})
	connection, err := grpc.NewClient(leader.Address, c.As(trust.Trainer), trust.Expect(trust.Origin))
	c.must(err)
	defer connection.Close()

	// Half of the trainers use the client, and half make plain calls and retry them.
	began, rows := time.Now(), bulk(0, step)
	var refusals atomic.Int64
	var running sync.WaitGroup
	for i := range trainers {
		running.Go(func() {
			for range 2 {
				var err error
				if i%2 == 0 {
					_, err = publishers[i/2].Publish(c.ctx, rows)
				} else {
					err = publishPlainly(c.ctx, connection, fmt.Sprint("plain-", i), rows, &refusals)
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	running.Wait()
	stopStalling()
	stopWatching()
	t.Logf("%d MiB took %v, with %d plain calls refused; the leader's memory peaked at %.0f MiB",
		2*trainers*8, time.Since(began), refusals.Load(), peak/(1<<20))
	origin, err := client.DialOrigin(c.ctx, local.Addresses(c.Origins), c.As(trust.Trainer))
	c.must(err)
	defer origin.Close()
	got, err := origin.Read(c.ctx, "items", rows.IDs)
	c.must(err)
	for i, r := range got {
		if string(r.Value) != string(rows.Values[256*i:][:256]) {
			t.Fatalf("row %d is not as it was acknowledged", rows.IDs[i])
		}
	}
}

func publishPlainly(ctx context.Context, connection *grpc.ClientConn, writer string, b client.Batch, refusals *atomic.Int64) error {
	node := freshetv1.NewPublishServiceClient(connection)
	var request *freshetv1.PublishRequest
	for {
		var err error
		if request == nil {
			request, err = firstRequest(ctx, node, writer, &freshetv1.Rows{Table: b.Table, Ids: b.IDs, Values: b.Values})
		}
		if err == nil {
			_, err = publishByHand(ctx, node, request)
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		refusals.Add(1)
		time.Sleep(100 * time.Millisecond)
	}
}
