package lineage

import (
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/row"
)

// The register is a group's record, in its log, of its relays.
//
//	Unregistered ──► Active ──────► Suspended ──► Active
//	        connects       is long absent      is recalled
//
// A cold start waits for every relay in it, whatever its state, and even if the catalog no longer lists it.
//
// Suspension bounds what a member must remember to judge a relay's seal; see tags.go. The origin gives a suspended relay
// no seal, and the log keeps the tags of the versions from around the time that it fell silent.
// Its recall takes a version, and begins a new run with it.
//
// Invariant: if machines are rolled back, a relay's lost seal is of a version whose own tag the log still has,
// or of a run that began after the snapshot.

// suspendAfter is how long a relay is absent before it is suspended. recentSeconds must be more than that.
const suspendAfter = 15 * time.Second

// RelayState is a relay's place in the register. The numbers are stored.
type RelayState uint8

const (
	// Unregistered relays have never been seen, or are no longer listed.
	Unregistered RelayState = iota
	// Active relays may be fed.
	Active
	// Suspended relays are not fed until they are recalled.
	Suspended
	// halfRecalled is only in older logs, whose recalls had two steps. It counts as Suspended.
	halfRecalled
)

// MayBeFed reports whether the origin may send rows, marks and seals to a relay in this state.
func (s RelayState) MayBeFed() bool { return s == Unregistered || s == Active }

// Registration is one relay's entry. It is saved as JSON.
type Registration struct {
	State RelayState
	// SilentFrom and SilentTo span the versions that were recent at its last suspension.
	SilentFrom, SilentTo row.Version `json:",omitempty"`
	// Recall is the version of its last recall.
	Recall row.Version `json:",omitempty"`
}

type register map[string]Registration

// namesWith returns the relays that are registered or listed, in order.
func (r register) namesWith(relays Relays) []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(r)), maps.Keys(relays.Regions))
	slices.Sort(names)
	return slices.Compact(names)
}

// Transition is a change to the register. It is logged as JSON, and has no effect unless the relay is still in the state From.
type Transition struct {
	Relay string
	From  struct{ State RelayState }
	To    RelayState
	// Recalls says that it ends a suspension.
	Recalls bool `json:",omitempty"`
}

// VersionFor returns the version that a log which ends at last must issue just before it applies some transitions, or zero.
func VersionFor(transitions []Transition, last row.Version) row.Version {
	for _, t := range transitions {
		switch {
		case t.Recalls:
			return last + 2 // the gap begins a new run
		case t.To == halfRecalled:
			return last + 1
		}
	}
	return 0
}

// registrar is what a leader keeps, in memory, to decide on transitions.
type registrar struct {
	// absentSince says when this leader first saw a relay absent.
	absentSince map[string]time.Duration
	// due is what the last Advance found that the log should record. It is nil if nothing is.
	due []Transition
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
		entry := l.register[t.Relay]
		switch {
		case entry.State != t.From.State:
			continue
		case t.To == Unregistered:
			delete(l.register, t.Relay)
			continue
		case t.To == Suspended:
			entry.SilentFrom, entry.SilentTo = l.past.tags.recentFrom, l.past.position.Highest
		case t.Recalls:
			entry.Recall = l.past.position.Highest
		}
		entry.State = t.To
		l.register[t.Relay] = entry
	}
}

// DueTransitions returns what a leader should put in the log, if anything. A log's first such entry may have none.
func (l *Refusals) DueTransitions() (transitions []Transition, due bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.registrar.due), l.registrar.due != nil
}

// keepRegister is Advance for a group that is witnessed.
func (l *Refusals) keepRegister(now time.Duration, relays Relays) {
	r := &l.registrar
	r.due = nil
	if !l.start.leading || halting(l.witnesses()) != nil {
		return
	}
	if l.register == nil {
		r.due = []Transition{}
	}
	absentSince := map[string]time.Duration{}
	for _, name := range l.register.namesWith(relays) {
		t := Transition{Relay: name}
		t.From.State = l.register[name].State
		_, listed := relays.Regions[name]
		relay, connected := relays.Connected[name]
		if !connected {
			since, found := r.absentSince[name]
			if !found {
				since = now
			}
			absentSince[name] = since
		}
		switch {
		case !listed:
			t.To = Unregistered
		case connected && l.hasJudged(relay):
			t.To, t.Recalls = Active, !t.From.State.MayBeFed()
		case !connected && t.From.State.MayBeFed() && now-absentSince[name] >= suspendAfter && l.past.position.Highest != 0:
			t.To = Suspended
		default:
			continue
		}
		if t.To != t.From.State {
			r.due = append(r.due, t)
		}
	}
	r.absentSince = absentSince
}

// hasJudged reports whether the seals that a relay brought to its connection have been held against the log.
func (l *Refusals) hasJudged(relay exporter.Testifier) bool {
	return relay.FirstHeard < min(l.reviewed, l.confirmed.Get())
}

// CountSuspended returns how many relays have been absent for long.
func (l *Refusals) CountSuspended() (count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, entry := range l.register {
		if !entry.State.MayBeFed() {
			count++
		}
	}
	return count
}
