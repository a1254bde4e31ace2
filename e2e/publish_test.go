package e2e

import (
	"bytes"

	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

func TestPipelinedBatchesLandInOrderThroughAFailover(t *testing.T) {
	c := start(t, smallest())
	publisher := c.publisher("trainer")
	batch := client.Batch{Table: "users", Values: make([]byte, 30*16)}
	for number := range 30 {
		batch.IDs = append(batch.IDs, idOf(number))
	}
	var receipts []*client.Receipt
	for i := range 600 {
		if i == 200 {
			c.Origins[0].Kill()
		}
		batch.Values[0], batch.Values[1] = byte(i), byte(i>>8)
		receipt, err := publisher.Submit(c.ctx, batch)
		c.must(err)
		receipts = append(receipts, receipt)
	}
	latest := make([]uint64, len(batch.IDs))
	for i, receipt := range receipts {
		versions, err := receipt.Wait()
		c.must(err)
		for j := range versions {
			if versions[j] <= latest[j] {
				t.Fatalf("batch %d has version %d, after %d", i, versions[j], latest[j])
			}
		}
		latest = versions
	}
	origin, err := client.DialOrigin(c.ctx, local.Addresses(c.Origins), c.As(trust.Trainer))
	c.must(err)
	defer origin.Close()
	rows, err := origin.Read(c.ctx, "users", batch.IDs[:1])
	c.must(err)
	if rows[0].Version != latest[0] || !bytes.Equal(rows[0].Value, batch.Values[:16]) {
		t.Errorf("the origin has %v, not the last batch's version %d", rows[0], latest[0])
	}
}

// A trainer in another language needs only these calls, on any one node.
func TestAnyNodeTakesStampedPublishes(t *testing.T) {
	c := start(t, smallest())
	connection, err := grpc.NewClient(c.Origins[1].Address, c.As(trust.Trainer), trust.Expect(trust.Origin))
	c.must(err)
	defer connection.Close()
	node := freshetv1.NewPublishServiceClient(connection)
	opened, err := node.OpenWriter(c.ctx, &freshetv1.OpenWriterRequest{Writer: "python"})
	c.must(err)
	ids := []uint64{1, 2, 3, 4, 5, 6, 7, 8}
	publish := func(sequence uint64, fill byte, want codes.Code) []uint64 {
		t.Helper()
		answer, err := publishByHand(c.ctx, node, &freshetv1.PublishRequest{
			Rows:    &freshetv1.Rows{Table: "users", Ids: ids, Values: bytes.Repeat([]byte{fill}, 16*len(ids))},
			Stamp:   &freshetv1.Stamp{Writer: "python", Epoch: opened.Epoch, Sequence: sequence},
			Expires: anHourAfter(opened.Now),
		})
		if status.Code(err) != want {
			t.Fatalf("sequence %d: got %v, want %v", sequence, err, want)
		}
		return answer.GetVersions()
	}
	first, second := publish(1, 1, codes.OK), publish(3, 3, codes.OK)
	if again := publish(1, 1, codes.OK); !slices.Equal(again, first) {
		t.Errorf("a retry got versions %v, not %v", again, first)
	}
	publish(2, 2, codes.OutOfRange)
	publish(3, 4, codes.AlreadyExists)
	publish(4, 0xff, codes.InvalidArgument) // NaN
	c.publisher("python")
	publish(5, 5, codes.FailedPrecondition)

	read, err := node.Read(c.ctx, &freshetv1.ReadRequest{Table: "users", Ids: ids})
	c.must(err)
	if !slices.Equal(read.Versions, second) || !bytes.Equal(slices.Concat(read.Values...), bytes.Repeat([]byte{3}, 16*len(ids))) {
		t.Errorf("the rows are %v, not those of sequence 3", read)
	}
}
