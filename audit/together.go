//go:build linux

package main

// together has the origin grow and shrink, a region switch releases, and the base release roll back, all at once and among faults.
// It loses no origin disk, since a move may then need an override. Drained nodes stay running, since they may hold the only history.
func together(r *run) {
	r.addOrigins("origin-4", "origin-5")
	faults := func() {
		r.chaos(length, 4,
			[]mischief{interruptedMove},
			[]mischief{isolate("origin"), cutPower("origin"), cutPower("origin"), loseAcknowledgements, breakConnections("origin")},
			[]mischief{restart("relay", "host"), badFolder("relay", "host"), cutSiblings, cutLink})
	}
	r.switchReleases(r.stream("switches"), func() { r.rollBackAmong(faults) })
	r.moveSeats(r.origins(), "rebalance")
}
