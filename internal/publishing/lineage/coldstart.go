package lineage

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A cold start is a restart of two or all of a group's members together. Nothing on their disks can tell
// a loss of power from a restore of last week's snapshots. So the group acknowledges nothing and feeds
// nobody until the relays have witnessed that its log lacks nothing, or an operator says so.
//
// Invariant: a relay has a version's seal on its disk before it takes that version from the origin (see replica/seals.go).
// So every version that any region has had is known to some relay that the origin fed. If all of those report
// from folders that have their seals, and none is ahead of the log, then no host has served anything that the log lacks.
//
// One that is dead, or has lost its folder, may be the only one that knew, however long the log has had it as absent:
// the log may be a backup. Only an operator can do without it. A resume then begins a new era, so that hosts
// go forward even if the operator is wrong; see history.History.Resumes.

// StartState is how far a member has got since its group's last cold start.
type StartState uint8

const (
	// Witnessed is the usual state, and the only one in which a group acknowledges and feeds.
	Witnessed StartState = iota
	// AwaitingLeader follows a cold start. Only a leader can end it. Another member asks the relays just to tell publishers what is awaited.
	AwaitingLeader
	// AwaitingRelays says that this member leads, and has asked every relay how far it has got.
	AwaitingRelays
)

// answerWithin is how long a connected relay may take to answer before it counts as absent.
const answerWithin = 10 * time.Second

// ErrColdStart says why a group takes no publish.
var ErrColdStart = errors.New("the origin has restarted, and only its relays can show that it is not on a backup")

type coldStart struct {
	state   StartState
	leading bool
	// askedAt is when the relays were asked, which they are anew for AwaitingRelays.
	// An earlier report does not count: a member that was cut off,
	// and kept running, still has what the relays said before the other two went on without it.
	askedAt time.Duration
	// endingTerm is the id of the term that this member's last override or resume begins, or zero.
	endingTerm uint64
	// wait and allJudged are from the last survey.
	wait      Wait
	allJudged bool
}

// Wait names the relays that hold a group up after a cold start.
type Wait struct {
	// Absent are not connected, or do not answer. Emptied have lost their seals, and Ahead have versions that the log lacks.
	Absent, Emptied, Ahead []string
}

// Relays names them all.
func (w Wait) Relays() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.Absent, w.Emptied, w.Ahead))))
}

// String says what the group waits for, and what an operator can do.
func (w Wait) String() string {
	if len(w.Ahead) > 0 {
		return "It lacks versions that are known to " + listSome(w.Ahead) + ". Restart the origin on its newest folders, " +
			"or if those are gone run `freshet override --accept-data-loss`"
	}
	var text string
	if len(w.Absent) > 0 {
		text += "It has not heard from " + listSome(w.Absent) + ": start or connect those. "
	}
	if len(w.Emptied) > 0 {
		text += "Nothing can be learned from the empty or damaged folders of " + listSome(w.Emptied) + ". "
	}
	if text == "" {
		return "It is asking them now"
	}
	return text + "To go on without them, run `freshet resume` if the origin is on its newest disks, " +
		"or `freshet override --accept-data-loss` if it is on a backup"
}

func listSome(names []string) string {
	const most = 8
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// Relays is what a node knows of the cluster's relays at one moment.
type Relays struct {
	// Regions has the region of each relay that the node's file or catalog lists.
	Regions map[string]string
	// Connected has those that have reported on a connection which is still open.
	Connected map[string]exporter.Testifier
}

// SetWitnessed begins a cold start, or ends one on the word of another member.
func (l *Refusals) SetWitnessed(witnessed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.start.state, l.start.askedAt, l.start.wait = AwaitingLeader, 0, Wait{}
	if witnessed {
		l.start.state = Witnessed
	}
}

// SetLeading says whether this member leads. Each time that it comes to lead, it asks the relays anew.
func (l *Refusals) SetLeading(leading bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.start.leading = leading
	l.registrar = registrar{}
	if l.start.state == AwaitingRelays {
		l.start.state = AwaitingLeader
	}
}

// EndColdStartWith has a cold start end when the override or resume that begins this term is applied, and no sooner:
// until then the rows have their old versions. One that is only replayed from the disk ends nothing.
func (l *Refusals) EndColdStartWith(term uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.start.endingTerm = term
}

// ColdStart returns the member's state, and whom it waits for.
func (l *Refusals) ColdStart() (StartState, Wait) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.start.state == Witnessed {
		return Witnessed, Wait{}
	}
	return l.start.state, l.start.wait
}

// Unwitnessed returns an ErrColdStart that says what the group waits for, or nil.
func (l *Refusals) Unwitnessed() error {
	state, wait := l.ColdStart()
	if state == Witnessed {
		return nil
	}
	return fmt.Errorf("%w. %v", ErrColdStart, wait)
}

// Advance takes the next step of a cold start, or else keeps the register. Call it several times a second.
// Unless it returns zero, it needs reports that were asked for since then; see exporter.Node.AskForClaims.
func (l *Refusals) Advance(now time.Duration, relays Relays) (askSince time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	start := &l.start
	if start.state == Witnessed {
		l.keepRegister(now, relays)
		return 0
	}
	if start.state == AwaitingLeader && start.leading {
		start.state, start.askedAt = AwaitingRelays, now
	}
	if start.askedAt == 0 {
		start.askedAt = now
	}
	start.wait, start.allJudged = l.survey(now, relays)
	if l.mayDecide() && len(start.wait.Relays()) == 0 {
		start.state = Witnessed
		return 0
	}
	return start.askedAt
}

// mayDecide reports whether this member leads, has applied all that its group has committed, and has judged every relay in reach.
func (l *Refusals) mayDecide() bool {
	hasWholeLog := l.start.state == AwaitingRelays && l.confirmed.Get() >= l.start.askedAt
	return hasWholeLog && l.start.allJudged && l.sound()
}

// survey goes through the relays whose word is needed. allJudged says that each connected one has answered, and been reviewed.
func (l *Refusals) survey(now time.Duration, relays Relays) (wait Wait, allJudged bool) {
	allJudged = true
	for _, name := range l.register.namesWith(relays) {
		relay, connected := relays.Connected[name]
		answered := relay.AskedAt >= l.start.askedAt
		judged := answered && relay.AnsweredAt < l.reviewed
		switch {
		case !connected, !answered && now-l.start.askedAt >= answerWithin:
			wait.Absent = append(wait.Absent, name)
		case answered && l.mayHaveLostSeals(relay):
			wait.Emptied = append(wait.Emptied, name)
			allJudged = allJudged && judged
		case !judged:
			allJudged = false
		}
	}
	if l.confirmed.Get() != 0 { // before that, it is only this member's replay that is behind
		wait.Ahead = l.contradicting()
	}
	return wait, allJudged
}

// mayHaveLostSeals reports whether a relay's folder may have been emptied or damaged. That the log has never seen
// the relay, or has no version, proves nothing: it may be a backup from the cluster's first seconds.
func (l *Refusals) mayHaveLostSeals(relay exporter.Testifier) bool {
	switch {
	case relay.HasSeal:
		return false
	case l.register == nil && len(l.keys) == 0:
		return !relay.HasVersions // the folders are from before there were seals
	}
	return true
}

// Contradicted reports whether any relay says that it is ahead of the log.
func (l *Refusals) Contradicted() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.contradicting()) > 0
}

// contradicting names the relays that say that they, or their hosts, are ahead of the log, however little their word counts.
func (l *Refusals) contradicting() []string {
	names := map[string]bool{}
	for _, w := range l.witnesses() {
		names[w.Relay] = true
	}
	for _, t := range l.uncovered {
		if l.suggestsLoss(t) {
			names[t.Relay] = true
		} else if t.Kind == wire.Claim_KIND_HOSTS {
			names[HostOf+t.Relay] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// ErrNotLeading is MayResume's answer while a member does not lead, or is still hearing the relays that are in reach.
var ErrNotLeading = errors.New("this member does not lead its group yet")

// MayResume returns the relays whose word an operator's would stand in for. With none, the group needs no resume.
// It fails if a relay says that the group is not on its newest disks.
func (l *Refusals) MayResume() (without []string, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.start.state == Witnessed && l.start.leading {
		return nil, nil
	}
	if !l.mayDecide() {
		return nil, ErrNotLeading
	}
	if ahead := l.contradicting(); len(ahead) > 0 {
		return nil, fmt.Errorf("the origin is not on its newest disks. %v", Wait{Ahead: ahead})
	}
	if err := ForResume.CheckRoom(l.past.position.Highest); err != nil {
		return nil, err
	}
	return l.start.wait.Relays(), nil
}

// Needed names the registered relays whose word a cold start needs. It returns none for a group that is witnessed.
func (l *Refusals) Needed() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.start.state == Witnessed {
		return nil
	}
	return slices.Collect(maps.Keys(l.register))
}
