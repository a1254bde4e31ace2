// Package lineage finds out when a region holds publishes that its group's log has lost.
//
// That happens when all of a group's members are restored from a backup. They agree with each
// other, and have the right cluster id, so only the regions can show it. If the origin fed such
// a region, it would vouch for rows that it does not have, and its next audit would delete them.
//
// Once the group has issued a version, package history shows that the region has followed another
// log. Until then the region is merely ahead, which is also how it looks to a leader that has been
// deposed. This package tells those two apart, and remembers whom the leader has refused, for the operator.
//
// What the group does about a loss is in witness.go, and how it makes sure that there was none in coldstart.go.
package lineage

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// A relay that is refused asks again several times a second. One that has stopped asking is no
	// longer reported after reportFor, and is forgotten after rememberFor.
	reportFor, rememberFor = 10 * time.Second, 24 * time.Hour
	// maxRefusals bounds what relays, which choose what they say, can make a leader remember.
	maxRefusals = 4096
)

// Refusals is the subscribers that one member of a group has refused, and the relays that it knows to be ahead.
// Only the part that Save returns is replicated.
// The zero value is empty. It is safe for concurrent use.
type Refusals struct {
	mu       sync.Mutex
	refusals map[subscriber]*refusal
	past     past
	witnessing
	sealing
	start coldStart
	// register is nil until the log has had an entry for it, even an empty one.
	register  register
	registrar registrar
	// sum covers the past's history, and the keys. newestSum covers the newest term and the highest version.
	sum, newestSum history.Sum
}

// subscriber is one relay's copy of a partition.
type subscriber struct {
	relay string
	copy  partition.CopyID
}

type refusal struct {
	version     row.Version
	first, last time.Duration
	// proved says that the log has lost that version. Until then this member may only have been deposed.
	proved bool
}

// Forget follows an override, by which the operator has accepted the loss.
func (l *Refusals) Forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusals, l.witnessing = nil, witnessing{}
}

// Admit reports whether a subscriber may be fed.
func (l *Refusals) Admit(now time.Duration, s exporter.Subscription) bool {
	who, theirs, own := subscriber{relay: s.Relay, copy: s.Copy}, s.Theirs, s.Own
	l.mu.Lock()
	defer l.mu.Unlock()
	earlier := l.refusals[who]
	if earlier != nil && earlier.version != theirs {
		earlier = nil
	}
	proved := earlier != nil && earlier.proved || s.Diverged || s.Known.Version <= own && !l.past.covers(s.Known, 0)

	switch {
	case !l.sound(): // the copies share the terms, so Diverged may be wrong too
	case !proved && theirs <= own:
		delete(l.refusals, who)
		return l.register[s.Relay].State.MayBeFed()
	case earlier != nil:
		earlier.last, earlier.proved = now, proved
	case l.refusals[who] != nil || len(l.refusals) < maxRefusals:
		if l.refusals == nil {
			l.refusals = map[subscriber]*refusal{}
		}
		l.refusals[who] = &refusal{version: theirs, first: now, last: now, proved: proved}
	}
	return false
}

// Confirm says that the group had issued nothing above version at asOf.
// A subscriber that was higher before then can only have got there by another log.
func (l *Refusals) Confirm(version row.Version, asOf time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.confirmed = history.Keep(asOf)
	maps.DeleteFunc(l.refusals, func(_ subscriber, r *refusal) bool { return asOf-r.last > rememberFor })
	for _, r := range l.refusals {
		if r.first < asOf && r.version > version {
			r.proved = true
		}
	}
}

// Ahead names those that hold what the log has lost, or once did: the witnesses, the relays that are being refused, and their hosts.
func (l *Refusals) Ahead(now time.Duration) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	relays := map[string]bool{}
	for _, name := range l.claimedAhead() {
		relays[name] = true
	}
	for who, r := range l.refusals {
		if r.proved && now-r.last < reportFor {
			relays[who.relay] = true
		}
	}
	return slices.Sorted(maps.Keys(relays))
}

// LostEra returns the highest era that a region has reached by a lost log, or zero.
func (l *Refusals) LostEra() (era uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	era = l.claimedEra()
	for _, r := range l.refusals {
		if r.proved {
			era = max(era, r.version.Era())
		}
	}
	return era
}
