// Package replica keeps a node's copies of partitions, and the feed sessions that join them to its peers.
//
// It has no role. Whom a copy takes rows from, whom it feeds and when it may answer are
// decided by its [Policy], and there are three of those:
//
//   - package exporter, on an origin node: rows come from Raft, and go out to the regions;
//   - package importer, on a relay: rows come from another site or another relay, and go out to hosts;
//   - package serving, on a plain host: rows come from the relays. It also has what answers lookups,
//     which a relay shares. Start there to learn how a restarted node becomes ready.
//
// A driver gives a [Node] the time, calls Tick, and carries frames between
// each [Peer] and its connection. The package has no socket, file, goroutine
// or clock of its own, so the simulation drives the same code as a process does.
//
// A [Copy] is one lock around a feed.Partition and its sessions. Where to read:
//
//   - rows come in by inbound.go, and go out by outbound.go, in the turns that package mux gives;
//   - region.go has the feeds to other sites, which outlive their sessions;
//   - history.go keeps copies of different logs apart;
//   - health.go finds the relays that are sick, and tells the peers;
//   - catalog.go passes down the tables and the bound that the origin recorded;
//   - check.go has a sender vouch for rows that the receiver has at hand;
//   - repair.go discards what memory has damaged;
//   - image.go and upkeep.go save and load a copy, and drop its old tombstones.
//
// It is safe for concurrent use. A Copy's lock is taken first. The locks of a Node, a Peer and
// a connection come after it, and are never held while taking another. Only a serving.Reader
// holds several copies' locks, which it takes in order of partition.
package replica
