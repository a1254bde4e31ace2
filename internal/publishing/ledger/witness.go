package ledger

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

// kindWitness is followed by a lineage.Witness, as JSON. It takes no version, so a member of an older release can skip it.
const kindWitness = 16

// kindKey is followed by a lineage.Key. It takes no version either.
const kindKey = 41

// OfferKey gives the ledger a random key, to put in the log if it leads one that has none. Call it before the group is opened.
func (l *Ledger) OfferKey(key lineage.Key) { l.offeredKey = &key }

func (l *Ledger) applyKey(body []byte) error {
	if len(body) != len(lineage.Key{}) {
		return errMalformed
	}
	l.refusals.AddKey(lineage.Key(body))
	return nil
}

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
	doubts, halted := l.refusals.Review(now, l.node.Testimonies(l.group))
	if slices.Equal(doubts, l.doubts) && halted == l.halted {
		return
	}
	l.doubts, l.halted = doubts, halted
	for _, held := range l.copies {
		held.SetWitnesses(now, doubts, halted)
	}
}

// takeWitnesses returns the entries that a leader should propose.
func (l *Ledger) takeWitnesses(now time.Duration) (entries [][]byte) {
	if !l.leading || now < l.witnessesAt {
		return nil
	}
	if l.offeredKey != nil && l.refusals.WantsKey() {
		entries, l.witnessesAt = append(entries, append([]byte{kindKey}, l.offeredKey[:]...)), now+recordWitnessesEvery
	}
	for _, witness := range l.refusals.Unrecorded() {
		text, _ := json.Marshal(witness) // it has only strings and numbers
		entries, l.witnessesAt = append(entries, append([]byte{kindWitness}, text...)), now+recordWitnessesEvery
	}
	return entries
}
