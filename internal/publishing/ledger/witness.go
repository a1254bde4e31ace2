package ledger

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

// Held returns why the group must acknowledge nothing and feed nobody, or nil. It may be called at any time.
// Marks travel only in feeds, so a group that is held vouches for no copy either.
func (l *Ledger) Held() error { return l.refusals.Unwitnessed() }

// OfferKey gives the ledger a random key, to put in the log if it leads one that has none. Call it before the group is opened.
func (l *Ledger) OfferKey(key lineage.Key) { l.offeredKey = &key }

func (l *Ledger) applyKey(body []byte) error {
	if len(body) != len(lineage.Key{}) {
		return entry.ErrMalformed
	}
	l.refusals.AddKey(lineage.Key(body))
	return nil
}

func (l *Ledger) applyRegister(now time.Duration, body []byte) error {
	var transitions []lineage.Transition
	if json.Unmarshal(body, &transitions) != nil {
		return entry.ErrMalformed
	}
	if version := lineage.VersionFor(transitions, l.version); version != 0 {
		if !l.issue(version) {
			return group.ErrNotLeader
		}
		l.commitNoRows(now, l.version)
	}
	l.refusals.Register(transitions)
	// A relay may have connected while its suspension was on its way. It must have no later version from here.
	for _, t := range transitions {
		if t.To == lineage.Suspended {
			for _, held := range l.copies {
				held.EndFeedTo(t.Relay)
			}
		}
	}
	return nil
}

// recordWitnessesEvery is how often a leader proposes the witnesses that its log still lacks.
const recordWitnessesEvery = 500 * time.Millisecond

func (l *Ledger) applyWitness(now time.Duration, body []byte) error {
	var witness lineage.Witness
	if json.Unmarshal(body, &witness) != nil {
		return entry.ErrMalformed
	}
	l.refusals.Record(witness)
	l.reviewClaims(now)
	return nil
}

// reviewClaims must come before each mark, so that none reaches a region that a claim already at hand would keep it from.
func (l *Ledger) reviewClaims(now time.Duration) {
	doubts, halted := l.refusals.Review(now, l.node.Testimonies(l.group))
	halted = halted || l.Held() != nil || l.Closed() // one that is only closed still answers reads, which a rescue needs
	if slices.Equal(doubts, l.doubts) && halted == l.halted {
		return
	}
	l.doubts, l.halted = doubts, halted
	for _, held := range l.copies {
		held.SetWitnesses(now, doubts, halted)
	}
}

// reviewClaimsIfDue leaves the review to Confirm while the group is working. With hundreds of relays it is most of the cost of a Poll.
func (l *Ledger) reviewClaimsIfDue(now time.Duration) {
	const usualGap = 500 * time.Millisecond // between a follower's confirmations
	stopped := l.halted || l.Held() != nil || l.Closed()
	if stopped || !l.refusals.ConfirmedSince(now-usualGap) {
		l.reviewClaims(now)
	}
}

// takeWitnesses returns the entries that a leader should propose.
func (l *Ledger) takeWitnesses(now time.Duration) (entries [][]byte) {
	if !l.leading || now < l.witnessesAt {
		return nil
	}
	if l.offeredKey != nil && l.refusals.WantsKey() {
		entries, l.witnessesAt = append(entries, append([]byte{entry.KindKey}, l.offeredKey[:]...)), now+recordWitnessesEvery
	}
	for _, witness := range l.refusals.Unrecorded() {
		text, _ := json.Marshal(witness) // it has only strings and numbers
		entries, l.witnessesAt = append(entries, append([]byte{entry.KindWitness}, text...)), now+recordWitnessesEvery
	}
	if transitions, due := l.refusals.DueTransitions(); due && l.Held() == nil {
		text, _ := json.Marshal(transitions) // it has only strings and numbers
		entries, l.witnessesAt = append(entries, append([]byte{entry.KindRegister}, text...)), now+recordWitnessesEvery
	}
	return entries
}
