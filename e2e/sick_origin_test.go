package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// quickToJudge has the shortest timeout for a sick node, and a bound that no test reaches.
const quickToJudge = "\nstaleness: {target: 10s, bound: 10m}"

// awaitLeading waits until a node leads some number of groups, and every group has a leader.
func (c cluster) awaitLeading(node *local.Process, want int) {
	c.t.Helper()
	c.await(func() error {
		status, err := c.askStatus()
		if err != nil {
			return err
		}
		led := map[string]int{}
		for _, group := range status.Groups {
			led[group.Leader]++
		}
		if led[node.Name] != want || led[""] > 0 {
			return fmt.Errorf("the nodes lead %v groups, and %s should lead %d", led, node.Name, want)
		}
		return nil
	})
}

func TestAnOriginNodeWithASlowPathLosesItsGroupsAndItsShareUntilItRecovers(t *testing.T) {
	plan := smallest()
	plan.Budget, plan.Cuttable, plan.Settings = 4e6, true, settings+quickToJudge
	c := start(t, plan)
	sick, others := c.Origins[0], c.Origins[1:]
	c.awaitLeading(sick, 1)
	publisher := c.publisher("trainer")
	c.SetSlow("europe", c.Origins[:1], 2000)
	// The others must have rows to deliver, or nothing shows that they would do better.
	stop := c.inBackground(func() error {
		if !hasBacklog(c.status()) {
			c.publishNoise(publisher)
		}
		return nil
	})
	c.awaitWarning("node_sick", sick.Name)
	c.awaitLeading(sick, 0)
	c.awaitShares(others, "europe", plan.Budget, 0.9)
	stop()

	c.SetSlow("europe", c.Origins[:1], 0)
	c.awaitStatus(`origin-1 +\S+ +up +\d`)
}

// hasBacklog reports whether so many rows wait that every origin node must have some.
func hasBacklog(status *freshetv1.StatusResponse) bool { return status.Regions[0].BacklogRows > 15_000 }

func TestAnOriginNodeThatKeepsPausingIsNamedAndLeadsNothing(t *testing.T) {
	plan := smallest()
	plan.Settings += quickToJudge
	c := start(t, plan)
	sick := c.Origins[0] // which leads group 0
	c.awaitLeading(sick, 1)
	c.inBackground(func() error { return stutter(sick) })
	c.awaitWarning("node_sick", sick.Name)
	c.awaitLeading(sick, 0)
	c.awaitStatus(`origin-1: is sick: its process ran for only`)
}

func TestAnOriginNodeThatATrainerCannotReachHandsOver(t *testing.T) {
	plan := smallest()
	plan.Settings += quickToJudge
	c := start(t, plan)
	hidden := c.Origins[1]
	c.awaitLeading(hidden, 1)
	firewall := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if address == hidden.Address {
			return nil, errors.New("no route to host")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	publisher, err := client.NewPublisher(c.ctx, local.Addresses(c.Origins), "trainer", c.As(trust.Trainer), firewall)
	c.must(err)
	defer publisher.Close()
	c.publishNoise(publisher) // which has rows for every group
	c.awaitStatus(`origin-2: is sick: a trainer`)
}

// stutter lets a node run briefly, and then stops it for most of a second.
func stutter(node *local.Process) error {
	time.Sleep(350 * time.Millisecond)
	if err := node.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	time.Sleep(600 * time.Millisecond)
	return node.Signal(syscall.SIGCONT)
}
