package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// Each of two trainers cannot reach one origin node, and not the same one. Both reach origin-3, which could lead every group.
func TestTwoTrainersThatEachMissAnotherOriginNodeCanPublish(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for name, hidden := range map[string][]int{"the same node": {0, 0}, "different nodes": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			plan := smallest()
			plan.Settings += quickToJudge
			c := start(t, plan)
			for _, node := range c.Origins {
				c.awaitLeading(node, 1)
			}
			var publishers []*client.Publisher
			cut := make(chan struct{})
			connections := make(chan net.Conn, 1000)
			for number, index := range hidden {
				firewall := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
					if address != c.Origins[index].Address {
						return new(net.Dialer).DialContext(ctx, "tcp", address)
					}
					select {
					case <-cut:
						return nil, errors.New("no route to host")
					default:
					}
					connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
					if err == nil {
						connections <- connection
					}
					return connection, err
				})
				publisher, err := client.NewPublisher(c.ctx, local.Addresses(c.Origins), fmt.Sprint("trainer-", number), c.As(trust.Trainer), firewall)
				c.must(err)
				defer publisher.Close()
				publishers = append(publishers, publisher)
			}
			batch := client.Batch{Table: "users"}
			for id := range uint64(64) { // some for every group
				batch.IDs, batch.Values = append(batch.IDs, id), client.Encode(batch.Values, client.FP32, []float32{1, 2, 3, 4})
			}
			for _, publisher := range publishers {
				_, err := publisher.Publish(c.ctx, batch)
				c.must(err)
			}
			time.Sleep(12 * time.Second) // so that both are steady

			close(cut)
			for len(connections) > 0 {
				(<-connections).Close()
			}
			// docs/origin.md has this noticed in 18 s at this target.
			began := time.Now()
			ctx, cancel := context.WithTimeout(c.ctx, 75*time.Second)
			defer cancel()
			for number, publisher := range publishers {
				if _, err := publisher.Publish(ctx, batch); err != nil {
					t.Fatalf("after %v trainer-%d still cannot publish: %v. The warnings are %v", time.Since(began).Round(time.Second), number, err, c.status().Warnings)
				}
			}
			t.Logf("both published after %v", time.Since(began).Round(time.Second))
		})
	}
}
