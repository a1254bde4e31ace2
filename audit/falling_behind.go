//go:build linux

package main

import "math/rand/v2"

// wideLinks has one region whose link keeps up with four times the usual load.
// So the origin sends it shared blocks, and its relays forward them for as long as their receivers keep up too.
func wideLinks(l *layout) {
	l.regions, l.hosts, l.hostShards = 1, 2, 0
	l.budget, l.egress, l.load = wideBudget, 0, 400
}

// fallingBehind has relays and hosts fall behind and catch up again, often while their senders change.
// Faults are short and rests are brief, so that many find a copy that is still catching up.
func fallingBehind(r *run) {
	pause := func(r *run, random *rand.Rand) {
		n := pick(random, r.find(anySite, "relay", "host"))
		using(one(n), func() { hold(moments(random, 10), r.pause(n)) })
	}
	r.chaos(length*3/4, 2,
		[]mischief{pause, pause, pause, sicken("relay", "host")},
		[]mischief{restart("relay", "host"), badFolder("relay", "host"), breakConnections("relay", "host"), restart("origin")})
}
