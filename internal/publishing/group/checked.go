package group

// Members that were all restored from a backup agree with each other, so only something outside the group can show what
// they have lost. A group's log is *checked* once that has been asked since the group last stood still. It stays so through
// any restart that leaves one member running.

// Checked reports whether this run of the node has founded a group, has had SetChecked called, or has heard a member that is checked.
func (n *Node) Checked(group int) bool { return n.groups[group].checked }

// SetChecked says that the node's machine has been held against copies outside the group. It does nothing unless the node has a member.
func (n *Node) SetChecked(group int) {
	if g := n.groups[group]; g.member != nil && g.busy == "" {
		g.checked = true
	}
}

// learnChecked needs a member too. Without a log to compare, every answer seems to be of this node's history,
// and the node would carry the word over to whichever history it joins later.
func (g *group) learnChecked(h heard) {
	g.checked = g.checked || g.member != nil && g.busy == "" && h.ID != 0 && !h.Unchecked && !h.differs
}
