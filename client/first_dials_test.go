package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestAnotherOriginIsAskedOnlyIfTheFirstIsSlowOrFails(t *testing.T) {
	for first, want := range map[string]struct {
		asked int32
		took  time.Duration
	}{"answers": {1, 0}, "fails": {2, 0}, "is silent": {2, nextOriginAfter}} {
		synctest.Test(t, func(t *testing.T) {
			var addresses []string
			for i := range 24 {
				addresses = append(addresses, fmt.Sprint("never-dialled-", i))
			}
			var asked atomic.Int32
			began := time.Now()
			connection, _, err := raceOrigins(t.Context(), addresses, nextOriginAfter, nil, func(ctx context.Context, _ *grpc.ClientConn) (*freshetv1.DescribeResponse, error) {
				if asked.Add(1) > 1 || first == "answers" {
					return &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_ORIGIN}, nil
				}
				if first == "is silent" {
					<-ctx.Done()
				}
				return nil, errors.New("no answer")
			})
			if err != nil {
				t.Fatal(err)
			}
			defer connection.Close()
			if asked.Load() != want.asked || time.Since(began) != want.took {
				t.Errorf("if the first %s, %d nodes are asked in %v", first, asked.Load(), time.Since(began))
			}
		})
	}
}
