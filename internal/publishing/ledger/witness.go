package ledger

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

// kindWitness is followed by a lineage.Witness, as JSON. It takes no version, so a member of an older release can skip it.
const kindWitness = 16

// recordWitnessesEvery is how often a leader proposes the witnesses that its log still lacks.
const recordWitnessesEvery = 500 * time.Millisecond

func (l *Ledger) applyWitness(now time.Duration, body []byte) error {
	var witness lineage.Witness
	if json.Unmarshal(body, &witness) != nil {
		return errMalformed
	}
	l.refusals.Record(witness)
	l.reviewClaims(now)
	return nil
}

// reviewClaims must come before each mark, so that none reaches a region that a claim already at hand would keep it from.
func (l *Ledger) reviewClaims(now time.Duration) {
	doubts := l.refusals.Review(now, l.node.Testimonies(l.group))
	if slices.Equal(doubts, l.doubts) {
		return
	}
	l.doubts = doubts
	for _, held := range l.copies {
		held.SetWitnesses(now, doubts)
	}
}

// takeWitnesses returns the entries that a leader should propose.
func (l *Ledger) takeWitnesses(now time.Duration) (entries [][]byte) {
	if !l.leading || now < l.witnessesAt {
		return nil
	}
	for _, witness := range l.refusals.Unrecorded() {
		text, _ := json.Marshal(witness) // it has only strings and numbers
		entries, l.witnessesAt = append(entries, append([]byte{kindWitness}, text...)), now+recordWitnessesEvery
	}
	return entries
}
