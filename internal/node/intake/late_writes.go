package intake

// The intake's part in keeping a killed trainer's requests off later rows; see package overtaking.
// A request is judged as it enters its group's queue, under a lock of that group alone. The queue keeps the order from there to the log.

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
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
	errOvertaken  = fmt.Errorf("%s since this request was sent, another writer has published one of its rows, or has been opened and read its table: %w", leader.OvertakenPrefix, errPastDeadline)
	errBeforeTerm = fmt.Errorf("this request may have been sent before the node began to lead its group: %w", errPastDeadline)
)

// tenure is a stretch in which the node has led a group in one term. Anything may have joined the log before since.
type tenure struct {
	term  uint64
	since time.Duration
	// judge is under its gate's lock.
	judge *overtaking.Judge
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
			current.Store(&tenure{term: term, since: now.Truncate(time.Millisecond), judge: overtaking.NewJudge()})
		}
	}
}

// sentAt returns the earliest time on this node's clock at which a request may have been sent.
func sentAt(expires *freshetv1.ClockReading, lifetimeMs uint64, now time.Duration) time.Duration {
	if lifetimeMs == 0 || expires == nil {
		return overtaking.Undated
	}
	return time.Duration(min(expires.Milliseconds-min(lifetimeMs, expires.Milliseconds), uint64(now.Milliseconds()))) * time.Millisecond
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
	p.done = func(outcome ledger.Outcome) {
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
	case sent != overtaking.Undated && sent < in.since && parsed.Len() > 0:
		return errBeforeTerm
	}
	if sent != overtaking.Undated && parsed.Len() > 0 {
		s.arrivals.add(now - sent)
	}
	p.judgedIn = in
	verdict := in.judge.Admit(now, parsed, sent)
	switch {
	case verdict.Overtaken:
		s.rounds.contest(now)
		p.entry, err = entry.EncodeOpen(s.node.Now(), entry.Stamp{})
		p.entry, p.joined, p.readsRows = group.WithChecksum(p.entry), nil, verdict.NoteAbsent != nil
	case verdict.Rewrite || verdict.YieldAbove != 0:
		p.entry, err = amend(p.entry, verdict)
	}
	if verdict.Answered == nil {
		return err
	}
	if err != nil {
		verdict.Answered(0)
		return err
	}
	done, number := p.done, p.group
	p.done = func(outcome ledger.Outcome) {
		version := row.Version(outcome.Version)
		if outcome.Err != nil {
			version = 0
		}
		if verdict.NoteAbsent != nil && version != 0 {
			verdict.NoteAbsent(absentRows(s.ledgers[number].View(), parsed))
		}
		verdict.Answered(version)
		if verdict.Overtaken {
			outcome = ledger.Outcome{Err: cmp.Or(outcome.Err, errOvertaken)}
		}
		done(outcome)
	}
	return nil
}

// absentRows returns those rows that a publish writes and that do not exist, or all if the ledger cannot tell.
func absentRows(view ledger.View, p entry.Publish) (absent []row.Key) {
	keys, exists := make([]row.Key, p.Writes), make([]bool, p.Writes)
	for position := range keys {
		keys[position] = p.Key(position)
	}
	readable := view.Values(p.Table, keys, func(i int, value []byte) { exists[i] = len(value) > 0 })
	for i, key := range keys {
		if !readable || !exists[i] {
			absent = append(absent, key)
		}
	}
	return absent
}

// amend returns a checksummed entry with a verdict in it. It makes the new checksum before it lets go of the old.
func amend(checksummed []byte, verdict overtaking.Verdict) ([]byte, error) {
	var cleared entry.Flags
	if verdict.Rewrite {
		cleared = entry.SkipUnchanged
	}
	amended := entry.Amend(group.ChecksumBytes, checksummed[group.ChecksumBytes:], cleared, verdict.YieldAbove)
	return putChecksumIf(amended, func(inside []byte) bool {
		original, intact := group.VerifyChecksum(checksummed)
		return intact && entry.IsAmended(inside, original, cleared, verdict.YieldAbove)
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

// AwaitStragglers must come before a read of a table in a group that the node leads. Once it has returned,
// each request from before the last opening has been applied, or will be refused.
func (s *Service) AwaitStragglers(ctx context.Context, number int, table row.Table) error {
	for {
		var awaited []overtaking.Awaited
		s.withJudge(number, func(judge *overtaking.Judge) { awaited = judge.BeginRead(clock.Now(), table) })
		answered := true
		for _, a := range awaited {
			select {
			case <-a.Done:
			case <-time.After(a.Until - clock.Now()):
				answered = false // it may have arrived at the last moment, so ask again
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if answered {
			return nil
		}
	}
}

// withJudge does nothing unless the node leads the group. A later tenure refuses all that was sent until now.
func (s *Service) withJudge(number int, use func(*overtaking.Judge)) {
	g := &s.gates[number]
	g.mu.Lock()
	defer g.mu.Unlock()
	if in := g.tenure.Load(); in != nil {
		use(in.judge)
	}
}

// forgetOldRequests bounds the judges' memory until ctx ends.
func (s *Service) forgetOldRequests(ctx context.Context) {
	for clock.Sleep(ctx, time.Second) {
		for number := range s.gates {
			s.withJudge(number, func(judge *overtaking.Judge) { judge.Forget(clock.Now()) })
		}
	}
}
