package ledger

// Older logs and images have the names of runs, and hashes of their first weights, which nothing consults any more.
// They are still applied, since a member that replays such a log must reach the digest of one that has loaded an image.

import (
	"maps"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

const mostOlderRuns = 64

type olderRunStep struct {
	FirstWeights uint64      `json:",omitzero"`
	Run          uint64      `json:",omitzero"`
	ReplacesRuns bool        `json:",omitzero"`
	At           row.Version `json:",omitzero"`
	// BackTo, unless zero, makes this a rollback's step, which has only a Table besides.
	BackTo int64 `json:",omitzero"`
}

type olderRuns struct {
	FirstWeights map[int]uint64 `json:",omitempty"`
	RunBegan     row.Version    `json:",omitzero"`
	Runs         []uint64       `json:",omitempty"`
	RunsChanged  row.Version    `json:",omitzero"`
}

// after is given the number of parts that the table had before the step.
func (r olderRuns) after(step TrainerStep, parts int) olderRuns {
	isUndone := func(at row.Version) bool { return step.BackTo != 0 && step.BackTo <= at.Time().Unix() }
	if isUndone(r.RunBegan) || step.Parts != 0 && step.Parts != parts {
		r.FirstWeights = nil
	}
	if isUndone(r.RunsChanged) || step.ReplacesRuns {
		r.Runs = nil
	}
	if step.Run != 0 && !slices.Contains(r.Runs, step.Run) {
		kept := r.Runs[max(len(r.Runs)+1-mostOlderRuns, 0):]
		r.Runs, r.RunsChanged = append(slices.Clone(kept), step.Run), step.At
	}
	if step.Parts != 0 && step.FirstWeights != 0 && step.FirstWeights != r.FirstWeights[step.Part] {
		all := map[int]uint64{}
		maps.Copy(all, r.FirstWeights)
		all[step.Part] = step.FirstWeights
		r.FirstWeights, r.RunBegan = all, step.At
	}
	return r
}
