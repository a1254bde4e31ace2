package placement

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// Changing a region's relays while it serves.
//
// The stages keep each partition imported throughout, and let new relays copy their rows from the old ones and not
// across the link. They play no part in keeping a host from going backward: a restarted copy trusts no list of
// relays; see package serving.
//
// The catalog travels ahead of the rows, from the log of the rows' own Raft group. The rules rest on that:
//
//  1. A relay imports a partition only while its sender's catalog lists it among the Importers. So once a group has
//     logged that a relay is leaving, the relay imports none of that group's later versions.
//  2. A new relay becomes an importer only once an old importer of the same partition has confirmed that it knows
//     of it. Say that C and D replace A and B, and the origin is then restored from a backup that lists only A and B.
//     One of those has the newer catalog, and hands it back, so the origin learns that C and D may be ahead of it.
//  3. If no old importer confirms, the new one waits out the staleness bound instead. Whoever has still not heard
//     of it by then refuses lookups.
//
// A relay that moves to another address counts as leaving, and as joining under the same name,
// since its old process may only be cut off.

// Evidence is what the origin knows when it considers a step.
type Evidence struct {
	Shape partition.Shape
	// Groups has what each Raft group has logged. It is nil if that is not known of them all.
	Groups []Logged
	// Reports has the last report of each relay that has made one, by name.
	Reports map[string]Report
	// BoundPassed says that the present stage has lasted for longer than any host's staleness bound.
	BoundPassed bool
	// TurnedAway says that new relays have called, and cannot report until the change is over.
	TurnedAway bool
}

// Logged says that a Raft group has logged a revision of the catalog.
type Logged struct {
	Revision uint64
}

// Report is what a relay has told the origin.
type Report struct {
	// Revision is that of its catalog, or zero if that has the relay's name at another address.
	Revision uint64
	// Ready lists the partitions of which it has a restored and fresh copy.
	Ready []partition.ID
	// Stopped lists those of which it takes no more rows, for lack of memory.
	Stopped []partition.ID
	// HasBases says that another region lacks rows of a partition that the relay is to give up. Only it has the bases of those rows.
	HasBases bool
	// Current says that its reports are still arriving. Steady says that they
	// have been for so long that any other relay of the region would have been heard too.
	Current, Steady bool
}

func (r Report) ready(p partition.ID) bool { return r.Current && slices.Contains(r.Ready, p) }

// Advance returns the membership after at most one step toward a list. The step is to be recorded under the given revision.
func (m Membership) Advance(wanted List, evidence Evidence, revision uint64) Membership {
	// Whether a relay serves bears on no promise.
	m.Relays, m.Other = m.Relays.updatedFrom(wanted), m.Other.updatedFrom(wanted)
	enter := func(stage Stage, relays, other List) Membership {
		return Membership{relays, Change{Stage: stage, Other: other, Since: revision, TookOver: m.TookOver}}
	}
	onCourse := slices.Equal(wanted, m.Goal())
	switch {
	case m.Stage == Leaving:
		if evidence.AllLogged(m.Since) && (!onCourse || m.handedOver(evidence)) {
			return enter(Settled, m.Relays, nil)
		}
	case !onCourse && slices.Equal(wanted, m.Relays): // called off before any new relay could import
		return enter(Settled, m.Relays, nil)
	case !onCourse:
		return enter(Announced, m.Relays, wanted)
	case m.Stage == Announced && evidence.AllLogged(m.Since):
		return enter(Joining, m.Relays, m.Other)
	case m.Stage == Joining && m.Awaited(evidence).none():
		m.TookOver = revision
		return enter(Leaving, m.Other, m.Relays)
	}
	return m
}

// updatedFrom returns the list with whether each relay serves taken from a newer one.
func (l List) updatedFrom(newer List) List {
	updated := slices.Clone(l)
	for i, relay := range updated {
		if at := newer.Index(relay.Name); at >= 0 {
			updated[i].Serves = newer[at].Serves
		}
	}
	return updated
}

// AllLogged reports whether every group has logged a revision of the catalog.
func (e Evidence) AllLogged(revision uint64) bool {
	return e.Groups != nil && !slices.ContainsFunc(e.Groups, func(group Logged) bool { return group.Revision < revision })
}

// Awaited names the relays for which the Joining stage is waiting.
type Awaited struct {
	// Unready are new relays that are not running, or have not caught up.
	Unready List
	// Unconfirmed are old relays, one of which must confirm that it knows of the new.
	Unconfirmed List
}

func (a Awaited) none() bool { return len(a.Unready) == 0 && len(a.Unconfirmed) == 0 }

// Awaited returns what keeps the new list from importing. The stage must be Joining.
func (m Membership) Awaited(evidence Evidence) Awaited {
	var awaited Awaited
	before, after := m.Relays.Holders(evidence.Shape), m.Other.Holders(evidence.Shape)
	for _, p := range partition.All(evidence.Shape.Partitions) {
		confirmed := evidence.any(before[p], func(r Report) bool { return r.Revision >= m.Since })
		arrives := slices.ContainsFunc(after[p], func(relay Relay) bool { return !before[p].HasAt(relay.Name, relay.Address) })
		if arrives && !confirmed && !evidence.BoundPassed {
			awaited.Unconfirmed = awaited.Unconfirmed.With(before[p])
		}
		awaited.Unready = awaited.Unready.With(evidence.unready(p, before[p], after[p]))
	}
	return awaited
}

// unready returns the relays that should catch up with a partition before it is
// handed over. No promise rests on this: it spares lookups an outage, and the link a second load.
func (e Evidence) unready(p partition.ID, before, after List) List {
	newcomers := after.Without(before)
	if len(newcomers) == 0 && len(before) == len(after) {
		return nil
	}
	// With the old relays gone or full there is nobody to keep up with, and the new ones must import to catch up.
	areRunning := e.any(after, func(r Report) bool { return r.Steady }) || e.TurnedAway && e.BoundPassed
	if !e.any(before, func(r Report) bool { return r.Current && !slices.Contains(r.Stopped, p) }) && areRunning {
		return nil
	}
	if !e.any(after, func(r Report) bool { return r.ready(p) }) {
		return after
	}
	return slices.DeleteFunc(newcomers, func(relay Relay) bool { return e.Reports[relay.Name].ready(p) })
}

// handedOver reports whether the region would lose nothing by the old relays' going. The stage must be Leaving.
func (m Membership) handedOver(evidence Evidence) bool {
	before, after := m.Other.Holders(evidence.Shape), m.Relays.Holders(evidence.Shape)
	for _, p := range partition.All(evidence.Shape.Partitions) {
		inCharge := evidence.any(after[p], func(r Report) bool { return r.Revision >= m.Since && r.ready(p) })
		if !inCharge && evidence.any(before[p].Without(after[p]), func(r Report) bool { return r.Current }) {
			return false
		}
		if !evidence.BoundPassed && evidence.any(before[p], func(r Report) bool { return r.Current && r.HasBases }) {
			return false
		}
	}
	return true
}

// any reports whether the last report of one of some relays passes a test. One that has never reported has the zero Report.
func (e Evidence) any(relays List, test func(Report) bool) bool {
	return slices.ContainsFunc(relays, func(relay Relay) bool { return test(e.Reports[relay.Name]) })
}
