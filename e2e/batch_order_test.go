package e2e

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/larkfeed/freshet/client"
)

// watchedContext says when it is first asked for its end, which shows that the call that has it has begun.
type watchedContext struct {
	context.Context
	asked func()
}

func (w watchedContext) Done() <-chan struct{} {
	w.asked()
	return w.Context.Done()
}

// submitAside returns once Submit has begun.
func (c cluster) submitAside(publisher *client.Publisher, b client.Batch) <-chan *client.Receipt {
	begun, submitted := make(chan struct{}), make(chan *client.Receipt, 1)
	go func() {
		receipt, err := publisher.Submit(watchedContext{c.ctx, sync.OnceFunc(func() { close(begun) })}, b)
		if err != nil {
			c.t.Error(err)
		}
		submitted <- receipt
	}()
	<-begun
	return submitted
}

func TestALoadLeavesOutWhatLaterBatchesHavePublished(t *testing.T) {
	c := start(t, withUserLimits("max_norm: 100"))
	publisher, reader := c.publisher("trainer"), c.reader("europe")
	c.publishNorm(publisher, 0, 1000, 1)

	// The origin is paused and the lanes are full, so the load waits for room while later batches pass it.
	signalOrigins := func(signal syscall.Signal) {
		for _, node := range c.Origins {
			c.must(node.Signal(signal))
		}
	}
	signalOrigins(syscall.SIGSTOP)
	submit := func(b client.Batch) *client.Receipt {
		receipt, err := publisher.Submit(c.ctx, b)
		c.must(err)
		return receipt
	}
	for range 32 {
		submit(usersOfNorm(0, 1000, 1))
	}
	load := usersOfNorm(0, 900, 2)
	load.Deletes, load.Bulk, load.Paced = usersOfNorm(900, 1000, 0).IDs, true, true
	loading := c.submitAside(publisher, load)
	written := submit(usersOfNorm(800, 950, 3))
	deleted := submit(client.Batch{Table: "users", Deletes: usersOfNorm(0, 100, 0).IDs})
	refused := submit(usersOfNorm(100, 200, 60000))
	signalOrigins(syscall.SIGCONT)

	loaded := <-loading
	versions, err := loaded.Wait()
	c.must(err)
	later, err := written.Wait()
	c.must(err)
	_, err = deleted.Wait()
	c.must(err)
	if _, err := refused.Wait(); !errors.As(err, new(*client.GuardError)) {
		t.Fatalf("got %v, want a guard's refusal", err)
	}
	if slices.Contains(versions, 0) || !slices.Equal(versions[800:950], later) || !slices.Equal(loaded.Values(), load.Values) {
		t.Fatalf("the load has the versions %v, and the later batch %v", versions, later)
	}
	acknowledged := 0
	for places := range loaded.Acknowledged() {
		acknowledged += len(places)
	}
	if acknowledged != 1000 {
		t.Errorf("%d of the load's 1000 rows were acknowledged", acknowledged)
	}
	c.awaitNorm(reader, 100, 800, 2)
	c.awaitNorm(reader, 950, 1000, 0)
	c.awaitNorm(reader, 800, 950, 3)
	c.awaitNorm(reader, 0, 100, 0)
}

func TestABatchThatIsSlowToQueueStaysAheadOfALaterOne(t *testing.T) {
	c := start(t, smallest())
	publisher := c.publisher("trainer")
	goOn, hasBegun := make(chan struct{}), make(chan struct{})
	stall := sync.OnceFunc(func() { close(hasBegun); <-goOn })
	var earlier []uint64
	var publishing sync.WaitGroup
	publishing.Go(func() {
		var err error
		if earlier, err = publisher.Publish(watchedContext{c.ctx, stall}, usersOfNorm(0, 100, 1)); err != nil {
			t.Error(err)
		}
	})
	<-hasBegun
	submitted := c.submitAside(publisher, usersOfNorm(0, 100, 2))
	c.publishRandomRows(c.publisher("another"), "users", 1, 4) // That gives the later batch the time to pass, if it can.
	close(goOn)
	later, err := (<-submitted).Wait()
	c.must(err)
	publishing.Wait()
	for i := range earlier {
		if earlier[i] >= later[i] {
			t.Fatalf("user %d has the version %d from the earlier batch, and %d from the later", i, earlier[i], later[i])
		}
	}
}
