package ledger

// While an import fills a release, that has only a part of the model, or parts of two. Going back to such
// a moment would make that the release for good. Rows cannot show when it was, so group 0 records it.

import (
	"encoding/json"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// mostFillings are remembered. An export records by itself whether it was made during one.
const mostFillings = 256

// Filling is an import into tables that were empty, or live nowhere, or that another filling had not finished.
// A mirror's first publish counts as one, and so does a rollback.
type Filling struct {
	// ID is the same in every run of the import.
	ID      uint64
	Release string
	// Began has each group's version before its first row, and Ended one after its last. Ended is nil while some table is Unfilled.
	Began, Ended []row.Version
	// Unfilled has, in order, those of its tables into which no import has finished since. It may have been killed, and run again from other files.
	Unfilled []row.Table `json:",omitempty"`
	// Finished says that it has itself said so. Until then it may be running beside the import that has filled its tables.
	Finished bool
}

// ImportStep is the beginning or the end of an import into a release.
type ImportStep struct {
	ID      uint64
	Release string
	// Tables are those that it writes, and Unserved those of them of which rankers get no rows as it begins.
	Tables, Unserved []row.Table
	Finished         bool
	// Versions has each group's present one.
	Versions []row.Version
}

// ImportEntry returns the entry that records a step. It belongs in group 0.
func ImportEntry(step ImportStep) []byte {
	text, _ := json.Marshal(step) // it has only strings and numbers
	return append([]byte{entry.KindImport}, text...)
}

// Fillings are in the order in which they began. The slice, and those in it, are only ever replaced.
type Fillings []Filling

// Fillings may be called at any time.
func (l *Ledger) Fillings() Fillings { return l.currentChanges().Fillings }

func (l *Ledger) applyImport(body []byte) error {
	var step ImportStep
	if json.Unmarshal(body, &step) != nil || len(step.Versions) != l.shape.Groups {
		return entry.ErrMalformed
	}
	c := l.changes
	c.Fillings, _ = c.Fillings.After(step)
	l.setChanges(c)
	return nil
}

// After returns the record with a step in it. Most imports leave it as it was.
func (all Fillings) After(step ImportStep) (_ Fillings, changed bool) {
	if step.Finished {
		return all.afterEnd(step)
	}
	return all.afterBeginning(step)
}

func (all Fillings) afterBeginning(step ImportStep) (_ Fillings, changed bool) {
	unfilled := slices.Clone(step.Unserved)
	for _, table := range step.Tables {
		if slices.ContainsFunc(all, func(filling Filling) bool { return isAmong(filling.Unfilled, table) }) {
			unfilled = append(unfilled, table)
		}
	}
	if len(unfilled) == 0 {
		return all, false
	}
	slices.Sort(unfilled)
	filling := Filling{ID: step.ID, Release: step.Release, Began: step.Versions, Unfilled: slices.Compact(unfilled)}
	return slices.Concat(all[max(0, len(all)+1-mostFillings):], Fillings{filling}), true
}

func (all Fillings) afterEnd(step ImportStep) (_ Fillings, changed bool) {
	filled := slices.Sorted(slices.Values(step.Tables))
	isFilled := func(table row.Table) bool { return isAmong(filled, table) }
	all = slices.Clone(all)
	for i, filling := range all {
		isOwn := filling.ID == step.ID && filling.Release == step.Release && !filling.Finished
		if !isOwn && !slices.ContainsFunc(filling.Unfilled, isFilled) {
			continue
		}
		filling.Finished = filling.Finished || isOwn
		filling.Unfilled = slices.DeleteFunc(slices.Clone(filling.Unfilled), isFilled)
		if len(filling.Unfilled) == 0 {
			filling.Ended = step.Versions
		}
		all[i], changed = filling, true
	}
	return all, changed
}

func isAmong(sorted []row.Table, table row.Table) bool {
	_, found := slices.BinarySearch(sorted, table)
	return found
}
