package ledger

// After an override, a receipt stands only if the log or a salvage proves its point.
//
// A version and its term name one past, unless machines were rolled back while they ran, and gave the term two futures.
// The version's tag names one past even then, so the log goes by that. It forgets tags, so it notes which points it has confirmed.
// A salvage has no tags. It goes by terms, so a point begins a term of its own, all of whose futures have the point's rows.
// A salvage proves no point that got a tag but no such term, and nothing by a term that the group has reason to think forked.

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Proof says what shows that a group has a table's rows up to some point.
type Proof int

const (
	// Unsalvaged: the log lacks some, and no salvage of the table has been imported.
	Unsalvaged Proof = iota
	// PartlySalvaged: the salvages lack some too.
	PartlySalvaged
	// InDoubt: a salvage has come far enough, but perhaps by another future of the point's term.
	InDoubt
	// BySalvage: an imported salvage had them all.
	BySalvage
	// ByLog: the log has them all.
	ByLog
)

// Prove holds a point against the group's log and its salvages. The zero Point needs no proof. It may be called at any time.
func (l *Ledger) Prove(table row.Table, point catalog.Point) Proof {
	c, own := l.currentChanges(), l.refusals.Position()
	moments := point.MomentsOf(l.group)
	isLogged := func(m catalog.Moment) bool {
		switch {
		case m.Tag != 0:
			return l.confirms(c, m)
		case m.Term == 0:
			return m.Version <= c.OlderCompletions
		}
		isBeforeAllTerms := len(own.Terms) == history.MaxTerms && m.Version <= own.Terms[0].After
		return isBeforeAllTerms || hasReached(own, own.Highest, m)
	}
	if len(moments) == 0 || slices.ContainsFunc(moments, isLogged) {
		return ByLog
	}
	proof := Unsalvaged
	for _, salvage := range c.Salvages.Imported {
		if frontier, hasTable := salvage.Frontiers[table]; hasTable {
			for _, m := range moments {
				proof = max(proof, c.proofBySalvage(salvage.Position, frontier, own, m))
			}
		}
	}
	return proof
}

// confirms reports whether the log is known to have issued a moment's version with its tag.
func (l *Ledger) confirms(c changes, m catalog.Moment) bool {
	return m.Tag != 0 && (slices.Contains(c.Confirmed, m) || l.refusals.VersionTag(m.Version) == m.Tag)
}

// confirmedOf lists the moments of a catalog's points that the log confirms.
func (l *Ledger) confirmedOf(logged *catalog.Catalog) (confirmed []catalog.Moment) {
	for _, point := range logged.Receipts.Points {
		for _, m := range point.MomentsOf(l.group) {
			if l.confirms(l.changes, m) {
				confirmed = append(confirmed, m)
			}
		}
	}
	return confirmed
}

// proofBySalvage judges a moment that the log, which is at own, does not prove.
func (c changes) proofBySalvage(salvage history.Position, frontier row.Version, own history.Position, m catalog.Moment) Proof {
	reached := hasReached(salvage, frontier, m)
	if m.Term == 0 { // nothing better is known than that the salvage goes on from the log to beyond the point
		fork := history.LastShared(salvage, own)
		reached = fork != 0 && fork < m.Version && m.Version <= frontier
	}
	// The log may itself have passed the moment under its term. It has then done so by another future, which the salvage may share.
	isForked := slices.Contains(c.Forked, salvage.TermOf(m.Version).ID) || m.Term != 0 && hasReached(own, own.Highest, m)
	switch {
	case !reached:
		return PartlySalvaged
	case m.NeedsTag(), isForked:
		return InDoubt
	}
	return BySalvage
}

// hasReached reports whether a copy that has every change of some history up to a frontier has every change up to a moment,
// given that the moment's term has had one future.
func hasReached(followed history.Position, frontier row.Version, m catalog.Moment) bool {
	return m.Version <= frontier && followed.TermOf(m.Version).ID == m.Term
}

// TermOf returns the id of the term that issued a version, or zero if the log has no such version. It may be called at any time.
func (l *Ledger) TermOf(version row.Version) uint64 {
	if own := l.refusals.Position(); version <= own.Highest {
		return own.TermOf(version).ID
	}
	return 0
}
