package stage

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/network"
)

// changeOrigin does what docs/origin.md tells an operator to do.
func (d *director) changeOrigin(ctx context.Context, joining, leaving []*cluster.Node) error {
	if err := d.cluster.Change(joining, nil); err != nil {
		return err
	}
	for _, node := range joining {
		if err := d.cluster.Launch(node); err != nil {
			return err
		}
	}
	command := []string{"rebalance"}
	for _, node := range leaving {
		command[0] = "drain"
		command = append(command, node.Name)
	}
	// The command refuses to begin while another fault keeps a node down.
	for err := d.cluster.Operate(ctx, command...); err != nil; err = d.cluster.Operate(ctx, command...) {
		if !sleep(ctx, time.Second) {
			return err
		}
		d.say("the operator tries again after: %v", err)
	}
	for _, node := range leaving {
		d.stopForGood(node)
	}
	return d.cluster.Change(nil, leaving)
}

// originsEver counts the origin nodes of the whole run. Those that were added were absent until then, and those that were drained ever after.
func (r *review) originsEver() (count int, unlisted []absence) {
	count = r.Origins
	for _, e := range r.events {
		if !e.fault.Do.MovesGroups() {
			continue
		}
		count += len(e.fault.Joining)
		for _, node := range e.fault.Joining {
			unlisted = append(unlisted, absence{node: node.Name, to: r.start.Add(r.Real(e.began))})
		}
		for _, node := range e.fault.Leaving {
			unlisted = append(unlisted, absence{node: node.Name, from: r.start.Add(r.Real(e.ended)), to: time.Now()})
		}
	}
	return count, unlisted
}

// reviewGrowth measures how long the origin's changes took, how even they left it, and what they cost the links.
func (r *review) reviewGrowth(began time.Duration) {
	var longest time.Duration
	var uneven int
	for _, e := range r.events {
		if !e.fault.Do.MovesGroups() {
			continue
		}
		longest = max(longest, e.ended-e.began)
		after := r.snapshotsBetween(e.ended+r.Model(probeSlack), r.to)
		if i := slices.IndexFunc(after, func(s snapshot) bool { return s.status != nil }); i >= 0 {
			uneven = max(uneven, cluster.Unevenness(after[i].status))
			r.set("origin_unevenness", float64(uneven))
		}
	}
	if longest == 0 {
		return
	}
	r.set("move_real_s", r.Real(longest).Seconds())
	if !r.shaped {
		return
	}
	calmFrom, extra := max(began-calmBefore, 0), math.Inf(-1)
	for _, region := range r.RegionNames() {
		inbound := func(link network.Link) bool { return link.To == region }
		usualPerRow := r.meter.bytes(r.Real(calmFrom), r.Real(began), inbound) / float64(r.rowsPublished(calmFrom, began))
		extra = max(extra, r.meter.bytes(r.Real(began), r.Real(r.to), inbound)-usualPerRow*float64(r.rowsPublished(began, r.to)))
	}
	r.set("move_bytes_share", extra/float64(r.Size))
}
