package e2e

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// The interceptor stands for a bit that flips in a buffer at either end, where TLS does not cover the answer.
func TestABitThatFlipsInAnAnswerIsNoticed(t *testing.T) {
	c := start(t, smallest())
	published := client.Encode(nil, client.FP32, []float32{1, 2, 3, 4})
	_, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "users", IDs: []uint64{7}, Values: published})
	c.must(err)
	c.await(func() error {
		host, err := client.DialHost(c.ctx, c.Hosts[0].Address, c.As(trust.Reader))
		if err != nil {
			return err
		}
		defer host.Close()
		rows, err := host.Lookup(c.ctx, "users", []uint64{7})
		if err == nil && !bytes.Equal(rows.Value(0), published) {
			err = errors.New("the row has not arrived")
		}
		return err
	})

	flip := func(ctx context.Context, method string, request, reply any, to *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := call(ctx, method, request, reply, to, options...)
		if answer, isLookup := reply.(*freshetv1.LookupManyResponse); isLookup && len(answer.Values) > 0 {
			answer.Values[0] ^= 1
		}
		return err
	}
	host, err := client.DialHost(c.ctx, c.Hosts[0].Address, c.As(trust.Reader), grpc.WithChainUnaryInterceptor(flip))
	c.must(err)
	defer host.Close()
	if rows, err := host.Lookup(c.ctx, "users", []uint64{7}); err == nil && !bytes.Equal(rows.Value(0), published) {
		t.Errorf("%x was published, and the client returned %x", published, rows.Value(0))
	}
}
