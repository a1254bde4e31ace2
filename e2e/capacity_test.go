package e2e

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// fill sets a capacity that the first thousand users exceed, and waits until every group refuses new ids.
// It returns with no other users than those.
func (c cluster) fill(publisher *client.Publisher) {
	c.t.Helper()
	c.publishNorm(publisher, 0, 1000, 1)
	c.writeEdited(c.ConfigPath, "\norigin:\n", "\norigin:\n  capacity: 4kB\n")
	probe := usersOfNorm(5000, 5100, 1)
	c.await(func() error {
		_, err := publisher.Publish(c.ctx, client.Batch{Table: "users", Deletes: probe.IDs})
		c.must(err)
		versions, _ := publisher.Publish(c.ctx, probe)
		if slices.Max(versions) != 0 {
			return errors.New("some new ids are still taken")
		}
		return nil
	})
}

func TestAFullOriginRefusesNewIDsByNameAndTrainsTheRest(t *testing.T) {
	c := start(t, smallest())
	publisher, reader := c.publisher("trainer"), c.reader("europe")
	c.fill(publisher)
	c.awaitStatus(`the rows have reached the capacity of 4.0 kB, so it refuses new ids`)

	for norm, bulk := range map[float32]bool{2: false, 3: true} {
		b := usersOfNorm(900, 1100, norm)
		b.Bulk = bulk
		receipt, err := publisher.Submit(c.ctx, b)
		c.must(err)
		versions, err := receipt.Wait()
		refusal, isFull := errors.AsType[*client.CapacityError](err)
		if !isFull || refusal.Table != "users" || !slices.Equal(refusal.IDs, b.IDs[100:]) || slices.Min(versions[:100]) == 0 || slices.Max(versions[100:]) != 0 {
			t.Fatalf("got %v, and the versions %v", err, versions)
		}
		for places := range receipt.Acknowledged() {
			if slices.Max(places) >= 100 {
				t.Errorf("row %d is said to be acknowledged", b.IDs[slices.Max(places)])
			}
		}
		c.awaitNorm(reader, 900, 1000, norm)
		c.awaitNorm(reader, 1000, 1100, 0)
	}

	// Deletes make room at once, and so does a higher capacity.
	_, err := publisher.Publish(c.ctx, client.Batch{Table: "users", Deletes: usersOfNorm(0, 1000, 0).IDs})
	c.must(err)
	awaitRoom := func(first, end uint64) {
		c.await(func() error {
			_, err := publisher.Publish(c.ctx, usersOfNorm(first, end, 4))
			return err
		})
		c.awaitNorm(reader, first, end, 4)
	}
	awaitRoom(1000, 1020)
	c.writeEdited(c.ConfigPath, "capacity: 4kB", "capacity: off")
	awaitRoom(2000, 3000)
	awaitRoom(3000, 4000)
}

func TestAFullOriginTellsAPlainCallerOfItsRefusedIDs(t *testing.T) {
	c := start(t, smallest())
	c.fill(c.publisher("trainer"))
	service := freshetv1.NewPublishServiceClient(c.dial(c.Origins[0].Address))
	opened, err := service.OpenWriter(c.ctx, &freshetv1.OpenWriterRequest{Writer: "plain"})
	c.must(err)
	b := usersOfNorm(999, 1001, 2)
	request := &freshetv1.PublishRequest{
		Rows:    &freshetv1.Rows{Table: b.Table, Ids: b.IDs, Values: b.Values},
		Stamp:   &freshetv1.Stamp{Writer: "plain", Epoch: opened.Epoch, Sequence: 1},
		Expires: &freshetv1.ClockReading{Clock: opened.Now.Clock, Milliseconds: opened.Now.Milliseconds + uint64(testTimeout.Milliseconds())},
	}
	if _, err := publishByHand(c.ctx, service, request); status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "1 new ids, such as [1000]") {
		t.Errorf("a caller that takes no refusals got %v", err)
	}
	request.TakesRefusals = true
	if response, err := publishByHand(c.ctx, service, request); err != nil || response.Versions[0] == 0 || response.Versions[1] != 0 {
		t.Errorf("one that takes them got %v and %v", response, err)
	}
}

func TestAFullOriginTakesRollbacksAndTowers(t *testing.T) {
	c := startWithHistory(t, smallest())
	publisher, reader := c.publisher("trainer"), c.reader("europe")
	c.publishNorm(publisher, 2000, 2100, 7)
	c.fill(publisher)
	export := t.TempDir()
	c.mustCommand("export", export)
	before := c.awaitRestorePoint()
	deleteSome := func(publisher *client.Publisher) {
		_, err := publisher.Publish(c.ctx, client.Batch{Table: "users", Deletes: usersOfNorm(2000, 2100, 0).IDs})
		c.must(err)
		c.awaitNorm(reader, 2000, 2100, 0)
	}
	deleteSome(publisher)
	c.mustCommand("import", export)
	c.awaitNorm(reader, 2000, 2100, 7)

	deleteSome(publisher)
	c.awaitCommand("rollback", "--to", before)
	c.awaitCommand("rollback", "--resume-writers")
	c.awaitNorm(reader, 2000, 2100, 7)

	if _, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{0}, Values: make([]byte, 64)}); err != nil {
		t.Errorf("a new tower: %v", err)
	}
}

// As with sessions, every id of the trainer is new. So a full origin takes none of its rows until old ones have expired.
func TestRowsExpireInAFullOriginThatRefusesAllOfItsTrainersIDs(t *testing.T) {
	c := start(t, withUserLimits("ttl: 5s, max_expiry_share: 1"))
	publisher := c.publisher("trainer")
	c.fill(publisher)
	next := uint64(10_000)
	c.await(func() error {
		next += 10
		_, err := publisher.Publish(c.ctx, usersOfNorm(next, next+10, 1))
		return err
	})
}
