//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

// growing follows docs/origin.md. It loses no disk, since a move may then need an override.
func growing(r *run) {
	endServed, endPublished := r.served("P84"), r.published("P84", 10*second)
	r.addOrigins("origin-4", "origin-5")
	r.moveSeats(r.origins(), "rebalance")
	hold(5*second, endServed, endPublished)

	r.chaos(length*3/4, 2, []mischief{interruptedMove},
		[]mischief{isolate("origin"), cutPower("origin"), cutPower("origin"), loseAcknowledgements, breakConnections("origin"), cutPower("relay")})

	// The three nodes that stay must have every row on their disks once the command has returned.
	nodes := shuffled(r.random, r.origins())
	drained, staying := nodes[:2], nodes[2:]
	if !r.moveSeats(nodes, "rebalance") || !r.moveSeats(staying, "drain", drained[0].name, drained[1].name) {
		return
	}
	r.powerOff(drained...)
	r.retire(drained...)
	r.configure(r.find(anySite)...)
	r.restartSite(r.random, 0, r.powerOff)
}

// addOrigins lists new origin nodes in every file, and starts them on empty folders.
func (r *run) addOrigins(names ...string) {
	var added []*node
	for _, name := range names {
		added = append(added, r.add("origin", 0, name, shard{}))
	}
	r.configure(r.find(anySite)...)
	r.start(added...)
}

// interruptedMove begins a rebalance or a drain, and kills the command unless it ends in a few seconds.
func interruptedMove(r *run, random *rand.Rand) {
	args := pick(random, [][]string{{"rebalance"}, {"drain", pick(random, r.origins()).name}})
	r.fault(args[0], args[1:])
	r.command(between(random, 0.5, 12), args...)
}

// moveSeats runs a command until it succeeds. All seats must then be on the holders, within one of each other.
func (r *run) moveSeats(holders []*node, args ...string) (done bool) {
	r.fault(args[0], args[1:])
	return r.insist("P84", args...) && r.await("the seats are even", "P84", 10*second, func() string {
		seats := map[string]int{}
		for _, n := range holders {
			seats[n.name] = 0
		}
		for _, g := range r.status().GetGroups() {
			for _, member := range g.Members {
				seats[member]++
			}
		}
		counts := slices.Collect(maps.Values(seats))
		if len(seats) > len(holders) || slices.Min(counts) == 0 || slices.Max(counts) > slices.Min(counts)+1 {
			return fmt.Sprint(seats)
		}
		return ""
	})
}

// insist runs a command that is safe to repeat, until it succeeds.
func (r *run) insist(promise string, args ...string) (succeeded bool) {
	return r.await(fmt.Sprint("freshet ", args, " succeeds"), promise, limit, func() string { return r.command(limit, args...) })
}
