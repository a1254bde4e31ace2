//go:build linux

package main

import (
	"math/rand/v2"
	"sync"
	"time"
)

// A mischief is a fault, or a few in a row, on nodes of its own choice. It ends them before it returns.
type mischief func(r *run, random *rand.Rand)

// chaos runs lanes side by side for a time. Each does one mischief after another, drawn from its list, with rests between.
func (r *run) chaos(length time.Duration, rest float64, lanes ...[]mischief) {
	until := time.Now().Add(length)
	var running sync.WaitGroup
	for _, lane := range append(lanes, []mischief{takeBackups}) {
		random := r.stream("lane")
		running.Go(func() {
			for time.Sleep(between(random, 0, 3)); time.Now().Before(until); {
				pick(random, lane)(r, rand.New(rand.NewPCG(random.Uint64(), 0)))
				time.Sleep(min(between(random, 0.2, 2*rest), time.Until(until)))
			}
		})
	}
	running.Wait()
}

// using keeps other lanes from signalling or restarting some nodes meanwhile. If one is in use, it does nothing.
func using(nodes []*node, do func()) {
	for _, n := range nodes {
		if !n.busy.TryLock() {
			return
		}
		defer n.busy.Unlock()
		if n.retired.Load() || n.process.Load() == nil {
			return
		}
	}
	do()
}

func takeBackups(r *run, random *rand.Rand) {
	for _, n := range r.find(anySite) {
		again := random.IntN(5) == 0
		using(one(n), func() {
			if again || len(n.backups) == 0 {
				r.backUp(n)
			}
		})
	}
}

// moments are mostly short, since the time just after a fault is the most dangerous.
func moments(random *rand.Rand, most float64) time.Duration {
	return between(random, 0, pick(random, []float64{1, 6, most}))
}

// down ends nodes in some way.
func (r *run) down(random *rand.Rand, nodes ...*node) (end func()) {
	return pick(random, []func(...*node) func(){r.kill, r.kill, r.powerOff, r.powerOff, r.stop})(nodes...)
}

func restart(roles ...string) mischief {
	return func(r *run, random *rand.Rand) {
		n := pick(random, r.find(anySite, roles...))
		using(one(n), func() {
			for range pick(random, []int{1, 1, 1, 3}) { // Sometimes again, while it recovers.
				hold(moments(random, 12), r.down(random, n))
				time.Sleep(between(random, 0, 1))
			}
		})
	}
}

func cutPower(roles ...string) mischief {
	return func(r *run, random *rand.Rand) {
		n := pick(random, r.find(anySite, roles...))
		using(one(n), func() { hold(moments(random, 8), r.powerOff(n)) })
	}
}

func freeze(roles ...string) mischief {
	return func(r *run, random *rand.Rand) {
		n := pick(random, r.find(anySite, roles...))
		using(one(n), func() { hold(time.Second+moments(random, 35), r.pause(n)) })
	}
}

// badFolder keeps to the documents' one lost disk at a time at the origin.
func badFolder(roles ...string) mischief {
	return func(r *run, random *rand.Rand) {
		r.restartOnBadFolder(pick(random, r.find(anySite, roles...)), random)
	}
}

func (r *run) restartOnBadFolder(n *node, random *rand.Rand) {
	if n.role == "origin" {
		if !r.originDisk.TryLock() {
			return
		}
		defer r.rejoin(n)
	}
	using(one(n), func() {
		end := r.down(random, n)
		r.spoil(n, random)
		hold(moments(random, 6), end)
	})
}

// rejoin lets the origin lose another disk, once a node that lost its own is a full member again.
func (r *run) rejoin(n *node) {
	if r.awaitReady("P28", 90*time.Second, n) && r.awaitWarning("P28", 90*time.Second, "member_waiting", false) {
		r.originDisk.Unlock()
	}
}

// rollBackBesideLaggard lets two origin nodes acknowledge without the third. Then one of the two is away,
// and the other comes back on a bad folder. It must not make a quorum with the one that lags.
func rollBackBesideLaggard(r *run, random *rand.Rand) {
	nodes := shuffled(random, r.origins())
	laggard, spoiled, away := nodes[0], nodes[1], nodes[2]
	if !r.originDisk.TryLock() {
		return
	}
	defer r.rejoin(spoiled)
	using(nodes, func() {
		r.backUp(spoiled)
		heal := r.cut(one(laggard), nodes[1:])
		time.Sleep(between(random, 3, 7))
		back := pick(random, []func(...*node) func(){r.pause, r.powerOff})(away)
		start := r.powerOff(spoiled)
		r.spoil(spoiled, random)
		heal()
		start()
		hold(between(random, 3, 8), back)
	})
}

func sicken(roles ...string) mischief {
	return func(r *run, random *rand.Rand) {
		n := pick(random, r.find(anySite, roles...))
		using(one(n), func() { hold(between(random, 10, 30), r.sickness(random, n)) })
	}
}

func (r *run) sickness(random *rand.Rand, n *node) (end func()) {
	switch random.IntN(5) {
	case 0:
		return r.loseLarge(one(n), r.abroad(n.site))
	case 1:
		return r.lose(one(n), without(r.find(anySite), n), 10+random.IntN(25))
	case 2:
		return r.stutter(n, between(random, 1.5, 5), between(random, 0.2, 2))
	}
	return r.stutter(n, between(random, 0.2, 0.9), between(random, 0.05, 0.3))
}

// isolate cuts a node from all others, from its own site, from the other sites, or from one node.
func isolate(roles ...string) mischief {
	return func(r *run, random *rand.Rand) {
		n := pick(random, r.find(anySite, roles...))
		local := without(r.find(n.site), n)
		from := pick(random, [][]*node{without(r.find(anySite), n), local, r.abroad(n.site), one(pick(random, local))})
		hold(between(random, 2, 20), r.anyCut(random, one(n), from))
	}
}

// breakConnections has the network reset all of a node's connections, or some of them at any point.
func breakConnections(roles ...string) mischief {
	return func(r *run, random *rand.Rand) {
		n := pick(random, r.find(anySite, roles...))
		others := pick(random, [][]*node{without(r.find(anySite), n), without(r.find(n.site), n), r.abroad(n.site)})
		if random.IntN(4) == 0 {
			hold(moments(random, 12), r.reset(one(n), others))
		} else {
			hold(between(random, 4, 15), r.resetSome(one(n), others, 2+random.IntN(30)))
		}
	}
}

func loseAcknowledgements(r *run, random *rand.Rand) {
	hold(between(random, 1, 6), r.mute(pick(random, r.origins())))
}

func cutSiblings(r *run, random *rand.Rand) {
	pair := shuffled(random, r.siblings(pick(random, r.find(anySite, "relay"))))
	hold(between(random, 3, 35), r.anyCut(random, pair[:1], pair[1:]))
}

func (r *run) anyLink(random *rand.Rand) (from, to int) {
	if to = r.anyRegion(random); r.layout.mesh {
		from = (to + 1 + random.IntN(r.layout.regions)) % (r.layout.regions + 1)
	}
	return from, to
}

func cutLink(r *run, random *rand.Rand) {
	from, to := r.anyLink(random)
	hold(between(random, 2, 20), r.anyCut(random, r.find(from), r.find(to)))
}

// cutRelayLink cuts one relay from one other site.
func cutRelayLink(r *run, random *rand.Rand) {
	from, to := r.anyLink(random)
	hold(between(random, 2, 20), r.anyCut(random, r.find(from), one(pick(random, r.find(to, "relay")))))
}

func badLink(r *run, random *rand.Rand) {
	from, to := r.anyLink(random)
	switch length := between(random, 5, 25); random.IntN(4) {
	case 0:
		hold(length, r.slow(from, to, 10+random.IntN(70)))
	case 1:
		hold(length, r.lose(r.find(from), r.find(to), 2+random.IntN(20)))
	case 2:
		hold(length, r.lag(from, to, between(random, 0.2, 3)))
	case 3:
		hold(length, r.lag(to, from, between(random, 0.2, 3)))
	}
}

// island cuts some nodes off from the rest for longer than the bound. They include at most one origin node, so publishes go on.
func island(r *run, random *rand.Rand) {
	nodes := shuffled(random, r.origins())[:random.IntN(2)]
	switch regional := without(r.find(anySite), r.origins()...); random.IntN(3) {
	case 0:
		nodes = append(nodes, r.find(r.anyRegion(random))...)
	case 1:
		nodes = append(nodes, regional...)
	case 2:
		nodes = append(nodes, shuffled(random, regional)[:len(regional)/2]...)
	}
	hold(r.layout.bound+between(random, 3, 10), r.anyCut(random, nodes, without(r.find(anySite), nodes...)))
}

// crashLoop starts a node again and again, as a supervisor does with one that keeps failing.
func crashLoop(roles ...string) mischief {
	return func(r *run, random *rand.Rand) {
		n := pick(random, r.find(anySite, roles...))
		using(one(n), func() {
			for most := pick(random, []float64{0.3, 1, 3}); random.IntN(12) > 0; time.Sleep(between(random, 0.05, most)) {
				r.kill(n)()
			}
		})
	}
}

// restartSite ends a whole site at once, and starts it in any order. A region's nodes may come back on bad folders.
func (r *run) restartSite(random *rand.Rand, site int, down func(...*node) func()) {
	nodes := shuffled(random, r.find(site))
	for _, n := range r.find(site) { // In one order, so that two lanes cannot wait for each other.
		n.busy.Lock()
		defer n.busy.Unlock()
	}
	end := down(nodes...)
	for _, n := range nodes {
		if site != 0 && random.IntN(3) == 0 {
			r.spoil(n, random)
		}
	}
	hold(moments(random, 6), end)
}

func restartRegion(r *run, random *rand.Rand) {
	r.restartSite(random, r.anyRegion(random), func(nodes ...*node) func() { return r.down(random, nodes...) })
}

func restartOrigin(r *run, random *rand.Rand) {
	r.restartSite(random, 0, func(nodes ...*node) func() { return r.down(random, nodes...) })
}

// tangle lets one relay fall behind, takes its sibling away, and restarts a host or a relay that has served the newer rows.
func tangle(r *run, random *rand.Rand) {
	pair := shuffled(random, r.siblings(pick(random, r.find(anySite, "relay"))))
	behind, ahead, hosts := pair[0], pair[1], r.hostsOf(pair[0])
	using(append([]*node{behind, ahead}, hosts...), func() {
		var catchUp func()
		switch random.IntN(4) {
		case 0:
			catchUp = r.pause(behind)
		case 1:
			catchUp = r.down(random, behind)
		case 2:
			catchUp = r.cut(one(behind), one(ahead))
		case 3:
			catchUp = r.cut(one(behind), without(r.find(anySite), behind))
		}
		time.Sleep(between(random, 1, 9))
		var ends []func()
		if random.IntN(3) == 0 { // The origin fails over at about the same time.
			n := pick(random, r.origins())
			using(one(n), func() { r.kill(n)() })
		}
		if random.IntN(3) == 0 {
			ends = append(ends, r.cut(r.find(behind.site), r.abroad(behind.site)))
		}
		switch random.IntN(4) {
		case 0:
			ends = append(ends, r.pause(ahead))
		case 1:
			ends = append(ends, r.cut(one(ahead), without(r.find(anySite), ahead)))
		case 2:
			ends = append(ends, r.powerOff(ahead))
		case 3:
			end := r.kill(ahead)
			r.spoil(ahead, random)
			end()
		}
		end := pick(random, []func(...*node) func(){r.kill, r.powerOff})(hosts...)
		if random.IntN(2) == 0 {
			r.spoil(hosts[0], random)
		}
		catchUp()
		end()
		hold(between(random, 2, 10), ends...)
	})
}

// loseBothRelays ends all of a shard's relays at once, and brings them back on bad folders, perhaps with their hosts.
func loseBothRelays(r *run, random *rand.Rand) {
	nodes := r.siblings(pick(random, r.find(anySite, "relay")))
	if random.IntN(3) == 0 {
		nodes = append(nodes, r.hostsOf(nodes[0])...)
	}
	using(nodes, func() {
		end := pick(random, []func(...*node) func(){r.kill, r.powerOff})(nodes...)
		for _, n := range nodes {
			r.spoil(n, random)
		}
		hold(moments(random, 10), end)
	})
}

// splitRelays cuts siblings from each other, and each from a different part of the other sites, so that both may take the other for dead.
func splitRelays(r *run, random *rand.Rand) {
	pair := shuffled(random, r.siblings(pick(random, r.find(anySite, "relay"))))
	far := shuffled(random, r.origins())
	ends := []func(){r.anyCut(random, pair[:1], pair[1:])}
	time.Sleep(moments(random, 8))
	ends = append(ends, r.anyCut(random, pair[:1], far[:1+random.IntN(3)]))
	if random.IntN(2) == 0 {
		ends = append(ends, r.anyCut(random, pair[1:], far[2:]))
	}
	hold(between(random, 6, 20), ends...)
}
