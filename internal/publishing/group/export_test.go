package group

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// These plant bugs, to show that the simulation can fail.

// TrustDisk lets every member count in quorums as soon as it has loaded.
func (n *Node) TrustDisk() { n.eachMember(func(m *member) { m.admission = admitted }) }

// ForgetFloor lets an admitted member vote for any log as good as its own.
func (n *Node) ForgetFloor() { n.eachMember(func(m *member) { m.floor = position{} }) }

// SkipLeaseWait has a new leader take its lease at once.
func (n *Node) SkipLeaseWait() {
	n.eachMember(func(m *member) {
		if m.leadership != nil && !m.leadership.leased {
			m.leadership.began -= leaseWait
		}
	})
}

func (n *Node) eachMember(visit func(*member)) {
	for _, g := range n.groups {
		if g.member != nil {
			visit(g.member)
		}
	}
}

// PendingVoters counts the voters of the last membership in a member's log that it has not applied, if there is one.
func (n *Node) PendingVoters(group int) int {
	if m := n.groups[group].member; m != nil && len(m.pending) > 0 {
		return m.latestMembership().voters()
	}
	return 0
}

// Eligible reports whether an override could go on from the node's member.
func (n *Node) Eligible(now time.Duration, group int) bool {
	m := n.groups[group].member
	return m != nil && m.eligible(now)
}

// withFlippedBit returns a damaged copy, since the nodes of a simulation share their memory.
func withFlippedBit(e *raftpb.Entry, random *rand.Rand) *raftpb.Entry {
	e = proto.CloneOf(e)
	if e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 {
		e.Data[random.IntN(len(e.Data))] ^= 1 << random.IntN(8)
	}
	return e
}

// FlipCachedEntry damages the newest entry that each member has in memory.
func (n *Node) FlipCachedEntry(random *rand.Rand) {
	n.eachMember(func(m *member) {
		if cache := m.storage.cache; len(cache) > 0 {
			cache[len(cache)-1] = withFlippedBit(cache[len(cache)-1], random)
		}
	})
}

// WithFlippedEntry returns the message with a bit of its first entry flipped, if it has one to append.
func (m Message) WithFlippedEntry(random *rand.Rand) Message {
	if m.raft.GetType() == raftpb.MsgApp && len(m.raft.Entries) > 0 {
		m.raft = proto.CloneOf(m.raft)
		m.raft.Entries[0] = withFlippedBit(m.raft.Entries[0], random)
	}
	return m
}

// Unverified reports whether the node's member of a group would feed no region if it led.
func (n *Node) Unverified(group int) bool { return n.groups[group].member.rowCheck.unverified() }

// MisplaceCachedEntry does to the newest entry that each member has in memory what a flipped pointer may. Every checksum still matches.
func (n *Node) MisplaceCachedEntry(random *rand.Rand) {
	n.eachMember(func(m *member) {
		cache := m.storage.cache
		if len(cache) == 0 || m.leadership != nil || cache[len(cache)-1].GetType() != raftpb.EntryNormal || len(cache[len(cache)-1].Data) == 0 {
			return
		}
		e := proto.CloneOf(cache[len(cache)-1])
		e.Data = [][]byte{nil, make([]byte, len(e.Data)), WithChecksum([]byte{0})}[random.IntN(3)]
		cache[len(cache)-1] = e
	})
}

// FlipNewestSum damages the sum of each member's last entry.
func (n *Node) FlipNewestSum() {
	for _, g := range n.groups {
		if m := g.member; m != nil {
			m.sums.log[len(m.sums.log)-1].Sum ^= 1 << 17
		}
	}
}

// IsQuestion tells the messages of ask.go from answers and from Raft's.
func (m Message) IsQuestion() bool { return m.question != nil }

// Kind names a message, for counting.
func (m Message) Kind() string {
	switch {
	case m.raft == nil:
		return "messages beside Raft"
	case m.raft.GetType() == raftpb.MsgApp && len(m.raft.Entries) == 0:
		return "empty MsgApp"
	}
	return m.raft.GetType().String()
}

// MostEntryBytes returns how much a node's members can hold together, if each is a follower that catches up.
func MostEntryBytes(options Options, members int64) int64 {
	limits := (&Node{options: options}).entryLimits()
	return limits.cached + members*(maxAppendsInFlight*limits.appended+limits.applying)
}
