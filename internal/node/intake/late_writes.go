package intake

// The intake's part in ordering the writers that share a row; see package overtaking.
// A request is judged as it enters its group's queue, under a lock of that group alone. The queue keeps the order from there to the log.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/publishing/overtaking"
)

var (
	errOvertaken  = fmt.Errorf("%s since this request was sent, another writer has named one of its rows, or has compared its table: %w", leader.OvertakenPrefix, errPastDeadline)
	errBeforeTerm = fmt.Errorf("this request may have been sent before the node began to lead its group: %w", errPastDeadline)
)

// tenure is a stretch in which the node has led a group in one term. Anything may have joined the log before since.
type tenure struct {
	term  uint64
	since time.Duration
	// loggedFloor is the last floor of tickets that the log has taken.
	loggedFloor atomic.Uint64

	// The rest is under its gate's lock.
	judge *overtaking.Judge
	// judged counts the unanswered requests since the last barrier. drained, unless nil, is closed once all before that have been answered.
	judged  *sync.WaitGroup
	drained chan struct{}
}

// gate is the way into one group's queue.
type gate struct {
	mu sync.Mutex
	// tenure is nil while the node does not lead the group. It is replaced under the node's lock.
	tenure atomic.Pointer[tenure]
}

// FollowTerms must be called at each tick, and may be between them, under the node's lock, with the terms of the groups that it leads.
func (s *Service) FollowTerms(now time.Duration, terms map[uint32]uint64) {
	for number := range s.gates {
		current := &s.gates[number].tenure
		if term, leads := terms[uint32(number)]; !leads {
			current.Store(nil)
		} else if known := current.Load(); known == nil || known.term != term {
			s.window.throttle.lift(now)
			current.Store(&tenure{term: term, since: now.Truncate(time.Millisecond), judge: overtaking.NewJudge(), judged: new(sync.WaitGroup)})
		}
	}
}

// enqueue judges a proposal, and puts it in its group's queue. Unless it fails, the proposal is done once. The caller must request a round.
func (s *Service) enqueue(p proposal) error {
	g := &s.gates[p.group]
	g.mu.Lock()
	defer g.mu.Unlock()
	now := clock.Now()
	if err := CheckDeadline(p.expires, now); err != nil { // a time on another clock says nothing here
		return err
	}
	if p.isFromClient {
		if err := s.judge(now, g.tenure.Load(), &p); err != nil {
			return err
		}
	}
	place, done := s.window.charge(weightOf(len(p.entry))), p.done
	var judged *sync.WaitGroup
	if p.judgedIn != nil {
		judged = p.judgedIn.judged
		judged.Add(1)
	}
	p.done = func(outcome ledger.Outcome) {
		if judged != nil {
			judged.Done()
		}
		s.window.settle(place, outcome.Err == nil)
		done(outcome)
	}
	// No request expires for the sake of an interval, and none holds up its stream for one.
	isUrgent := p.joined != nil || CheckDeadline(p.expires, now+urgentWithin) != nil
	if isFull := s.rounds.queues[p.group].add(p); isFull || isUrgent {
		s.rounds.hurry()
	}
	return nil
}

// judge changes a proposal as its verdict says.
func (s *Service) judge(now time.Duration, in *tenure, p *proposal) error {
	parsed, err := entry.Parse(p.entry[group.ChecksumBytes:])
	if err != nil {
		return batch.ErrDamaged
	}
	sent := sentAt(p.expires, p.lifetimeMs, now)
	switch {
	case in == nil && len(parsed.Writer) == 0:
		return nil // it only takes a version, and Raft knows better whether the node leads
	case in == nil:
		return group.ErrNotLeader
	case sent <= in.since && parsed.Len() > 0:
		return errBeforeTerm
	}
	if p.lifetimeMs != 0 && parsed.Len() > 0 {
		s.arrivals.add(now - sent)
	}
	p.judgedIn = in
	verdict := in.judge.Admit(now, parsed, sent)
	if verdict.Action == overtaking.Log && verdict.Answered == nil {
		return nil
	}
	if p.entry, err = entryFor(verdict, p.entry, parsed); err != nil {
		verdict.Answered(0, err)
		return err
	}
	isRefused, done := verdict.Action != overtaking.Log, p.done
	if isRefused {
		s.rounds.contest(now)
		p.joined, p.first = nil, nil
	}
	p.done = func(outcome ledger.Outcome) {
		if verdict.Answered != nil {
			verdict.Answered(row.Version(outcome.Version), outcome.Err)
		}
		if isRefused && outcome.Err == nil || errors.Is(outcome.Err, overtaking.ErrLapsed) {
			refuseAfter(now, done)
		} else {
			done(outcome)
		}
	}
	return nil
}

// refuseAfter refuses a request as overtaken, with a later reading of the clock than that at which it was judged.
// The next copy then shows that its trainer was alive after the ticket was issued.
func refuseAfter(judged time.Duration, done func(ledger.Outcome)) {
	refuse := func() { done(ledger.Outcome{Err: errOvertaken}) }
	if wait := judged + time.Millisecond - clock.Now(); wait > 0 {
		time.AfterFunc(wait, refuse)
	} else {
		refuse()
	}
}

// entryFor returns what joins the log in place of a checksummed publish. It makes the new checksum before it lets go of the old.
func entryFor(verdict overtaking.Verdict, checksummed []byte, parsed entry.Publish) ([]byte, error) {
	if verdict.Action == overtaking.Log && verdict.Ticket == 0 {
		return checksummed, nil
	}
	if verdict.Action == overtaking.Refuse {
		// Its client sends it again without a pause, so even this refusal waits for the log.
		return group.WithChecksum(entry.EncodeLapse(0)), nil
	}
	data := make([]byte, group.ChecksumBytes)
	if verdict.Action == overtaking.Claim {
		data = entry.AppendClaim(data, parsed)
	} else {
		data = entry.AppendTicketed(data, checksummed[group.ChecksumBytes:], verdict.Ticket)
	}
	return putChecksumIf(data, func(inside []byte) bool {
		original, intact := group.VerifyChecksum(checksummed)
		if verdict.Action == overtaking.Claim {
			return intact && entry.IsClaimFor(inside, original)
		}
		return intact && entry.IsTicketed(inside, original, verdict.Ticket)
	})
}

// checkStillInTime runs under the lock with which entries join the log, and so looks at no row.
func (s *Service) checkStillInTime(now time.Duration, p proposal) error {
	if err := CheckDeadline(p.expires, now); err != nil {
		return err
	}
	if p.judgedIn != nil && p.judgedIn != s.gates[p.group].tenure.Load() {
		return group.ErrNotLeader
	}
	return nil
}

// withTenure does nothing unless the node leads the group. A later tenure refuses all that was sent until now.
func (s *Service) withTenure(number int, use func(*tenure)) {
	g := &s.gates[number]
	g.mu.Lock()
	defer g.mu.Unlock()
	if in := g.tenure.Load(); in != nil {
		use(in)
	}
}

// forgetOldRequests bounds the memory of the judges, and of the members' ranks, until ctx ends.
func (s *Service) forgetOldRequests(ctx context.Context) {
	for clock.Sleep(ctx, time.Second) {
		for number := range s.gates {
			var led *tenure
			var floor row.Version
			s.withTenure(number, func(in *tenure) { led, floor = in, in.judge.Forget(clock.Now()) })
			if led != nil && uint64(floor) > led.loggedFloor.Load() {
				s.proposeFloor(number, led, floor)
			}
		}
	}
}

// proposeFloor goes through the queue, behind every copy that has been given a lower ticket. After a failure the next call makes up for it.
func (s *Service) proposeFloor(number int, in *tenure, floor row.Version) {
	done := func(outcome ledger.Outcome) {
		if outcome.Err == nil {
			in.loggedFloor.Store(uint64(floor))
		}
	}
	if s.enqueue(proposal{group: number, entry: group.WithChecksum(entry.EncodeLapse(floor)), judgedIn: in, done: done}) == nil {
		s.rounds.request()
	}
}
