// Package simulation tests the feed protocol on a fake clock, network and disk.
//
// One goroutine drives the real replica, feed, coding and checkpoint code of a
// whole cluster through random faults, checks the promises at every step, and
// then heals everything and requires all copies to converge. Raft is not run
// here but in package group's own simulation; its place is taken by what it
// guarantees: one committed log, which members apply late, and leaders that
// may not know that they are deposed.
//
// A seed replays exactly:
//
//	go test ./internal/simulation -run Faults -seed 1234 -v
//	go test ./internal/simulation -run Faults -seeds 10000 -timeout 1h
package simulation
