package cluster

import (
	"context"
	"errors"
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

// AwaitRelays returns once status has all the relays that the file lists for a region up, and no change under way there.
func (c *Cluster) AwaitRelays(ctx context.Context, region string) error {
	listed := uint32(len(c.Addresses(scenario.Relay, region)))
	return c.await(ctx, func(status *freshetv1.StatusResponse) error {
		for _, seen := range status.Regions {
			if seen.Name == region && seen.RelaysUp < listed {
				return fmt.Errorf("status has %d relays up in %s, but the file lists %d", seen.RelaysUp, region, listed)
			}
		}
		if warning := find(status, "relays_changing", region); warning != nil {
			return errors.New(warning.Text)
		}
		return nil
	})
}

// AwaitUnlisted returns once status says that a relay which was taken out of the file may be stopped.
func (c *Cluster) AwaitUnlisted(ctx context.Context, relay *Node) error {
	return c.await(ctx, func(status *freshetv1.StatusResponse) error {
		if find(status, "relay_unlisted", relay.Name) == nil {
			return fmt.Errorf("status does not say that %s may be stopped: its warnings are %v", relay.Name, status.Warnings)
		}
		return nil
	})
}

func find(status *freshetv1.StatusResponse, code, subject string) *freshetv1.Warning {
	for _, warning := range status.Warnings {
		if warning.Code == code && warning.Subject == subject {
			return warning
		}
	}
	return nil
}
