package snapshot

import (
	"fmt"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/client"
)

// Every file in a folder, and every tensor in a file, is published, is refused, or is named in a note with the rule that left it out.

// namesInANote is how many names a note lists before it only counts the rest.
const namesInANote = 5

// note tells the operator of some names, if there are any.
func (m Import) note(rule string, names []string) {
	if m.Note == nil || len(names) == 0 {
		return
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	text := strings.Join(names[:min(len(names), namesInANote)], ", ")
	if len(names) > namesInANote {
		text += fmt.Sprintf(" and %d more", len(names)-namesInANote)
	}
	m.Note(rule + ": " + text)
}

// noteForeign names the tensors that checkForeign has let pass.
func (m Import) noteForeign(foreign []*tensor) {
	var tied, ofOptimizers, unchosen []string
	for _, t := range foreign {
		switch {
		case optimizerState.MatchString(m.nameOf(t)):
			ofOptimizers = append(ofOptimizers, t.Name)
		case t.tiedTo != nil:
			tied = append(tied, t.Name)
		case !t.source().isExported():
			unchosen = append(unchosen, t.Name)
		}
	}
	m.note("left out as an optimizer's state", ofOptimizers)
	m.note("left out as other names of tied tensors", tied)
	m.note("left out by --table", unchosen)
}

// noteUntouched names the tables that a checkpoint lacks, of the releases that it goes to.
func (m Import) noteUntouched(imported, chosen []client.Table) {
	var names []string
	for _, table := range chosen {
		sameRelease := func(other client.Table) bool { return other.Release() == table.Release() }
		if !table.Retired && !slices.Contains(imported, table) && slices.ContainsFunc(imported, sameRelease) {
			names = append(names, table.Name)
		}
	}
	m.note("the files have nothing for these tables, which stay as they are", names)
}
