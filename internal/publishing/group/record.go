package group

import (
	"bytes"
	"maps"
	"slices"
	"time"
)

// An override may lose entries whose effects have left the group, so the machine must hear of it, through the log.
// Where only the machine knows of the loss, no seat changes. But the membership begins an era, by which a member
// that returns with the lost entries knows that the operator has chosen. The node that took the operator's word
// may not be the one that leads next, so it carries the entry in its answers, until a leader answers that the
// entry is committed. One that is recorded twice costs only time.

// RecordOverride has an override recorded in a group's log, by whichever member leads now or next.
func (n *Node) RecordOverride(group int) {
	if g := n.groups[group]; g.override == nil {
		g.override = n.options.OverrideEntry(group)
	}
}

// recordOverrides proposes the entries that the leader's own node and the others carry.
func (l *leadership) recordOverrides(now time.Duration) {
	m := l.member
	if !m.established() {
		return
	}
	carried := [][]byte{m.override}
	for _, node := range slices.Sorted(maps.Keys(m.answers)) {
		if m.up(now, node) {
			carried = append(carried, m.answers[node].Override)
		}
	}
	for _, entry := range carried {
		if entry == nil || m.leadership != l || containsEntry(l.overrides, entry) {
			continue
		}
		// The era goes first, so that it is committed if the entry is. That of a lone voter is an override's already.
		if m.membership.voters() > 1 && (l.leaseEnd <= now || !m.beginEra(now, nil) || m.leadership != l) {
			return // the next tick will try again
		}
		index := m.last.Index + 1
		if m.propose(now, entry, nil) != nil {
			return // the next tick will try again
		}
		l.overrides, l.lastOverride = append(l.overrides, entry), index
	}
	m.forgetOverride(m.recordedOverrides())
}

// recordedOverrides lists the entries that the member has committed, if it leads.
func (m *member) recordedOverrides() [][]byte {
	if m.leadership == nil || m.hard.Commit < m.leadership.lastOverride {
		return nil
	}
	return m.leadership.overrides
}

func (g *group) forgetOverride(recorded [][]byte) {
	if containsEntry(recorded, g.override) {
		g.override = nil
	}
}

func containsEntry(entries [][]byte, wanted []byte) bool {
	return slices.ContainsFunc(entries, func(entry []byte) bool { return bytes.Equal(entry, wanted) })
}
