package ledger

// A trainer records a proof for each checkpoint that it saves, by which a restarted trainer shows that its weights are of a table's run.
// The proofs are opaque, and too many for the catalog, which names only the run.

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// The tables share sharedProofs equally, but each keeps at least fewestProofs, and proofsOfAPart for each of its trainers.
const sharedProofs, fewestProofs, proofsOfAPart = 1 << 15, 256, 32

// ProofsStep returns the step that records some proofs of a table's run.
func ProofsStep(table row.Table, run uint64, proofs []uint64) TrainerStep {
	step := TrainerStep{Table: table}
	for _, proof := range proofs {
		step.Proofs = append(step.Proofs, proof^run)
	}
	return step
}

// withProofs forgets the oldest if there are too many. One that is recorded again becomes the newest.
func (t trainers) withProofs(proofs []uint64, tables int) trainers {
	all := slices.DeleteFunc(slices.Clone(t.Proofs), func(proof uint64) bool { return slices.Contains(proofs, proof) })
	all = append(all, proofs...)
	most := max(sharedProofs/max(tables, 1), fewestProofs, proofsOfAPart*t.Parts)
	t.Proofs = all[max(len(all)-most, 0):]
	return t
}

// Proven returns those of the claims that are a run's own name, or that it has recorded for a table. It may be called at any time.
func (l *Ledger) Proven(table row.Table, run uint64, claims map[uint64]bool) (proven []uint64) {
	if run == 0 {
		return nil
	}
	if claims[run] {
		proven = append(proven, run)
	}
	for _, recorded := range l.currentChanges().Trainers[table].Proofs {
		if claims[recorded^run] {
			proven = append(proven, recorded^run)
		}
	}
	return proven
}
