package ledger

// A table may be filled by a thousand ranks. The catalog says only that trainers have opened it, and group 0 records which have finished.

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// MaxParts is how many trainers may share a table.
const MaxParts = 1 << 16

// TrainerStep is the beginning or the end of one trainer's first publish into one table.
type TrainerStep struct {
	Table row.Table
	// Parts trainers together have all of the table, and this is number Part. If Parts is zero, a hash of its Writer's name stands for it.
	Part, Parts int    `json:",omitzero"`
	Writer      uint64 `json:",omitzero"`
	Finished    bool   `json:",omitzero"`
	// Plan stands for how the table is divided among the parts.
	Plan uint64 `json:",omitzero"`
	// LeavesRowsOut says that the trainer does not publish the rows which the table lacks.
	LeavesRowsOut bool `json:",omitzero"`
	// Forget says what is void of the earlier steps.
	Forget Forget `json:",omitzero"`
	// Proofs, unless empty, makes this a step that has only a Table besides (checkpoints.go).
	Proofs []uint64 `json:",omitempty"`
	olderRunStep
}

// Forget is how much of a table's record a step discards.
type Forget uint8

const (
	// ForgetNothing is for a table that trainers have open.
	ForgetNothing Forget = iota
	// ForgetUnfinished is for one that is whole. A single rank may start again, and the others' parts stand.
	ForgetUnfinished
	// ForgetAll is for any other. Every part must be published.
	ForgetAll
)

// trainers is the record of one table. Its slices and its map are only ever replaced.
type trainers struct {
	Parts int    `json:",omitzero"`
	Plan  uint64 `json:",omitzero"`
	// Unfinished has a bit for each part whose last step is not an end.
	Unfinished []byte `json:",omitempty"`
	// LeftOut has a bit for each part whose last trainer leaves rows out. It is empty until there is one.
	LeftOut []byte `json:",omitempty"`
	// Writers are the unfinished trainers that have named no part.
	Writers []uint64 `json:",omitempty"`
	olderRuns
	// Proofs are those of checkpoints, oldest first. Each is mixed with its run, so that it proves no other.
	Proofs []uint64 `json:",omitempty"`
}

// TrainersEntry returns the entry that records some steps. It belongs in group 0.
func TrainersEntry(steps []TrainerStep) []byte {
	text, _ := json.Marshal(steps) // they have only numbers
	return append([]byte{entry.KindTrainers}, text...)
}

func (l *Ledger) applyTrainers(body []byte) error {
	var steps []TrainerStep
	isMalformed := func(s TrainerStep) bool {
		return s.Parts < 0 || s.Parts > MaxParts || s.Part < 0 || s.Part >= max(s.Parts, 1)
	}
	if json.Unmarshal(body, &steps) != nil || slices.ContainsFunc(steps, isMalformed) {
		return entry.ErrMalformed
	}
	c := l.changes
	c.Trainers = map[row.Table]trainers{}
	maps.Copy(c.Trainers, l.changes.Trainers)
	for _, step := range steps {
		if record := c.Trainers[step.Table]; len(step.Proofs) > 0 {
			c.Trainers[step.Table] = record.withProofs(step.Proofs, len(c.Trainers))
		} else {
			c.Trainers[step.Table] = record.after(step)
		}
	}
	l.setChanges(c)
	return nil
}

func (t trainers) after(step TrainerStep) trainers {
	t.olderRuns = t.olderRuns.after(step, t.Parts)
	if step.BackTo != 0 {
		return t
	}
	switch step.Forget {
	case ForgetAll:
		t.Writers, t.Unfinished, t.LeftOut = nil, nil, nil
	case ForgetUnfinished:
		t.Writers, t.Unfinished, t.LeftOut = nil, make([]byte, len(t.Unfinished)), nil
	}
	if step.Parts == 0 {
		t.Writers = slices.DeleteFunc(slices.Clone(t.Writers), func(writer uint64) bool { return writer == step.Writer })
		if !step.Finished {
			t.Writers = append(t.Writers, step.Writer)
		}
		return t
	}
	if step.Parts != t.Parts || step.Plan != t.Plan { // the parts that have finished were others
		t.Parts, t.Plan, t.Unfinished, t.LeftOut = step.Parts, step.Plan, nil, nil
	}
	if len(t.Unfinished) == 0 {
		t.Unfinished = make([]byte, (t.Parts+7)/8)
		for part := range t.Parts {
			t.Unfinished[part/8] |= 1 << (part % 8)
		}
	}
	t.Unfinished = withBit(t.Unfinished, step, !step.Finished)
	if step.LeavesRowsOut || len(t.LeftOut) > 0 {
		t.LeftOut = withBit(t.LeftOut, step, step.LeavesRowsOut)
	}
	return t
}

// withBit returns a copy of the parts' bits, in which that of a step's part is set or cleared.
func withBit(bits []byte, step TrainerStep, isSet bool) []byte {
	next := make([]byte, (step.Parts+7)/8)
	copy(next, bits)
	next[step.Part/8] &^= 1 << (step.Part % 8)
	if isSet {
		next[step.Part/8] |= 1 << (step.Part % 8)
	}
	return next
}

func hasAnyBit(bits []byte) bool {
	return slices.ContainsFunc(bits, func(eight byte) bool { return eight != 0 })
}

// SomePartLeavesRowsOut reports whether a table's trainers, even once they have all finished, have not published all of it. It may be called at any time.
func (l *Ledger) SomePartLeavesRowsOut(table row.Table) bool {
	return hasAnyBit(l.currentChanges().Trainers[table].LeftOut)
}

// TrainersHaveFinished reports whether no trainer's first publish into a table is left, given the number of parts that the last has named.
// Parts that have all finished are the whole table, so they make up for any other trainer. It may be called at any time.
func (l *Ledger) TrainersHaveFinished(table row.Table, parts int) bool {
	t := l.currentChanges().Trainers[table]
	return !hasAnyBit(t.Unfinished) && (parts > 0 || len(t.Writers) == 0)
}
