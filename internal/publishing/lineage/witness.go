package lineage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
)

// A relay that has had a mark which the log lacks is a witness to a loss. The group records it in its
// log, so that neither a restart of the origin nor the end of that relay's folder makes it forget. Only an override does.
//
// With one witness, the group vouches for no copy of that relay's region. Once the loss is sure it halts: it acknowledges
// no publish, since the operator may yet go back to the newer folders, and vouches for no copy at all. That takes
// one good seal (see seal.go), or two witnesses of which neither can be repeating a lie. A host is a witness only with a good seal.
//
// The word of two counts only during a cold start, which may be on a backup, beside folders from before there were seals.
// Only a seal halts a group that is witnessed. Otherwise the keys of any two relays could stop every trainer at any time.
//
// Marks follow rows by about a second, so a relay may be ahead by its rows alone. If their term is unknown
// here, it is a witness too. If not, one flipped bit could explain that, and nothing is recorded. But
// while two relays hold such rows of a term that has ended, publishes are refused all the same, unless that is hearsay.

const (
	// maxWitnesses bounds the record.
	maxWitnesses = 256
	// secondWitnessWithin is how long publishes wait after a first witness. Relays reconnect within a second or two of each other.
	secondWitnessWithin = 5 * time.Second
)

// ErrBehind says why a group takes no publish.
var ErrBehind = errors.New("the origin is behind its regions")

// Witness is a relay that is ahead of the log. The exported fields are saved as JSON.
type Witness struct {
	Relay, Region string
	Claim         history.Claim
	// Proved says that it has shown a good seal, and Hearsay that it may have no more than a relay's word, where a seal is needed.
	Proved, Hearsay bool `json:",omitempty"`
	// PastSilence says that its seal is too old to prove anything; see isPastSilence.
	PastSilence bool `json:",omitempty"`
}

// weight counts towards exporter.WitnessesToHalt.
func (w Witness) weight() int {
	switch {
	case w.Proved:
		return exporter.WitnessesToHalt
	case w.Hearsay:
		return 0
	}
	return 1
}

// withWitness adds a witness to a list, which keeps the weightiest for each relay. It reports whether that was news.
func withWitness(list []Witness, w Witness) ([]Witness, bool) {
	at := slices.IndexFunc(list, isRelay(w.Relay))
	switch {
	case at < 0 && len(list) < maxWitnesses:
		return append(list, w), true
	case at >= 0 && list[at].weight() < w.weight():
		list[at] = w
		return list, true
	}
	return list, false
}

// halting names the witnesses that count, if they are enough to halt a group.
func halting(witnesses []Witness) (relays []string) {
	weight := 0
	for _, w := range witnesses {
		if w.weight() > 0 {
			weight, relays = weight+w.weight(), append(relays, w.Relay)
		}
	}
	if weight < exporter.WitnessesToHalt {
		return nil
	}
	return relays
}

// witnessing is the part of Refusals that rests on relays' claims.
type witnessing struct {
	// recorded is the witnesses in the log, and found those that this member has proved and the log lacks.
	recorded, found []Witness
	// uncovered is the claims of connected relays that the log lacked at the last review. That proves
	// nothing if they were heard after confirmed: this member may be deposed, or still applying its log.
	uncovered []exporter.Testimony
	confirmed history.Thrice[time.Duration]
	// reviewed is a moment before the last review took its claims.
	reviewed time.Duration
	// waitUntil is when publishes stop waiting for a second witness.
	waitUntil time.Duration
}

func (l *Refusals) lacks(t exporter.Testimony) bool {
	if isSeal(t) {
		// A liar may show a seal that is too old to judge, or pass on one that is none.
		return l.isPastSilence(t) || !l.covers(t) && !l.past.forgotten(t.Version) && (t.Kind == wire.Claim_KIND_SEALED || l.isSealed(t))
	}
	if t.Kind == wire.Claim_KIND_KNOWN || t.Kind == wire.Claim_KIND_HOSTS {
		return !l.covers(t)
	}
	return !l.past.position.Covers(t.Claim) || l.isOfOtherFuture(t)
}

// showsLoss reports whether a claim that the log lacks can be neither a host's lie nor a flipped bit.
func (l *Refusals) showsLoss(t exporter.Testimony) bool {
	if t.Kind == wire.Claim_KIND_HOSTS {
		return l.isSealed(t) && !l.past.forgotten(t.Version)
	}
	terms := l.past.position.Terms
	unknownTerm := t.Term != 0 && !slices.ContainsFunc(terms, func(term history.Term) bool { return term.ID == t.Term })
	return t.Kind == wire.Claim_KIND_KNOWN || isSeal(t) || unknownTerm
}

// suggestsLoss is showsLoss, but also for the rows of any term that issues no more versions.
func (l *Refusals) suggestsLoss(t exporter.Testimony) bool {
	ended := l.past.termEnded || t.Term != l.past.position.Term().ID
	return t.Kind == wire.Claim_KIND_KNOWN || isSeal(t) || t.Kind != wire.Claim_KIND_HOSTS && ended
}

// witnessOf returns the witness that a claim makes, if it shows a loss. A log with no key may be from before there were seals.
func (l *Refusals) witnessOf(t exporter.Testimony) Witness {
	if t.Kind == wire.Claim_KIND_HOSTS {
		t.Relay = HostOf + t.Relay
	}
	pastSilence := l.isPastSilence(t)
	proved, needsSeal := !pastSilence && l.isSealed(t), len(l.keys) > 0 && (t.Hearsay || l.start.state == Witnessed)
	return Witness{Relay: t.Relay, Region: t.Region, Claim: t.Claim, Proved: proved, Hearsay: needsSeal && !proved, PastSilence: pastSilence}
}

// witnesses returns a list of its own.
func (l *Refusals) witnesses() []Witness {
	all := slices.Clone(l.recorded)
	for _, w := range l.found {
		all, _ = withWitness(all, w)
	}
	return all
}

func isRelay(name string) func(Witness) bool { return func(w Witness) bool { return w.Relay == name } }

// Review judges what the connected relays claim. It returns a doubt for each witness, and whether they halt the group, for exporter.Copy.SetWitnesses.
func (l *Refusals) Review(now time.Duration, claimed []exporter.Testimony) (doubts []replica.Doubt, halted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	uncovered := slices.DeleteFunc(claimed, func(t exporter.Testimony) bool { return !l.lacks(t) })
	var shown []Witness
	for _, t := range uncovered {
		if t.Heard < l.confirmed.Get() && l.showsLoss(t) {
			shown = append(shown, l.witnessOf(t))
		}
	}
	if l.sound() {
		l.reviewed, l.uncovered = max(l.reviewed, now), uncovered
		for _, w := range shown {
			if _, news := withWitness(l.witnesses(), w); news {
				l.found, _ = withWitness(l.found, w)
				l.waitUntil = now + secondWitnessWithin
			}
		}
	}
	witnesses := l.witnesses()
	for _, w := range witnesses {
		doubts = append(doubts, replica.Doubt{Region: w.Region, Claim: w.Claim})
	}
	return doubts, halting(witnesses) != nil
}

// Unrecorded returns the witnesses that a leader should put in the log.
func (l *Refusals) Unrecorded() []Witness {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.found)
}

// Record applies a witness's entry. An override may have overtaken it.
func (l *Refusals) Record(w Witness) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.found = slices.DeleteFunc(l.found, func(found Witness) bool { return found.Relay == w.Relay && found.weight() <= w.weight() })
	if w.Claim.Version >= l.past.position.Restamped {
		l.recorded, _ = withWitness(l.recorded, w)
	}
}

// Halted returns why the group must acknowledge no publish now, or nil.
func (l *Refusals) Halted(now time.Duration) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	witnesses := l.witnesses()
	if relays := halting(witnesses); relays != nil {
		return fmt.Errorf("%w: it has lost publishes that are known to %s: see `freshet status`", ErrBehind, strings.Join(relays[:min(len(relays), 2)], " and "))
	}
	for _, t := range l.uncovered {
		if l.suggestsLoss(t) {
			witnesses, _ = withWitness(witnesses, l.witnessOf(t))
		}
	}
	if !l.sound() {
		return errors.New("this node has found damage in its memory, and is loading the group again: try again")
	}
	if halting(witnesses) != nil || now < l.waitUntil {
		return fmt.Errorf("%w, or this node is behind its group: try again, and if that lasts see `freshet status`", ErrBehind)
	}
	return nil
}

// Unsafe returns the claims of rows that an override would replace now, and that their relays have not quarantined.
// It needs no leader. Without one, it may also count rows that this member's log has and has not applied.
func (l *Refusals) Unsafe(claimed []exporter.Testimony) []exporter.Testimony {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(claimed, func(t exporter.Testimony) bool { return t.Kind != wire.Claim_KIND_HELD || !l.lacks(t) })
}

// HostOf, before a relay's name, stands for any of its hosts.
const HostOf = "a host of "

// claimedAhead names those who are proved by their claims to be ahead.
func (l *Refusals) claimedAhead() (names []string) {
	for _, w := range l.witnesses() {
		names = append(names, w.Relay)
	}
	for _, t := range l.uncovered {
		if t.Kind == wire.Claim_KIND_HOSTS && t.Heard < l.confirmed.Get() {
			names = append(names, HostOf+t.Relay)
		}
	}
	return names
}

// claimedEra returns the highest era of any claim that the log lacks.
func (l *Refusals) claimedEra() (era uint64) {
	for _, w := range l.witnesses() {
		era = max(era, w.Claim.Version.Era())
	}
	for _, t := range l.uncovered {
		era = max(era, t.Version.Era())
	}
	return era
}

// ConfirmedSince reports whether the member has been confirmed as up to date after some time.
func (l *Refusals) ConfirmedSince(since time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.confirmed.Get() > max(since, 0)
}
