package ledger

// Every group logs the catalog that opens a table before the load's first row, and the one with its receipt after the last.
// So each can tell by its own versions when a table was whole, and after an override whether it still has the rows behind a receipt.

import (
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// mostTransitions are remembered of each table. At earlier times it counts as having had no receipt.
const mostTransitions = 16

// transition says which state a table has had after some version.
type transition struct {
	After row.Version
	State catalog.TableState `json:",omitzero"`
}

// tableStates has each table's transitions in order. The map and its slices are only ever replaced.
type tableStates map[row.Table][]transition

// afterCatalog takes in a catalog that the group has logged after some version.
func (s tableStates) afterCatalog(logged *catalog.Catalog, version row.Version) (next tableStates) {
	for table := range logged.Receipts.Tables {
		past, state := s[table], logged.TableState(table)
		if len(past) == 0 && state != catalog.Plain || len(past) > 0 && past[len(past)-1].State != state {
			past = slices.Concat(past[max(0, len(past)+1-mostTransitions):], []transition{{version, state}})
		}
		if len(past) > 0 {
			if next == nil {
				next = tableStates{}
			}
			next[table] = past
		}
	}
	return next
}

// TableStateAt says whether a table was whole at a restore point. It may be called at any time.
func (l *Ledger) TableStateAt(table row.Table, at time.Time) catalog.TableState {
	for _, past := range slices.Backward(l.currentChanges().TableStates[table]) {
		if at.After(past.After.Time()) {
			return past.State
		}
	}
	return catalog.Plain
}

// followReceipts must precede the recording of a catalog.
func (l *Ledger) followReceipts(proposed *catalog.Catalog) {
	next := l.Catalog().Merge(proposed)
	if next == l.Catalog() {
		return
	}
	c := l.changes.afterOlderCatalog(next, l.version)
	c.TableStates = c.TableStates.afterCatalog(next, l.version)
	if len(c.Trainers) > 0 {
		c.Trainers = maps.Clone(c.Trainers)
		maps.DeleteFunc(c.Trainers, func(table row.Table, _ trainers) bool {
			return next.ReceiptOf(table) == catalog.Receipt{} && l.Catalog().ReceiptOf(table) != catalog.Receipt{} // it was dropped
		})
	}
	l.setChanges(c)
}

// Proof says what shows that a group has a table's rows up to some point.
type Proof int

const (
	// Unsalvaged: the log lacks some, and no salvage of the table has been imported.
	Unsalvaged Proof = iota
	// PartlySalvaged: the salvages lack some too.
	PartlySalvaged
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
		if m.Term == 0 {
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
		frontier, hasTable := salvage.Frontiers[table]
		if !hasTable {
			continue
		}
		proof = PartlySalvaged
		if slices.ContainsFunc(moments, func(m catalog.Moment) bool {
			if m.Term == 0 { // nothing better is known than that the salvage goes on from the log to beyond the point
				fork := history.LastShared(salvage.Position, own)
				return fork != 0 && fork < m.Version && m.Version <= frontier
			}
			return hasReached(salvage.Position, frontier, m)
		}) {
			return BySalvage
		}
	}
	return proof
}

// hasReached reports whether a copy that has every change of some history up to a frontier has every change up to a moment.
// A term issues one run of versions, on top of one past.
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
