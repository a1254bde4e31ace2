// Package overtaking keeps the last requests of a killed trainer off the rows that other writers have published since.
//
// A trainer that is killed cannot wait for its requests to expire, and only a successor with the same name fences it.
// Nor can a leader know that it is dead. So the rule is the same for all: no request lands over a row that
// another writer has published since the request was sent. Such a request has been *overtaken*.
//
// The leader knows only a time before which a request was not sent. A write just after that time may really have been acknowledged
// before the request began, and must then be replaced. So the leader cannot simply leave the row out. It takes two steps:
//
//  1. It refuses the request, once the log has issued a version for that refusal.
//  2. A trainer that is alive sends the request again. That copy lands, but *yields* each row that others have written
//     above the refusal's version. The request had begun by then and was not acknowledged, so it may be ordered before those writes.
//
// So a slow trainer that shares a hot row with a fast one gets through with its second copy, and needs no excuse.
// A row that another writer has deleted since the refusal causes another refusal, because members drop tombstones at different times.
// So does a row that did not exist at the refusal and has been created since: hosts have said that it was not found at that version.
// reservations.go keeps that from going on for ever, and pipelines.go keeps a writer's own requests in order.
//
// A writer that reads a table may leave alone the rows that it agrees with, as an import does. So an opening that is followed by a read
// overtakes every earlier request for that table. Later readers wait for the second copy, so that they cannot starve it.
//
// All times are on the leader's clock. journal/late-writes.md has the designs that lost.
package overtaking

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

const (
	// Undated is the time of sending of a request that does not give one. It overtakes others, and is never refused.
	Undated time.Duration = -1

	// keepWritesFor is the clients' usual expiry. A request that is slower is overtaken by any other writer of its table, which costs it one refusal.
	keepWritesFor = 10 * time.Second
	// keepDeletesFor is longer, since a forgotten delete would refuse the second copy too.
	keepDeletesFor = 5 * time.Minute
	// leastPatience is how long a second copy is expected, beside twice the time that the first one took.
	leastPatience = 3 * time.Second
)

// Judge is what a group's leader knows of the requests of one term. Its calls must take turns, and requests must
// join the log in the order in which it has admitted them. It must not be given a request that was sent before the term.
type Judge struct {
	writes, deletes recentRows
	// openings is of all writers. openingsBeforeRead has what that was at each table's last read.
	openings           lastWriters
	openingsBeforeRead map[row.Table]lastWriters
	refusals           map[requestName]*refusal
	pipelines          map[writerInEpoch]*pipeline
	reservations       reservations
	// turns has the time at which each writer's last reserved request was admitted.
	turns    map[writerInEpoch]time.Duration
	rewrites rewrites
	// awaited has the requests that may land although they were sent before an opening.
	awaited []Awaited
}

// NewJudge returns the judge for a term that has just begun.
func NewJudge() *Judge {
	return &Judge{
		writes: recentRows{keepFor: keepWritesFor}, deletes: recentRows{keepFor: keepDeletesFor},
		openingsBeforeRead: map[row.Table]lastWriters{}, refusals: map[requestName]*refusal{}, rewrites: newRewrites(),
		pipelines: map[writerInEpoch]*pipeline{}, turns: map[writerInEpoch]time.Duration{},
	}
}

type requestName struct {
	writer                writerInEpoch
	sequence, fingerprint uint64
}

// refusal is the last one of a request. It holds for the copies that are sent after at, and arrive before until.
type refusal struct {
	at, until time.Duration
	sequence  uint64
	// yieldsUntil is when the writes begin that the second copy may not yield to.
	yieldsUntil time.Duration
	// version is the one that the log has issued for it, or zero until then.
	version atomic.Uint64
	// landed says that a later copy has been published, so that any further one is a repeat and changes nothing.
	landed atomic.Bool
	// absent has the rows to be written that did not exist at version. It may be read once version is set.
	absent []row.Key
	// forRows says that the second copy may yield rows.
	forRows bool
	// excuse, unless nil, lets one copy land behind an opening and a read. It is the Done of an Awaited.
	excuse chan struct{}
}

// noteOutcomeBefore returns the Answered of a copy that has been admitted. next may be nil.
func (r *refusal) noteOutcomeBefore(next func(row.Version)) func(row.Version) {
	return func(version row.Version) {
		if version != 0 {
			r.landed.Store(true)
		}
		if next != nil {
			next(version)
		}
	}
}

// Awaited is a request that a read must not get ahead of.
type Awaited struct {
	// Done is closed once the request has been answered. If Until passes first, it can no longer land.
	Done  <-chan struct{}
	Until time.Duration

	table row.Table
	sent  time.Duration
}

// Verdict says what to do with a request. Its zero value lets it join the log as it is.
type Verdict struct {
	// Overtaken has an entry that only takes a version join the log in the request's place. The request is refused once that is answered.
	Overtaken bool
	// YieldAbove, unless zero, has the request leave alone the rows that other writers have given a higher version.
	YieldAbove row.Version
	// Rewrite has the request give new versions even to rows that have its bytes already; see rewrites.go.
	Rewrite bool
	// NoteAbsent, unless nil, takes those rows that the request writes and that do not exist at the refusal's version. Call it before Answered.
	NoteAbsent func([]row.Key)
	// Answered, unless nil, must be called once with the entry's version, or with zero if it failed. Any goroutine may call it, at any time.
	Answered func(row.Version)
}

// request is a publish that is being judged.
type request struct {
	entry.Publish
	writer writerInEpoch
	// sent is the earliest time at which it may have been sent.
	sent time.Duration
}

func (r request) name() requestName { return requestName{r.writer, r.Sequence, r.Fingerprint} }

// Admit judges a publish or an opening.
func (j *Judge) Admit(now time.Duration, p entry.Publish, sent time.Duration) (verdict Verdict) {
	r := request{Publish: p, writer: writerInEpoch{string(p.Writer), p.Epoch}, sent: min(sent, asRead(now))}
	if p.Kind == entry.KindOpen && len(p.Writer) > 0 {
		j.openings = j.openings.followedBy(r.writer, asRead(now))
	}
	if p.Len() == 0 {
		return verdict
	}
	earlier := j.refusals[r.name()]
	if earlier != nil && earlier.landed.Load() {
		return verdict
	}
	if sent != Undated {
		if verdict = j.judge(now, r, earlier); verdict.Overtaken {
			return verdict
		}
	}
	if earlier != nil {
		verdict.Answered = earlier.noteOutcomeBefore(verdict.Answered)
	}
	j.pipelines[r.writer].note(now, r.Sequence, nil)
	if j.reservations.of(r) != nil {
		j.reservations.release(r)
		j.turns[r.writer] = now
	}
	verdict.Rewrite = j.rewrites.admit(now, r) && p.Has(entry.SkipUnchanged)
	j.writes.add(now, r, 0, int(p.Writes))
	j.deletes.add(now, r, int(p.Writes), p.Len())
	return verdict
}

// asRead rounds a time down as in the readings from which clients count.
func asRead(now time.Duration) time.Duration { return now.Truncate(time.Millisecond) }

func (j *Judge) judge(now time.Duration, r request, earlier *refusal) (verdict Verdict) {
	isSecondCopy := earlier != nil && r.sent >= earlier.at && now < earlier.until && earlier.version.Load() != 0
	byRead := j.openingsBeforeRead[r.Table].overtook(r) && (!isSecondCopy || earlier.excuse == nil)
	byDeletes := j.deletes.overtook(r, int(r.Writes)) // two deletes of a row have one effect in either order
	byWrites := j.writes.overtook(r, r.Len())
	ahead := j.pipelines[r.writer].refusalAhead(r)
	byCreation := byWrites && isSecondCopy && j.writes.named(r, earlier.absent, earlier.at)
	if byRead || byDeletes || byCreation || byWrites && !(isSecondCopy && j.mayYield(r, earlier)) || ahead != nil || !j.hasTurn(r) && j.reservations.keepOut(now, r) {
		verdict = j.refuse(now, r, earlier, byDeletes || byWrites || ahead != nil && ahead.forRows)
		if isSecondCopy && ((byDeletes || byCreation) && ahead == nil || j.reservations.of(r) != nil) {
			j.reservations.hold(r, earlier.absent, j.refusals[r.name()].until)
		}
		return verdict
	}
	if byWrites {
		verdict.YieldAbove = row.Version(earlier.version.Load())
	}
	var answered chan struct{}
	if isSecondCopy && earlier.excuse != nil {
		answered, earlier.excuse = earlier.excuse, nil
	} else if j.openings.overtook(r) {
		answered = make(chan struct{})
	} else {
		return verdict
	}
	j.awaited = append(j.awaited, Awaited{Done: answered, Until: forever, table: r.Table, sent: r.sent})
	verdict.Answered = func(row.Version) { close(answered) }
	return verdict
}

func (j *Judge) mayYield(r request, earlier *refusal) bool {
	r.sent = earlier.yieldsUntil
	return earlier.forRows && !j.writes.overtook(r, r.Len())
}

const forever = time.Duration(1<<63 - 1)

func (j *Judge) refuse(now time.Duration, r request, earlier *refusal, forRows bool) Verdict {
	if earlier != nil && r.sent < earlier.at && now < earlier.until {
		// It may have been sent after the refusal, since its time is only a lower bound. A new refusal could then do the same to every copy.
		return Verdict{Overtaken: true, Answered: func(row.Version) {}}
	}
	took := now - r.sent
	next := &refusal{at: asRead(now), sequence: r.Sequence, yieldsUntil: forever, forRows: forRows}
	if earlier != nil {
		took = max(took, now-earlier.at) // so a path or a log that is slower than we thought gets through in the end
		next.forRows = forRows || earlier.forRows
		if earlier.excuse != nil {
			close(earlier.excuse)
		}
	}
	next.until = now + leastPatience + 2*took
	if next.forRows {
		j.rewrites.expect(now, r, next.until)
	}
	if j.openingsBeforeRead[r.Table].overtook(r) {
		next.excuse = make(chan struct{})
		j.awaited = append(j.awaited, Awaited{Done: next.excuse, Until: next.until, table: r.Table, sent: next.at})
	}
	j.refusals[r.name()] = next
	if j.pipelines[r.writer] == nil {
		j.pipelines[r.writer] = &pipeline{}
	}
	j.pipelines[r.writer].note(now, r.Sequence, next)
	verdict := Verdict{Overtaken: true, Answered: func(version row.Version) { next.version.Store(uint64(version)) }}
	if next.forRows {
		verdict.NoteAbsent = func(absent []row.Key) { next.absent = absent }
	}
	return verdict
}

// BeginRead notes that a table's rows are about to be read. Once the result has been waited for,
// every request from before the last opening has either been applied or will be refused.
func (j *Judge) BeginRead(now time.Duration, table row.Table) (awaited []Awaited) {
	j.openingsBeforeRead[table] = j.openings
	for _, a := range j.awaited {
		if a.table == table && a.sent <= j.openings.at && now <= a.Until {
			awaited = append(awaited, a)
		}
	}
	return awaited
}

// Forget lets go of what no request can need any more. Call it now and then.
func (j *Judge) Forget(now time.Duration) {
	j.writes.forget(now)
	j.deletes.forget(now)
	// A refusal outlives its time, so that the next one of its request can learn how long a copy really takes.
	maps.DeleteFunc(j.refusals, func(_ requestName, r *refusal) bool { return now > r.until+2*(r.until-r.at) })
	maps.DeleteFunc(j.pipelines, func(_ writerInEpoch, p *pipeline) bool { return p.forget(now) })
	j.reservations.forget(now)
	maps.DeleteFunc(j.turns, func(_ writerInEpoch, at time.Duration) bool { return now > at+leastPatience })
	j.rewrites.forget(now, j.refusals)
	j.awaited = slices.DeleteFunc(j.awaited, func(a Awaited) bool {
		select {
		case <-a.Done:
			return true
		default:
			return now > a.Until
		}
	})
}
