package cluster

import (
	"context"
	"fmt"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/lab/scenario"
)

// Members lists the nodes that belong to the cluster now, whether they are up or not.
func (c *Cluster) Members() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.members)
}

// Find returns the cluster's nodes for some of the scenario's.
func (c *Cluster) Find(planned []scenario.Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return !slices.Contains(planned, node.Node) })
}

// Change makes some nodes members and others not, in one edit of the configuration file. It starts and stops none.
func (c *Cluster) Change(joining, leaving []*Node) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.members = slices.DeleteFunc(append(c.members, joining...), func(node *Node) bool { return slices.Contains(leaving, node) })
	return c.writeLocked()
}

// AwaitRelays returns once status counts as many relays in a region as the file lists, and all of them report.
func (c *Cluster) AwaitRelays(ctx context.Context, region string) error {
	listed := uint32(len(c.Addresses(scenario.Relay, region)))
	return c.await(ctx, func(status *freshetv1.StatusResponse) error {
		for _, seen := range status.Regions {
			if seen.Name == region && (seen.Relays != listed || seen.RelaysUp != listed) {
				return fmt.Errorf("status has %d relays in %s and %d of them up, but the file lists %d", seen.Relays, region, seen.RelaysUp, listed)
			}
		}
		return nil
	})
}
