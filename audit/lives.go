//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// This file has the scenarios of a cluster's longer life: trainers that rest, leaders that
// keep changing, names and regions that come back, and an upgrade.

// idle has the writers work in bursts, so that most faults find nothing in flight, and tombstones expire in silence.
func idle(r *run) {
	defer r.inBackground(func() { chaos(r) })()
	random := r.stream("bursts")
	for until := time.Now().Add(length); time.Now().Before(until); {
		r.stopWriters()
		r.logf("the writers rest")
		time.Sleep(moments(random, 45))
		r.startWriters()
		r.logf("the writers work")
		time.Sleep(between(random, 0.1, 2))
	}
}

// elections loses no disk, so the origin must never take itself to be behind, however its terms and the relays' lives overlap.
func elections(r *run) {
	blink := func(roles ...string) mischief {
		return func(r *run, random *rand.Rand) {
			n := pick(random, r.find(anySite, roles...))
			using(one(n), func() {
				hold(between(random, 0, 2), pick(random, []func(...*node) func(){r.kill, r.powerOff, r.pause, r.pause})(n))
			})
		}
	}
	depose := func(r *run, random *rand.Rand) {
		nodes := shuffled(random, r.origins())
		hold(between(random, 1, 3), r.anyCut(random, nodes[:1], nodes[1:]))
	}
	r.chaos(length, 1, []mischief{blink("origin"), depose}, []mischief{blink("relay")}, []mischief{blink("relay", "host"), cutRelayLink})
	r.awaitWarning("P34", 30*second, "origin_behind", false)
}

// standstill stops whole sites, or everything, for about the bound, and wakes the nodes in any order.
func standstill(r *run) {
	for range 5 {
		nodes := pick(r.random, [][]*node{r.find(anySite), r.origins(), r.find(r.anyRegion(r.random)), r.find(anySite, "origin", "relay"), r.find(anySite, "relay")})
		var ends []func()
		for _, n := range shuffled(r.random, nodes) {
			ends = append(ends, r.pause(n))
		}
		time.Sleep(between(r.random, 0.5, 2.2) * (r.layout.bound / second))
		if n := pick(r.random, r.find(anySite, "relay", "host")); r.random.IntN(2) == 0 {
			end := r.kill(n)
			r.spoil(n, r.random)
			end()
		}
		for _, end := range ends {
			hold(between(r.random, 0, 1), end)
		}
		time.Sleep(between(r.random, 1, 6))
	}
}

// namesReturn replaces all of a shard's relays, and then lists the first ones again, on their old folders.
// The hosts come back on folders from each stage.
func namesReturn(r *run) {
	old := r.siblings(pick(r.random, r.find(anySite, "relay")))
	hosts := r.hostsOf(old[0])
	young := []*node{r.newRelay(old[0].site, old[0].shard), r.newRelay(old[0].site, old[0].shard)}
	revisit := func() {
		for _, n := range hosts {
			r.backUp(n)
			end := r.kill(n)
			r.restore(n, pick(r.random, n.backups))
			end()
		}
	}
	list := func(added, removed []*node) bool {
		r.fault("change-relays", "add", added, "remove", removed)
		for _, n := range slices.Concat(added, removed) {
			n.listed.Store(slices.Contains(added, n))
		}
		r.configure(r.find(anySite)...)
		r.start(added...)
		hold(between(r.random, 1, 6), revisit)
		return r.awaitReady("P37", limit, added...) && r.awaitWarning("P37", limit, "relays_changing", false)
	}
	r.backUp(hosts...)
	if !list(young, old) {
		return
	}
	if r.random.IntN(2) == 0 {
		r.kill(old...)
	}
	hold(between(r.random, 2, 25), revisit)
	if !list(old, young) {
		return
	}
	r.stop(young...)
	r.retire(young...)
	for _, backup := range hosts[0].backups {
		end := r.kill(hosts[0])
		r.restore(hosts[0], backup)
		end()
		r.awaitReady("P24", limit, hosts[0])
	}
}

// regionReturns takes the last region out of the others' files while it runs, and adds it again once tombstones have expired.
// It follows docs/guide.md, "Add a region".
func regionReturns(r *run) {
	site := r.layout.regions
	others := without(r.find(anySite, "origin", "relay"), r.find(site)...)
	for _, r.layout.unlisted = range []int{site, 0} {
		r.fault("change-regions", "without", r.layout.unlisted)
		r.configure(others...)
		for _, n := range others {
			r.down(r.random, n)()
			r.awaitReady("P38", limit, n)
		}
		time.Sleep(2 * r.layout.bound)
	}
}

// upgrade follows docs/upgrade.md, "Upgrade when a protocol has changed", from the program that --earlier names.
func upgrade(r *run) {
	roll := func(nodes []*node) {
		for _, n := range nodes {
			end := r.down(r.random, n)
			n.upgraded.Store(true)
			end()
			time.Sleep(between(r.random, 2, 10))
		}
	}
	var faults sync.WaitGroup
	defer faults.Wait()
	faults.Go(func() {
		r.chaos(length*3/4, 4, []mischief{loseAcknowledgements, isolate("origin")}, []mischief{cutSiblings, cutLink})
	})
	var firstRelays, otherRelays []*node
	for _, n := range shuffled(r.random, r.find(anySite, "relay")) {
		if r.siblings(n)[0] == n {
			firstRelays = append(firstRelays, n)
		} else {
			otherRelays = append(otherRelays, n)
		}
	}
	start := r.down(r.random, r.origins()...)
	for _, n := range r.origins() {
		n.upgraded.Store(true)
	}
	start()
	roll(firstRelays)
	r.await("freshet resume succeeds", "P41", limit, func() string { return r.command(10*second, "resume") })
	r.awaitReady("P41", limit, r.origins()...)
	roll(r.find(anySite, "host"))
	roll(otherRelays)
}

// upgradeInChaos has the earlier program lose power everywhere. This one starts on what that left, and later on its older folders.
func upgradeInChaos(r *run) {
	nodes := r.find(anySite)
	hold(between(r.random, 1, 10), func() { r.backUp(nodes...) })
	time.Sleep(between(r.random, 1, 25))
	end := r.powerOff(shuffled(r.random, nodes)...)
	for _, n := range nodes {
		n.upgraded.Store(true)
	}
	end()
	r.awaitReady("P41", limit, r.origins()...)
	chaos(r)
}

// wanderingSeats replaces one origin node after another while the rest fail. Each comes back as a spare, perhaps on a folder with an older membership.
func wanderingSeats(r *run) {
	move := func(r *run, random *rand.Rand) {
		n := pick(random, r.origins())
		if !r.originDisk.TryLock() {
			return
		}
		defer r.rejoin(n)
		using(one(n), func() {
			r.backUp(n)
			paused := random.IntN(3) == 0
			var end func()
			if paused {
				end = r.pause(n)
			} else {
				end = r.down(random, n)
			}
			time.Sleep(3 * second)
			r.fault("replace", n)
			r.command(between(random, 0.5, 8), "replace", n.name) // It may be interrupted, or find no leader.
			if !paused && random.IntN(2) == 0 {
				r.spoil(n, random)
			}
			end()
		})
		// It is the successor that must have joined before another disk is lost. The replaced node has no seat, and is ready at once.
		r.await("every group has three voters", "P32", 90*second, r.groupLackingVoters)
	}
	r.chaos(length*3/2, 2, []mischief{move, move, move, badFolder("origin")},
		[]mischief{isolate("origin"), cutPower("origin"), cutPower("origin"), loseAcknowledgements, breakConnections("origin"), restartOrigin})
}

// groupLackingVoters names a group in which fewer than three members are up and count in a quorum.
func (r *run) groupLackingVoters() string {
	groups := r.status().GetGroups()
	if len(groups) == 0 {
		return "no status"
	}
	for _, g := range groups {
		if len(g.Members) < 3 {
			return fmt.Sprintf("group %d has only %v", g.Group, g.Members)
		}
	}
	return ""
}
