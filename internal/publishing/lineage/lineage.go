// Package lineage finds out when a region holds publishes that its group's log has lost.
//
// That happens when all of a group's members are restored from a backup. They agree with each
// other, and have the right cluster id, so only the regions can show it. If the origin fed such
// a region, it would vouch for rows that it does not have, and its next audit would delete them.
//
// At first the region's version is simply above the group's. But versions follow the wall clock,
// so one publish later it is not:
//
//	the lost log:      ... 100  101  250  251        <- the region is here
//	the restored log:  ... 100  101            900  901
//
// What still shows is that this log never issued 251. A log cannot list all its versions, but
// it need not: a restored group begins with an election, so lost versions lie in the gap between
// the last version of one term and the first of a later one. Those gaps are part of the group's state.
//
// If a clock ran ahead before the loss, versions were counted and left no gap. The leader then
// remembers whom it saw ahead of it, for as long as it leads.
package lineage

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// maxGaps is how many elections, with publishes between them, a region can miss and still be found out.
	maxGaps = 1024
	// A relay that is refused asks again several times a second. One that has stopped asking is no
	// longer reported after reportFor, and is forgotten after rememberFor.
	reportFor, rememberFor = 10 * time.Second, 24 * time.Hour
	// maxRefusals bounds what relays, which choose what they say, can make a leader remember.
	maxRefusals = 4096
)

// Lineage is one member's record of a group. The zero value is that of a new group. It is safe for concurrent use.
type Lineage struct {
	mu sync.Mutex
	// gaps follows from the log alone. The last one's Before is zero until its term issues a version.
	gaps frontier.Gaps
	// refusals is not replicated. Only a leader has any.
	refusals map[Subscriber]*refusal
}

// Subscriber is one relay's copy of a partition.
type Subscriber struct {
	Relay     string
	Partition partition.ID
}

type refusal struct {
	version     row.Version
	first, last time.Duration
	// proved says that the log has lost that version. Until then this member may only have been deposed.
	proved bool
}

// BeginTerm notes that a leader was elected, when the group's last version was the given one.
func (l *Lineage) BeginTerm(last row.Version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.gaps) > 0 && l.gaps[len(l.gaps)-1].Before == 0 {
		return
	}
	if len(l.gaps) == maxGaps {
		l.gaps = slices.Delete(l.gaps, 0, 1)
	}
	l.gaps = append(l.gaps, frontier.Gap{After: last})
}

// Issue notes the group's next version, and reports whether it ends a gap. Call it before any copy takes that version.
func (l *Lineage) Issue(version row.Version) (endsGap bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.gaps) == 0 || l.gaps[len(l.gaps)-1].Before != 0 {
		return false
	}
	l.gaps[len(l.gaps)-1].Before = version
	return true
}

// Gaps returns what a checkpoint must keep.
func (l *Lineage) Gaps() frontier.Gaps {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.gaps)
}

// Reset replaces the record by a checkpoint's. After an override it is
// reset to nothing, since the operator has accepted the loss of whatever was lost.
func (l *Lineage) Reset(gaps frontier.Gaps) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gaps, l.refusals = slices.Clone(gaps), nil
}

// Admit reports whether a subscriber that has heard of versions up to theirs may be fed from a copy whose frontier is own.
func (l *Lineage) Admit(now time.Duration, who Subscriber, theirs, own row.Version) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	earlier := l.refusals[who]
	if earlier != nil && earlier.version != theirs {
		earlier = nil
	}
	proved := earlier != nil && earlier.proved || l.gaps.Hold(theirs)

	switch {
	case !proved && theirs <= own:
		delete(l.refusals, who)
		return true
	case earlier != nil:
		earlier.last, earlier.proved = now, proved
	case l.refusals[who] != nil || len(l.refusals) < maxRefusals:
		if l.refusals == nil {
			l.refusals = map[Subscriber]*refusal{}
		}
		l.refusals[who] = &refusal{version: theirs, first: now, last: now, proved: proved}
	}
	return false
}

// Confirm says that the group had issued nothing above version at asOf.
// A subscriber that was higher before then can only have got there by another log.
func (l *Lineage) Confirm(version row.Version, asOf time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.refusals, func(_ Subscriber, r *refusal) bool { return asOf-r.last > rememberFor })
	for _, r := range l.refusals {
		if r.first < asOf && r.version > version {
			r.proved = true
		}
	}
}

// Ahead names the relays that are being refused because they hold what the log has lost.
func (l *Lineage) Ahead(now time.Duration) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	relays := map[string]bool{}
	for who, r := range l.refusals {
		if r.proved && now-r.last < reportFor {
			relays[who.Relay] = true
		}
	}
	return slices.Sorted(maps.Keys(relays))
}
