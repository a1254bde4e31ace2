package lineage

import (
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// The register is a group's record, in its log, of which relays it may feed. It lets a cold start do
// without a relay that was dead before it.
//
//	Unregistered ──► Active ──► Suspended ──► Returning ──► Active
//	        connects     is long absent   is recalled   an Active relay has saved the recall's seal
//
// The origin feeds no relay that is Suspended or Returning. A log in which a relay is Suspended proves nothing by
// itself: it may be a backup, and the relay may have come back since, and been fed. So a recall takes a version, and:
//
// Invariant: a recalled relay is not fed until an Active relay has the seal of that version on its disk.
//
// Say that a log ends at version 50, with R suspended. If R was fed again, its recall took some version above 50, and
// another relay saved that first. If that one is suspended at 50 too, the same goes for its own, earlier recall. So some
// relay that is not suspended at 50 is ahead of the log. If all of those report and none is ahead, R has had nothing newer
// from the origin. What it had through a sibling or another region, the relay that imported it knows of.
//
// The price is that a suspended relay which returns while no Active one is in reach must wait for one, or for an operator.
// So a relay stays suspended only while others can be counted on; see canSpare.

const (
	// suspendAfter is how long a relay is absent before it is suspended. It only keeps quick restarts out of the log.
	suspendAfter = 15 * time.Second
	// redialWithin is how long it must also have been possible to do without that relay. When a cut ends, the relays
	// behind it dial again one by one. The last would otherwise be suspended as the first two connect, and have to be recalled.
	redialWithin = 5 * time.Second
	// recallAfter is how long too few others are connected before a dead relay is recalled. If the rest go
	// meanwhile, as in a shutdown, none could witness the recall, and it would only make the next cold start wait.
	recallAfter = 5 * time.Second
	// askAgainAfter spaces out the questions about a recall's seal, and a return that takes over stuckAfter is reported.
	askAgainAfter = 2 * time.Second
	stuckAfter    = 10 * time.Second
	// askAgainSoon spaces them while a relay that has just connected is waiting. A question can overtake the seal, or be for an earlier recall.
	askAgainSoon = 400 * time.Millisecond
)

// RelayState is a relay's place in the register. The numbers are stored.
type RelayState uint8

const (
	// Unregistered relays have never been seen, or are no longer listed.
	Unregistered RelayState = iota
	// Active relays may be fed, so a cold start waits for them.
	Active
	// Suspended relays are not fed, and a cold start does not wait for them.
	Suspended
	// Returning relays are not fed yet, and a cold start waits for them.
	Returning
)

// MayBeFed reports whether the origin may send rows and marks to a relay in this state.
func (s RelayState) MayBeFed() bool { return s == Unregistered || s == Active }

// Registration is one relay's entry. It is saved as JSON.
type Registration struct {
	State RelayState
	// Recall is the version that made it Returning.
	Recall row.Version `json:",omitempty"`
	// Sealed says that it saved a seal before the log had a version. So if it shows none, it has lost its folder.
	Sealed bool `json:",omitempty"`
}

type register map[string]Registration

// namesWith returns the relays that are registered or listed, in order.
func (r register) namesWith(relays Relays) []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(r)), maps.Keys(relays.Regions))
	slices.Sort(names)
	return slices.Compact(names)
}

// Transition is a change to the register. It is logged as JSON, and has no effect unless the relay's entry is still From.
type Transition struct {
	Relay string
	From  Registration
	To    RelayState
	// Sealed goes into the new entry.
	Sealed bool `json:",omitempty"`
}

// TakesVersion reports whether the log must issue a version just before it applies these transitions.
func TakesVersion(transitions []Transition) bool {
	return slices.ContainsFunc(transitions, func(t Transition) bool { return t.To == Returning })
}

// registrar is what a leader keeps, in memory, to decide on transitions.
type registrar struct {
	// absentSince and returningSince say when this leader first saw a relay absent, or connected and not fed.
	absentSince, returningSince map[string]time.Duration
	// spareSince says since when an absent relay could be spared.
	spareSince map[string]time.Duration
	// neededSince says since when a suspended relay could not be spared, with a witness to its recall still in reach.
	neededSince map[string]time.Duration
	// due is what the last Advance found that the log should record. It is nil if nothing is.
	due []Transition
	// readmitted has the recalls that an operator has let pass without a witness.
	readmitted map[string]row.Version
}

// IsRegistered reports whether the register has a relay, in any state.
func (l *Refusals) IsRegistered(relay string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.register[relay].State != Unregistered
}

// Register applies a log entry's transitions.
func (l *Refusals) Register(transitions []Transition) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.register == nil {
		l.register = register{}
	}
	l.registrar.due = nil
	for _, t := range transitions {
		switch {
		case l.register[t.Relay] != t.From:
		case t.To == Unregistered:
			delete(l.register, t.Relay)
		case t.To == Returning:
			l.register[t.Relay] = Registration{State: Returning, Recall: l.past.position.Highest}
		default:
			l.register[t.Relay] = Registration{State: t.To, Sealed: t.Sealed}
		}
	}
}

// DueTransitions returns what a leader should put in the log, if anything. A log's first such entry may have none.
func (l *Refusals) DueTransitions() (transitions []Transition, due bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.registrar.due), l.registrar.due != nil
}

// keepRegister is Advance for a group that is witnessed.
func (l *Refusals) keepRegister(now time.Duration, relays Relays) (askSince time.Duration) {
	r := &l.registrar
	r.due = nil
	// A group that gives out no seals could neither count on an Active relay to have one, nor finish a recall.
	if !l.feeding || halting(l.witnesses()) != nil {
		return 0
	}
	if l.register == nil {
		r.due = []Transition{}
	}
	absentSince, returningSince := map[string]time.Duration{}, map[string]time.Duration{}
	spareSince, neededSince := map[string]time.Duration{}, map[string]time.Duration{}
	since := func(earlier map[string]time.Duration, name string) time.Duration {
		if at, found := earlier[name]; found {
			return at
		}
		return now
	}
	for _, name := range l.register.namesWith(relays) {
		entry, longSpare := l.register[name], false
		if _, connected := relays.Connected[name]; !connected {
			absentSince[name] = since(r.absentSince, name)
			if l.canSpare(name, relays) {
				spareSince[name] = since(r.spareSince, name)
				longSpare = now-absentSince[name] >= suspendAfter && now-spareSince[name] >= redialWithin
			}
		} else if !entry.State.MayBeFed() {
			returningSince[name] = since(r.returningSince, name)
		}
		longNeeded := false
		if entry.State == Suspended && !l.canSpare(name, relays) && l.reachesAnActiveRelay(relays) {
			neededSince[name] = since(r.neededSince, name)
			longNeeded = now-neededSince[name] >= recallAfter
		}
		if next := l.nextState(name, longSpare, longNeeded, relays); next != entry.State {
			r.due = append(r.due, Transition{Relay: name, From: entry, To: next})
		} else if next == Returning {
			pause := askAgainAfter
			if returned, waits := returningSince[name]; waits && now-returned < stuckAfter {
				pause = askAgainSoon
			}
			askSince = max(askSince, now-pause, 1)
		}
	}
	if l.past.position.Highest == 0 && !l.registerFirstSeals(relays) {
		askSince = max(askSince, now-askAgainAfter, 1)
	}
	r.absentSince, r.returningSince = absentSince, returningSince
	r.spareSince, r.neededSince = spareSince, neededSince
	return askSince
}

// registerFirstSeals has the log record the relays that have saved a seal. It reports whether all that are connected have.
func (l *Refusals) registerFirstSeals(relays Relays) (allSaved bool) {
	allSaved = true
	for _, name := range slices.Sorted(maps.Keys(relays.Connected)) {
		switch entry := l.register[name]; {
		case entry.State != Active || entry.Sealed:
		case relays.Connected[name].HasSavedSeal:
			l.registrar.due = append(l.registrar.due, Transition{Relay: name, From: entry, To: Active, Sealed: true})
		default:
			allSaved = false
		}
	}
	return allSaved
}

func (l *Refusals) nextState(name string, longSpare, longNeeded bool, relays Relays) RelayState {
	entry := l.register[name]
	_, listed := relays.Regions[name]
	_, connected := relays.Connected[name]
	switch entry.State {
	case Suspended:
		// One that has left the cluster is recalled too before it is forgotten, since its name may be listed again.
		if connected || !listed || longNeeded {
			return Returning
		}
	case Returning:
		if l.isSavedByAnActiveRelay(entry.Recall, relays) || l.registrar.readmitted[name] == entry.Recall {
			return Active
		}
	default:
		switch {
		case !listed:
			return Unregistered
		case connected:
			return Active
		case longSpare && l.past.position.Highest != 0:
			return Suspended
		}
	}
	return entry.State
}

// canSpare reports whether some Active relay would still be in reach, after any one more fault, to witness this one's return.
// That takes two which are connected, and are not both behind the link to one other region.
func (l *Refusals) canSpare(name string, relays Relays) bool {
	others, regions := 0, map[string]bool{}
	for other := range relays.Connected {
		if other != name && l.register[other].State == Active {
			others++
			regions[relays.Regions[other]] = true
		}
	}
	return others >= 2 && (len(regions) >= 2 || regions[relays.Regions[name]])
}

func (l *Refusals) reachesAnActiveRelay(relays Relays) bool {
	return l.isSavedByAnActiveRelay(0, relays)
}

func (l *Refusals) isSavedByAnActiveRelay(version row.Version, relays Relays) bool {
	for name, relay := range relays.Connected {
		if l.register[name].State == Active && relay.Saved >= version {
			return true
		}
	}
	return false
}

// Unfed names the relays that have come back, and have long waited for an Active relay to witness that.
func (l *Refusals) Unfed(now time.Duration) (names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, since := range l.registrar.returningSince {
		if now-since >= stuckAfter {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Readmit is the operator's word that the connected relays which are Returning may be fed without a witness. It names them.
func (l *Refusals) Readmit() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.registrar.readmitted = map[string]row.Version{}
	for name := range l.registrar.returningSince {
		if entry := l.register[name]; entry.State == Returning {
			l.registrar.readmitted[name] = entry.Recall
		}
	}
	return slices.Sorted(maps.Keys(l.registrar.readmitted))
}

// CountSuspended returns how many relays a cold start would do without.
func (l *Refusals) CountSuspended() (count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, entry := range l.register {
		if entry.State == Suspended {
			count++
		}
	}
	return count
}
