// Package overtaking orders the writes that different writers make to one row. Its promise is that
// no write lands over a write or comparison that began after its trainer last sent anything.
//
// A trainer that is killed cannot wait for its requests to expire, and a leader cannot know that it is dead. So the rule is the
// same for all. Each publish gets a *rank*, which is a version that the log issued during its call, and a row goes to the highest rank.
//
//  1. If no other writer has named a request's rows since it was sent, it joins the log. Its rank is its own version.
//  2. Otherwise it has been *overtaken*. Only its keys join the log, as a *claim*, and it is refused. The claim's version is its *ticket*.
//  3. A trainer that is alive sends the request again. A copy that was sent after its ticket
//     was issued joins the log with the ticket as its rank. No other write can refuse it.
//  4. Every member keeps the highest rank so far of each claimed row. A change with a lower rank than another writer's is *beaten*.
//
// Suppose that a request D was last sent before a call S began. If D has a ticket, that is older than D's sending, so S outranks it.
// If not, D either arrived before S got its rank, and ranks lower, or arrived afterwards and is refused. No writer waits for another.
//
// A writer that reads a table may leave alone the rows that it agrees with, as an import does. Those get no rank, so barriers.go covers them.
//
// [Judge] is the leader's half of the rule, and [Ranks] is every member's. journal/tickets.md has the designs that lost.
package overtaking

import (
	"maps"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

const (
	// keepNamesFor is the clients' usual expiry. A request that is slower is overtaken by any other writer of its table, which costs it one refusal.
	keepNamesFor = 10 * time.Second
	// mostRowsBehind bounds the rows that one pipeline claims behind a refused request, so that they cannot push its ticket out of the Ranks.
	mostRowsBehind = mostClaimedRows / 16
)

// Judge is what a group's leader knows of the requests of one term. Its calls must take turns, and requests must join the
// log in the order in which it has judged them. It must not be given a request that was sent before the term. All times are on the leader's clock.
type Judge struct {
	// named has the rows of each request, as of when it got its rank.
	named   recentRows
	tickets map[requestName]*ticket
	room    claimRoom
	logged  lastLogged
	// refused has each writer's last request, if that was refused. What was sent behind it cannot land, and so may as well get its ticket.
	refused      map[writerInEpoch]refusedRun
	newestTicket row.Version
	barriers     barriers
}

// refusedRun is the last of some requests of one pipeline that were refused in a row.
type refusedRun struct {
	sequence uint64
	at       time.Duration
	// rowsBehind counts the rows of all but the first.
	rowsBehind int
}

// NewJudge returns the judge for a term that has just begun.
func NewJudge() *Judge {
	return &Judge{
		named: recentRows{keepFor: keepNamesFor}, tickets: map[requestName]*ticket{}, logged: lastLogged{},
		refused: map[writerInEpoch]refusedRun{}, barriers: newBarriers(),
	}
}

// Action says what joins the log for a request.
type Action int

const (
	// Log has the request join the log, with the verdict's Ticket if that is not zero.
	Log Action = iota
	// Claim has its claim join the log. The request is refused once that has been answered.
	Claim
	// Refuse logs nothing of it.
	Refuse
)

// Verdict says what to do with a request. Its zero value lets it join the log as it is.
type Verdict struct {
	Action Action
	Ticket row.Version
	// Answered, unless nil, must be called once with the result of the entry. Any goroutine may call it, at any time.
	Answered func(row.Version, error)
}

// request is a publish that is being judged.
type request struct {
	entry.Publish
	writer writerInEpoch
	// sent is the earliest time at which it may have been sent.
	sent time.Duration
}

// requestName is the same for all copies of a request.
type requestName struct {
	writer                writerInEpoch
	sequence, fingerprint uint64
}

func (r request) name() requestName { return requestName{r.writer, r.Sequence, r.Fingerprint} }

// asRead rounds a time down as in the readings from which clients count.
func asRead(now time.Duration) time.Duration { return now.Truncate(time.Millisecond) }

// Admit judges a publish or an opening, which was sent at some time or later.
func (j *Judge) Admit(now time.Duration, p entry.Publish, sent time.Duration) Verdict {
	now = asRead(now)
	r := request{Publish: p, writer: writerInEpoch{string(p.Writer), p.Epoch}, sent: min(sent, now)}
	if p.Kind == entry.KindOpen && len(p.Writer) > 0 {
		j.barriers.noteOpening(now, r.writer)
	}
	if p.Len() == 0 {
		return Verdict{}
	}
	run := refusedRun{sequence: r.Sequence, at: now}
	ahead, isBehind := j.refused[r.writer]
	if isBehind = isBehind && ahead.sequence == r.After; isBehind {
		run.rowsBehind = ahead.rowsBehind + r.Len()
	}
	verdict := j.judge(now, r, isBehind, run.rowsBehind)
	if verdict.Action == Log {
		delete(j.refused, r.writer)
	} else {
		j.refused[r.writer] = run
	}
	return verdict
}

func (j *Judge) judge(now time.Duration, r request, isBehindRefusal bool, rowsBehind int) Verdict {
	t := j.tickets[r.name()]
	if t != nil {
		t.keepFor(now, r)
	}
	switch state := t.current(); {
	case state == spent, j.logged.wasPublished(r):
		return Verdict{} // a repeat changes nothing
	case j.barriers.shutOut(now, r):
		return Verdict{Action: Refuse}
	case state == issued && r.sent > t.at:
		return Verdict{Ticket: t.version, Answered: t.noteUse}
	case !isBehindRefusal && !j.named.overtook(r):
		j.named.add(now, r)
		return Verdict{Answered: j.logged.note(now, r)}
	case state != void:
		// It may have been sent after the ticket, since its time is only a lower bound. A new ticket could then do the same to every copy.
		return Verdict{Action: Refuse}
	case rowsBehind > mostRowsBehind, !j.room.has(now, r.Len()):
		return Verdict{Action: Refuse}
	}
	t = newTicket(now, r)
	j.room.take(t, r.Len())
	j.tickets[r.name()] = t
	j.named.add(now, r)
	return Verdict{Action: Claim, Answered: t.noteClaim}
}

// Forget lets go of what no request can need any more. Call it now and then.
// It returns a floor for the Ranks, which is the oldest ticket in force, or else above them all.
func (j *Judge) Forget(now time.Duration) (floor row.Version) {
	j.named.forget(now)
	j.barriers.forget(now)
	j.logged.forget(now)
	j.room.forget(now)
	maps.DeleteFunc(j.refused, func(_ writerInEpoch, run refusedRun) bool { return now > run.at+keepNamesFor })
	var oldest row.Version
	for name, t := range j.tickets {
		state := t.current()
		if state == pending { // its patience counts from its refusal
			t.until = max(t.until, now+t.patience)
			continue
		}
		j.newestTicket = max(j.newestTicket, t.version)
		if now > t.until {
			delete(j.tickets, name)
		} else if state == issued && (oldest == 0 || t.version < oldest) {
			oldest = t.version
		}
	}
	// Claims are answered in the log's order, so a pending ticket will be above all of these. One that has
	// been answered during the loop may be below the floor. It then lapses, which costs its request another copy.
	if oldest == 0 && j.newestTicket != 0 {
		return j.newestTicket + 1
	}
	return oldest
}
