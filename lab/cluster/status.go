package cluster

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/scenario"
)

const (
	statusTimeout = 3 * time.Second
	groupSize     = 3
	pollEvery     = 200 * time.Millisecond
)

// Status asks the origin for the state of the cluster. The lab uses the answer
// to aim faults and to draw charts, and never to check a promise.
func (c *Cluster) Status(ctx context.Context) (*freshetv1.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return client.Status(ctx, c.Addresses(scenario.Origin, scenario.TrainingSite), From(c.Operator), c.As.Monitor)
}

// Resume does what `freshet resume` does.
func (c *Cluster) Resume(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	_, err := client.Resume(ctx, c.Addresses(scenario.Origin, scenario.TrainingSite), From(c.Operator), c.As.Operator)
	return err
}

// await polls the status until a test of it returns nil. If the context ends
// first, the error says what was last amiss.
func (c *Cluster) await(ctx context.Context, test func(*freshetv1.StatusResponse) error) error {
	var amiss error
	for {
		status, err := c.Status(ctx)
		if err == nil {
			err = test(status)
			if err == nil {
				return nil
			}
		}
		if amiss == nil || ctx.Err() == nil {
			amiss = err
		}
		select {
		case <-ctx.Done():
			return amiss
		case <-time.After(pollEvery):
		}
	}
}

// AwaitBudgets returns once the status says that some budgets are in force.
func (c *Cluster) AwaitBudgets(ctx context.Context, budgets scenario.Budgets) error {
	return c.await(ctx, func(status *freshetv1.StatusResponse) error {
		inForce := scenario.Budgets{}
		for _, link := range status.Links {
			inForce[network.Link{From: link.From, To: link.To}] = link.BudgetBitsPerSecond
		}
		for link, bitsPerSecond := range budgets {
			if math.Abs(inForce[link]-bitsPerSecond) > 1 {
				return fmt.Errorf("the budget in force on %s is %.0f bit/s, not %.0f", link, inForce[link], bitsPerSecond)
			}
		}
		return nil
	})
}

// AwaitMember returns once an origin node is a full member of every group that lacks one.
func (c *Cluster) AwaitMember(ctx context.Context, name string) error {
	return c.await(ctx, func(status *freshetv1.StatusResponse) error {
		for _, group := range status.Groups {
			if group.Leader == "" || len(group.Members) < groupSize && !slices.Contains(group.Members, name) {
				return fmt.Errorf("%s has not rejoined group %d", name, group.Group)
			}
		}
		return nil
	})
}

// MembersMissing counts the members that the origin's groups lack. A group without a leader lacks all.
func MembersMissing(status *freshetv1.StatusResponse) int {
	missing := groupSize * max(len(status.Groups), 1)
	for _, group := range status.Groups {
		if group.Leader != "" {
			missing -= len(group.Members)
		}
	}
	return missing
}

// Leader returns the origin node that leads the most groups, once any leads.
func (c *Cluster) Leader(ctx context.Context) (leader *Node, err error) {
	err = c.await(ctx, func(status *freshetv1.StatusResponse) error {
		led := map[string]int{}
		for _, group := range status.Groups {
			led[group.Leader]++
		}
		leader = slices.MaxFunc(c.Nodes, func(a, b *Node) int { return led[a.Name] - led[b.Name] })
		if led[leader.Name] == 0 {
			return fmt.Errorf("none of the origin's %d groups has a leader", len(status.Groups))
		}
		return nil
	})
	return leader, err
}

// Unevenness is the most by which two origin nodes differ, in the groups that they hold or in those that they lead.
func Unevenness(status *freshetv1.StatusResponse) int {
	held, led := make([]int, len(status.Origins)), make([]int, len(status.Origins))
	for i, node := range status.Origins {
		for _, group := range status.Groups {
			if slices.Contains(group.Members, node.Name) {
				held[i]++
			}
			if group.Leader == node.Name {
				led[i]++
			}
		}
	}
	return max(slices.Max(held)-slices.Min(held), slices.Max(led)-slices.Min(led))
}

// GroupsBehind counts the Raft groups of which status says that a member is far behind.
func GroupsBehind(status *freshetv1.StatusResponse) (count int) {
	for _, warning := range status.GetWarnings() {
		if warning.Code == "member_behind" {
			count++
		}
	}
	return count
}
