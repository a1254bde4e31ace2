package ledger

// A model's first release is complete and live before it has any row. While an import first fills one of its tables, it has only
// a part of the model, and going back to such a moment would delete the rest. Rows cannot show when that was, so group 0 records it.

import (
	"encoding/json"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// kindImport is followed by an ImportStep, as JSON. It takes no version.
const kindImport = 83

// mostFirstImports are remembered. An export records by itself whether it was made during one.
const mostFirstImports = 64

// FirstImport is an import into tables that were empty, or that another first import had not finished.
type FirstImport struct {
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
	// Tables are those that it writes, and Empty those of them that have no rows as it begins.
	Tables, Empty []row.Table
	Finished      bool
	// Versions has each group's present one.
	Versions []row.Version
}

// ImportEntry returns the entry that records a step. It belongs in group 0.
func ImportEntry(step ImportStep) []byte {
	text, _ := json.Marshal(step) // it has only strings and numbers
	return append([]byte{kindImport}, text...)
}

// FirstImports are in the order in which they began. The slice, and those in it, are only ever replaced.
type FirstImports []FirstImport

// FirstImports may be called at any time.
func (l *Ledger) FirstImports() FirstImports { return l.currentChanges().FirstImports }

func (l *Ledger) applyImport(body []byte) error {
	var step ImportStep
	if json.Unmarshal(body, &step) != nil || len(step.Versions) != l.shape.Groups {
		return errMalformed
	}
	c := l.changes
	c.FirstImports, _ = c.FirstImports.After(step)
	l.setChanges(c)
	return nil
}

// After returns the record with a step in it. Most imports leave it as it was.
func (all FirstImports) After(step ImportStep) (_ FirstImports, changed bool) {
	if step.Finished {
		return all.afterEnd(step)
	}
	return all.afterBeginning(step)
}

func (all FirstImports) afterBeginning(step ImportStep) (_ FirstImports, changed bool) {
	unfilled := slices.Clone(step.Empty)
	for _, table := range step.Tables {
		if slices.ContainsFunc(all, func(first FirstImport) bool { return isAmong(first.Unfilled, table) }) {
			unfilled = append(unfilled, table)
		}
	}
	if len(unfilled) == 0 {
		return all, false
	}
	slices.Sort(unfilled)
	first := FirstImport{ID: step.ID, Release: step.Release, Began: step.Versions, Unfilled: slices.Compact(unfilled)}
	return slices.Concat(all[max(0, len(all)+1-mostFirstImports):], FirstImports{first}), true
}

func (all FirstImports) afterEnd(step ImportStep) (_ FirstImports, changed bool) {
	filled := slices.Sorted(slices.Values(step.Tables))
	isFilled := func(table row.Table) bool { return isAmong(filled, table) }
	all = slices.Clone(all)
	for i, first := range all {
		isOwn := first.ID == step.ID && first.Release == step.Release && !first.Finished
		if !isOwn && !slices.ContainsFunc(first.Unfilled, isFilled) {
			continue
		}
		first.Finished = first.Finished || isOwn
		first.Unfilled = slices.DeleteFunc(slices.Clone(first.Unfilled), isFilled)
		if len(first.Unfilled) == 0 {
			first.Ended = step.Versions
		}
		all[i], changed = first, true
	}
	return all, changed
}

func isAmong(sorted []row.Table, table row.Table) bool {
	_, found := slices.BinarySearch(sorted, table)
	return found
}
