package e2e

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/knownbug"
	"github.com/larkfeed/freshet/lab/network"
)

// slowPaths limits all that a node sends to some others, together.
func (r *wireRig) slowPaths(from *wireNode, to []*wireNode, bitsPerSecond float64) {
	commands := []string{
		"qdisc add dev eth0 root handle 1: htb",
		fmt.Sprintf("class add dev eth0 parent 1: classid 1:1 htb rate %.0fbit", bitsPerSecond),
		"qdisc add dev eth0 parent 1:1 pfifo limit 20",
	}
	for _, node := range to {
		host, _, _ := net.SplitHostPort(node.Machine.Address)
		commands = append(commands, fmt.Sprintf("filter add dev eth0 parent 1: protocol ip u32 match ip dst %s/32 flowid 1:1", host))
	}
	var output strings.Builder
	command := exec.Command("tc", "-batch", "-")
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(strings.Join(commands, "\n")+"\n"), &output, &output
	err := from.Machine.Start(command)
	if errors.Is(err, exec.ErrNotFound) {
		r.t.Skip(err)
	}
	if err == nil {
		err = command.Wait()
	}
	if err != nil {
		r.t.Skipf("tc: %v: %s", err, &output)
	}
}

const (
	slowPathBudget = 8e6
	slowPathBound  = 40 * time.Second
)

// checkFreshThrough publishes rows that take about half of the budget, strikes the leader of group 0, and fails if a partition passes the bound.
func checkFreshThrough(t *testing.T, shards, groups int, strike func(r *wireRig, leader *wireNode)) {
	const rowsPerSecond = 1800
	r := startWireRig(t, wirePlan{
		regions: []string{"europe"}, shards: shards, budgets: wireBothWays(slowPathBudget, network.Link{From: wireOrigin, To: "europe"}),
		settings: fmt.Sprintf("partitions: 6\ngroups: %d\nstaleness: {target: 20s, bound: %v}", groups, slowPathBound),
	})
	publisher := r.publisher("trainer")
	published := 0
	train := func(span time.Duration, each func()) {
		for began, first := time.Now(), published; time.Since(began) < span; time.Sleep(500 * time.Millisecond) {
			rows := first + int(time.Since(began).Seconds()*rowsPerSecond) + 1 - published
			_, err := publisher.Publish(r.ctx, wireNoise(published, rows))
			r.must(err)
			published += rows
			each()
		}
	}
	train(10*time.Second, func() {})

	status, err := r.status()
	r.must(err)
	for _, node := range r.in(wireOrigin) {
		if node.name == status.Groups[0].Leader {
			t.Logf("%s is struck", node.name)
			strike(r, node)
		}
	}
	began := time.Now()
	train(90*time.Second, func() {
		status, err := r.status()
		if err == nil && status.Regions[0].FrontierAge.AsDuration() > slowPathBound {
			t.Fatalf("after %v a partition is past the bound, %d of %d relays are ready, and %s leads group 0. The warnings are %v",
				time.Since(began).Round(time.Second), status.Regions[0].HostsReady, 2*shards, status.Groups[0].Leader, status.Warnings)
		}
	})
}

func killWireNode(_ *wireRig, node *wireNode) { node.Kill() }

// Each shard has one partition, as with the default 24 partitions and 24 shards, so one origin node feeds it.
// That node's path to the shard's two relays carries an eighth of the shard's part of the link. The other nodes' paths are sound.
// If the node were dead, the shard would stay fresh. So it must if the node is sick.
func TestASlowPathFromAnOriginNodeToOneShardCostsNoMoreThanItsDeath(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	t.Run("dead", func(t *testing.T) { checkFreshThrough(t, 6, 3, killWireNode) })
	t.Run("slow", func(t *testing.T) {
		checkFreshThrough(t, 6, 3, func(r *wireRig, leader *wireNode) {
			r.slowPaths(leader, append(r.in("europe", "-0a"), r.in("europe", "-0b")...), slowPathBudget/6/8)
		})
	})
}

// An origin node's path to the region carries an eighth of its share of the link, and the other nodes' paths are sound.
// With three groups it hands over. It must do so too if it leads every group.
func TestASlowPathFromTheOnlyLeaderCostsNoMoreThanItsDeath(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for _, groups := range []int{3, 1} {
		t.Run(fmt.Sprintf("groups=%d", groups), func(t *testing.T) {
			checkFreshThrough(t, 1, groups, func(r *wireRig, leader *wireNode) {
				r.slowPaths(leader, r.in("europe"), slowPathBudget/float64(groups)/8)
			})
		})
	}
}
