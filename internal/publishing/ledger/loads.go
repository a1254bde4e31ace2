package ledger

// The origin asks these questions before it records a load or a rescue. Each may be asked at any time.

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// CheckWritersMayBegin returns the refusal that a new writer's publishes to a table would get from a rollback, or nil.
func (l *Ledger) CheckWritersMayBegin(table row.Table) error {
	var p publish
	p.Table = table
	return l.checkNotStopped(p)
}

// HasSalvageOf reports whether all of a table's rows in some salvage have been judged.
func (l *Ledger) HasSalvageOf(table row.Table) bool {
	return slices.ContainsFunc(l.currentChanges().Salvages.Imported, func(salvage imported) bool {
		_, hasTable := salvage.Frontiers[table]
		return hasTable
	})
}

// WouldReplaceTrainer reports whether the end of a trainer that begins now would count for one that has not finished.
// Its arguments are those of a TrainerStep.
func (l *Ledger) WouldReplaceTrainer(table row.Table, part, parts int, writer uint64) bool {
	t := l.currentChanges().Trainers[table]
	if parts == 0 {
		return slices.Contains(t.Writers, writer)
	}
	return parts != t.Parts || len(t.Writers) > 0 || len(t.Unfinished) == 0 || t.Unfinished[part/8]&(1<<(part%8)) != 0
}
