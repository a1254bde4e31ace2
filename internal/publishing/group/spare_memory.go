package group

// Besides whether it is full, a node says how much more it can take. So a leader can tell whether a load will fit before it begins.

import (
	"math"
	"time"
)

// nodeSpare is never changed, since questions share it.
type nodeSpare struct {
	// These are bytes, as in SetSpareMemory. The node's Groups share them.
	ForRows, AtMost, Returnable int64
	Groups                      int
}

type heardSpare struct {
	*nodeSpare
	until time.Duration
}

// SpareMemory is how many more bytes a group's members can take. Each field is the least of theirs, and can be negative.
type SpareMemory struct {
	// ForRows and ForRestores are the group's even part of what a node can take before it is full, and at all.
	// They judge whole loads, and so include the memory that it would give back meanwhile.
	ForRows, ForRestores int64
	// AtMost is the group's part of what a node can take at all just now.
	AtMost int64
	// AtOnce is what a node can take at all, if its other groups take nothing.
	AtOnce int64
}

// UnknownSpareMemory is that of a group in which no member can tell.
var UnknownSpareMemory = SpareMemory{math.MaxInt64, math.MaxInt64, math.MaxInt64, math.MaxInt64}

// SetSpareMemory says how many more bytes the node can take before it is full, and at all, and how many it would give back for rows.
func (n *Node) SetSpareMemory(forRows, atMost, returnable int64) {
	if n.spare != nil && (n.spare.AtMost > 0) != (atMost > 0) {
		n.tellMembersSoon()
	}
	n.spare = &nodeSpare{ForRows: forRows, AtMost: atMost, Returnable: returnable}
	for _, g := range n.groups {
		if g.member != nil {
			n.spare.Groups++
		}
	}
}

// SpareMemory goes by this node, and by the others with a seat in a group. The word of one that is away stands as long as its being full would.
func (n *Node) SpareMemory(now time.Duration, group int) SpareMemory {
	g := n.groups[group]
	least := UnknownSpareMemory.within(n.spare)
	for node, heard := range g.spares {
		if now < heard.until && g.known.seatOf(node) >= 0 {
			least = least.within(heard.nodeSpare)
		}
	}
	return least
}

func (s SpareMemory) within(node *nodeSpare) SpareMemory {
	if node == nil {
		return s
	}
	groups := int64(max(node.Groups, 1))
	return SpareMemory{
		ForRows: min(s.ForRows, (node.ForRows+node.Returnable)/groups), ForRestores: min(s.ForRestores, (node.AtMost+node.Returnable)/groups),
		AtMost: min(s.AtMost, node.AtMost/groups), AtOnce: min(s.AtOnce, node.AtMost),
	}
}

func (g *group) noteSpare(now time.Duration, from string, said *nodeSpare) {
	if said != nil {
		g.spares[from] = heardSpare{said, now + fullWhileAway}
	}
}
