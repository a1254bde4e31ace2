package origin

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

func TestATrainerWithOneConnectionOpensAndFencesEveryGroup(t *testing.T) {
	replaced, address := startOrigin(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var dials atomic.Int32
	var mayDial atomic.Bool
	onlyOnce := client.Dialer(func(ctx context.Context, address string) (net.Conn, error) {
		if dials.Add(1) > 1 && !mayDial.Load() {
			return nil, errors.New("not yet")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	successor, err := client.NewPublisher(ctx, []string{address}, "trainer", onlyOnce)
	if err != nil {
		t.Fatal(err)
	}
	defer successor.Close()

	versions, err := replaced.Publish(ctx, items(0, 1000))
	if !errors.Is(err, client.ErrFenced) {
		t.Errorf("the replaced trainer's publish gave %v", err)
	}
	for id, version := range versions {
		if version != 0 {
			t.Fatalf("the replaced trainer has published row %d", id)
		}
	}
	mayDial.Store(true)
	if _, err := successor.Publish(ctx, items(0, 1000)); err != nil {
		t.Errorf("its successor's publish gave %v", err)
	}
}

func TestOpenWriterWithAStamp(t *testing.T) {
	_, address := startOrigin(t)
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	node := freshetv1.NewPublishServiceClient(connection)
	open := func() uint64 {
		opened, err := node.OpenWriter(t.Context(), &freshetv1.OpenWriterRequest{Writer: "rank-0"})
		if err != nil {
			t.Fatal(err)
		}
		return opened.Epoch
	}
	replaced := open()
	current := open()
	damaged := batch.NewStamp("rank-0", current)
	damaged.Writer = "rank-1"
	for _, c := range []struct {
		name, writer string
		stamp        *freshetv1.Stamp
		want         codes.Code
	}{
		{"a replaced epoch", "", batch.NewStamp("rank-0", replaced), codes.FailedPrecondition},
		{"an epoch that was never issued", "", batch.NewStamp("rank-0", 2*current), codes.InvalidArgument},
		{"no epoch", "", &freshetv1.Stamp{}, codes.InvalidArgument},
		{"a writer too", "rank-0", batch.NewStamp("rank-0", current), codes.InvalidArgument},
		{"a damaged stamp", "", damaged, codes.DataLoss},
		{"a repeat, after all those", "", batch.NewStamp("rank-0", current), codes.OK},
	} {
		_, err := node.OpenWriter(t.Context(), &freshetv1.OpenWriterRequest{Writer: c.writer, Stamp: c.stamp})
		if status.Code(err) != c.want {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}
}
