package group

// Every member holds all of a group's rows, so the group may grow only while each of them has memory to spare.
// A node says in its questions that it is full. Only a leader acts on that, and what it decides goes into the log, so members never differ.

import (
	"slices"
	"time"
)

// fullWhileAway is how long a member that has fallen silent still counts as full. It must find its rows no larger after a restart.
const fullWhileAway = 5 * time.Minute

// room is what a node says of its memory.
type room uint8

const (
	// roomUnknown is for a node that has yet to take the memory for all its rows. What it said before stands.
	roomUnknown room = iota
	roomLeft
	roomTaken
)

// SetFull says whether the node is short of memory. The other members hear of a change at the next tick.
func (n *Node) SetFull(full bool) {
	if full == n.full {
		return
	}
	n.full = full
	n.tellMembersSoon()
}

func (n *Node) tellMembersSoon() {
	for _, g := range n.groups {
		if g.member != nil {
			g.askAt = 0
		}
	}
}

// HasFullMember reports whether this node, or another with a seat in a group, is short of memory.
func (n *Node) HasFullMember(now time.Duration, group int) bool {
	g := n.groups[group]
	for node, until := range g.fullUntil {
		if now < until && g.known.seatOf(node) >= 0 {
			return true
		}
	}
	return n.full
}

// judgeRoom is called once a tick.
func (n *Node) judgeRoom() room {
	switch {
	case n.full:
		return roomTaken
	case slices.ContainsFunc(n.groups, (*group).lacksRows):
		return roomUnknown
	}
	return roomLeft
}

// lacksRows is also true on an empty folder, until the node has learned that the group has no seat for it.
func (g *group) lacksRows() bool {
	m := g.member
	if m == nil {
		return !g.seatless()
	}
	return g.busy != "" || m.phase != running || m.admission == silent || m.isReplaying() || m.last.compare(m.floor) < 0
}

// noteRoom takes what another node has said.
func (g *group) noteRoom(now time.Duration, from string, said room) {
	switch said {
	case roomTaken:
		g.fullUntil[from] = now + fullWhileAway
	case roomLeft:
		delete(g.fullUntil, from)
	}
}

// entryLimits are the most bytes of entries in the node's cache, in one append, and waiting for one member's machine.
type entryLimits struct{ cached, appended, applying int64 }

// entryLimits fits those into Options.WorkingBytes. A node that replays its log or catches up reaches them all at once, in every group.
func (n *Node) entryLimits() entryLimits {
	limits := entryLimits{n.options.CacheBytes, maxAppendBytes, maxApplyingBytes}
	if working := n.options.WorkingBytes; working > 0 {
		const leastShare = 2 << 20
		members := max(len(n.options.Machines)*seats/max(len(n.options.Nodes), seats), 1)
		share := max(working/int64(members), leastShare)
		limits = entryLimits{min(limits.cached, working/4), min(limits.appended, share/6), min(limits.applying, share/4)}
	}
	return limits
}
