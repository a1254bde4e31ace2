package ledger

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/publishing/entry"
)

func TestAProofHoldsOnlyForItsRun(t *testing.T) {
	f := newFixture(t)
	f.mustApply(TrainersEntry([]TrainerStep{{Table: table, Parts: 1}, ProofsStep(table, 100, []uint64{7}), ProofsStep(table, 200, []uint64{8})}), nil)
	claims := map[uint64]bool{7: true, 8: true, 9: true, 200: true}
	for _, l := range []*Ledger{f.Ledger, f.restored(f.backUp()).Ledger} {
		for run, want := range map[uint64][]uint64{0: nil, 100: {7}, 200: {200, 8}, 300: nil} {
			if got := l.Proven(table, run, claims); !slices.Equal(got, want) {
				t.Errorf("run %d has proven %v, want %v", run, got, want)
			}
		}
	}
	if f.TrainersHaveFinished(table, 1) {
		t.Error("a proof has ended a first publish")
	}
}

func TestATableForgetsTheProofsThatWereRecordedLongestAgo(t *testing.T) {
	var record trainers
	for proof := range uint64(2 * fewestProofs) {
		record = record.withProofs([]uint64{1000, proof}, sharedProofs)
	}
	if kept := record.Proofs; len(kept) != fewestProofs || kept[0] != fewestProofs+1 || !slices.Contains(kept, 1000) {
		t.Errorf("it has kept %v", kept)
	}
}

// The digest of a group's changes is taken of this text.
func TestAnOlderLogOfRunsGivesTheRecordThatItAlwaysGave(t *testing.T) {
	f := newFixture(t)
	for _, c := range []struct{ step, want string }{
		{`"Parts":1,"FirstWeights":3,"Run":7,"At":5000000`, `{"Parts":1,"Unfinished":"AQ==","FirstWeights":{"0":3},"RunBegan":5000000,"Runs":[7],"RunsChanged":5000000}`},
		{`"Parts":2,"Run":8,"ReplacesRuns":true,"At":6000000`, `{"Parts":2,"Unfinished":"Aw==","RunBegan":5000000,"Runs":[8],"RunsChanged":6000000}`},
		{`"BackTo":1`, `{"Parts":2,"Unfinished":"Aw==","RunBegan":5000000,"RunsChanged":6000000}`},
	} {
		f.mustApply(fmt.Appendf([]byte{entry.KindTrainers}, `[{"Table":%d,%s}]`, table, c.step), nil)
		if got, _ := json.Marshal(f.changes.Trainers[table]); string(got) != c.want {
			t.Errorf("after %s: got %s", c.step, got)
		}
	}
}
