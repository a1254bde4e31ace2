package stage

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
)

// reserveCores keeps the last of the lab's cores for the confined nodes. The lab moves to the others, and so does all else that it starts.
func (s *stage) reserveCores() error {
	if s.Confine == nil {
		return nil
	}
	all, err := process.OwnCores()
	if err != nil {
		return err
	}
	others := len(all) - s.Confine.Cores
	if others < 1 {
		return fmt.Errorf("the scenario keeps %d of the %d cores for some nodes, which leaves none for the lab: use more cores", s.Confine.Cores, len(all))
	}
	s.reserved = all[others:]
	s.cleanups = append(s.cleanups, all.ConfineSelf)
	return all[:others].ConfineSelf()
}

// coresOf returns the cores of a confined node, and none for another.
func (s *stage) coresOf(node scenario.Node) process.Cores {
	if s.Confine.Holds(node) {
		return s.reserved
	}
	return nil
}

// confinedNodes returns those that share the reserved cores.
func (s *stage) confinedNodes() []*cluster.Node {
	return slices.DeleteFunc(s.cluster.Members(), func(node *cluster.Node) bool { return !s.Confine.Holds(node.Node) })
}

// watchCPU returns a function that says how many cores some nodes have used together since now, in the mean.
func watchCPU(nodes ...*cluster.Node) func() float64 {
	total := func() (sum time.Duration) {
		for _, node := range nodes {
			sum += node.Usage().CPU
		}
		return sum
	}
	before, since := total(), time.Now()
	return func() float64 { return float64(total()-before) / float64(time.Since(since)) }
}

// slowed is what a slow-cpu fault did to its node.
type slowed struct {
	// needed and got are the cores that the node used before the fault, and during it.
	needed, got float64
	// groups are those that it led just before.
	groups []int
}

// measureNeed watches the node of a slow-cpu fault until the fault is due.
func (a *attack) measureNeed(ctx context.Context, due time.Time) error {
	status, err := a.cluster.Status(ctx)
	if err != nil {
		return fmt.Errorf("ask which groups %s leads: %w", a.nodes[0].Name, err)
	}
	for _, group := range status.Groups {
		if group.Leader == a.nodes[0].Name {
			a.slowed.groups = append(a.slowed.groups, int(group.Group))
		}
	}
	used := watchCPU(a.nodes[0])
	sleep(ctx, time.Until(due))
	a.slowed.needed = used()
	return nil
}

func (a *attack) slowCPU(node *cluster.Node) (network.Undo, error) {
	if a.slowed.needed == 0 {
		return nil, fmt.Errorf("%s used no CPU before the fault, so its need is unknown", node.Name)
	}
	lift, err := node.LimitCPU(a.Scale * a.slowed.needed)
	used := watchCPU(node)
	return func() error {
		a.slowed.got = used()
		return lift()
	}, err
}

// reviewSlowCPU says what the first slow node cost the groups that other nodes led.
func (r *review) reviewSlowCPU() {
	i := slices.IndexFunc(r.events, func(e *event) bool { return e.fault.Do == scenario.SlowCPU })
	if i < 0 || r.slowed.needed == 0 {
		return
	}
	r.set("slow_node_cores_needed", r.slowed.needed)
	r.set("slow_node_cpu_share", r.slowed.got/r.slowed.needed)
	r.set("slow_node_groups", float64(len(r.slowed.groups)))
	began, ended := r.Real(r.events[i].began), r.Real(r.events[i].ended)
	before, during := r.result.Writes.Between(began-scenario.NeedWindow, began), r.result.Writes.Between(began, ended)
	r.set("healthy_rate_share", rateWithout(during, r.slowed.groups)/rateWithout(before, r.slowed.groups))
	r.set("leader_changes", float64(leaderChanges(r.snapshotsBetween(r.events[i].began, r.to))))
}

// rateWithout returns the rows acknowledged in a second by all groups but some.
func rateWithout(span tally.Span, groups []int) float64 {
	var rows int64
	for group, served := range span.ServedByGroup {
		if !slices.Contains(groups, group) {
			rows += served
		}
	}
	return float64(rows) / span.Length.Seconds()
}
