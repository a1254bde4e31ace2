package placement

import "slices"

// Reconcile returns the membership to record, under a revision, for a region of which the origin has two
// records: its own, m, and one that it had lost. Both come from the catalog of revision shared.
//
// The lost record was in force, and was reached by the rules in change.go. So the origin goes on from there,
// as if it had never forgotten. A change that it has only announced since has let no new relay
// import, and can be dropped: the files will begin it again if they still ask for it.
func (m Membership) Reconcile(lost Membership, shared, revision uint64) Membership {
	ownTookOver, lostTookOver := m.TookOver > shared, lost.TookOver > shared
	// A region's first list takes no change to come in, so each record may have begun with another.
	firstListsDiffer := m.TookOver == 0 && !slices.Equal(lost.Relays, m.Relays)
	switch {
	case !ownTookOver && (lost.Since > shared || firstListsDiffer):
		return lost.repeatStage(revision)
	case ownTookOver && lostTookOver && m.Stage != Leaving:
		// Each record has had importers of its own. The lost ones leave, and meanwhile pass on what they imported.
		return Membership{m.Relays, Change{Stage: Leaving, Other: lost.Relays, Since: revision, TookOver: revision}}
	}
	return m.repeatStage(revision)
}

// repeatStage voids the evidence for an unfinished change. A group or a relay that
// reports a revision above Since may have had it from the other record, which has no word of this change.
func (m Membership) repeatStage(revision uint64) Membership {
	if m.Stage == Joining {
		m.Stage = Announced
	}
	if m.Stage != Settled {
		m.Since = revision
	}
	return m
}
