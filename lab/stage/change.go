package stage

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
)

// changeable is broken by a change of the cluster's nodes that cannot be finished.
const changeable tally.Promise = "change"

// change does what the runbook tells an operator to do. One change is made at a time.
func (d *director) change(ctx context.Context, fault scenario.Fault) {
	defer d.takeTurn("changes")()
	joining, leaving := d.cluster.Find(fault.Joining), d.cluster.Find(fault.Leaving)
	defer d.begin(fault, slices.Concat(joining, leaving))()
	limited, cancel := context.WithDeadline(ctx, d.start.Add(d.Real(d.Length())))
	defer cancel()
	var err error
	if fault.Do.MovesGroups() {
		err = d.changeOrigin(limited, joining, leaving)
	} else if fault.Do == scenario.ReplaceRelay {
		err = d.replaceRelays(limited, joining, leaving, fault.For.Real(d.Setting))
	} else if err = d.join(limited, joining, nil); err == nil {
		err = d.leave(limited, leaving)
	}
	if err != nil && ctx.Err() == nil {
		d.violate(changeable, "%s was not done when the run ended: %v", fault, err)
	}
}

func (d *director) replaceRelays(ctx context.Context, joining, dead []*cluster.Node, unnoticed time.Duration) error {
	for _, node := range dead {
		d.traffic.RemoveHost(node.Name)
		node.Kill()
	}
	sleep(ctx, unnoticed)
	return d.join(ctx, joining, dead)
}

// join lists new nodes in place of some that are dead, starts them, and waits until they are ready.
// They are probed from the start, since one that is not yet ready must not serve stale rows.
func (d *director) join(ctx context.Context, nodes, dead []*cluster.Node) error {
	if len(nodes) == 0 {
		return nil
	}
	if err := d.cluster.Change(nodes, dead); err != nil {
		return err
	}
	for _, node := range nodes {
		if err := d.cluster.Launch(node); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if err := d.connectHost(ctx, node); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if err := node.AwaitReady(ctx, d.clients[node.Site]); err != nil {
			return err
		}
		if err := d.cluster.AwaitRelays(ctx, node.Site); err != nil {
			return err
		}
	}
	return nil
}

// leave stops plain hosts, takes relays out of the file, and stops each once status allows it.
func (d *director) leave(ctx context.Context, nodes []*cluster.Node) error {
	var relays []*cluster.Node
	for _, node := range nodes {
		if node.Role == scenario.Relay {
			d.traffic.RemoveHost(node.Name) // one that is no longer listed may refuse
			relays = append(relays, node)
		} else {
			d.stopForGood(node)
		}
	}
	if err := d.cluster.Change(nil, nodes); err != nil {
		return err
	}
	for _, relay := range relays {
		if err := d.cluster.AwaitUnlisted(ctx, relay); err != nil {
			return err
		}
		d.stopForGood(relay)
	}
	return nil
}

func (d *director) stopForGood(node *cluster.Node) {
	d.traffic.RemoveHost(node.Name)
	if err := node.Stop(); err != nil {
		d.violate(crashed, "%s hung: %v", node.Name, err)
	}
}
