package main

import (
	"context"
	"errors"
	"time"
)

const (
	// starvedShare is the part of the CPU that it needed, which a starved host still gets. One that is behind needs much less for a row.
	starvedShare = 1.0 / 32
	// A starved host runs for starvedTurn at a time. It is never stopped for over longestStarvedWait, so it keeps its connections.
	starvedTurn        = time.Millisecond
	longestStarvedWait = time.Second
)

// playStarved leaves some hosts too little CPU to keep up, for so long that the rows they lack leave the relays' logs.
func (r *run) playStarved(ctx context.Context) error {
	starved := r.shard.hosts[:r.troubledHosts]
	before := meanCPU(starved)
	if err := sleep(ctx, r.steady); err != nil {
		return err
	}
	cores := starvedShare * float64(meanCPU(starved)-before) / float64(r.steady)
	r.say("%d hosts get %.3f cores each for %v", len(starved), cores, r.trouble)
	excuse(starved, cutOff)
	limited, lift := context.WithTimeout(ctx, r.trouble)
	defer lift()
	together(starved, func(n *node) {
		if err := n.starve(limited, cores); err != nil {
			r.result.violate(noFault, n.name, "%v", err)
		}
	})
	r.say("they have their CPU back")
	err := r.timeRecovery(ctx, "after_starving_s", starved)

	least := starved[0].watch.worstLag()
	for _, n := range starved {
		least = min(least, n.watch.worstLag())
	}
	r.result.set("starved_lag_s", least.Seconds())
	if least < r.leastStarvedLag {
		r.result.violate(noFault, "the starved hosts", "one fell only %.1f s behind, so raise the rate", least.Seconds())
	}
	return err
}

// starve holds the node to so many cores until the context ends. It uses signals, since a cgroup needs root.
func (n *node) starve(ctx context.Context, cores float64) error {
	began, before := time.Now(), n.Usage().CPU
	for sleep(ctx, starvedTurn) == nil {
		if err := n.Pause(); err != nil {
			return errors.Join(err, n.Resume())
		}
		earnedAfter := float64(n.Usage().CPU-before) / cores
		wait := longestStarvedWait
		if owed := earnedAfter - float64(time.Since(began)); owed < float64(wait) {
			wait = time.Duration(owed)
		}
		_ = sleep(ctx, wait) // the loop's condition notices the end
		if err := n.Resume(); err != nil {
			return err
		}
	}
	return nil
}
