package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

const (
	// laneSequences is below the 64 that the origin remembers, so a retry is always recognised.
	laneSequences = 32
	laneBytes     = 16 << 20
	// laneTimeout is how long a stream may owe an answer before its parts go again on a new one.
	// An answer can be lost on a connection that lives on.
	laneTimeout = 10 * time.Second
)

// These end a stream. They are transient, so the parts that are left go on a new one.
var (
	errOutOfStep = status.Error(codes.Unavailable, "the origin's answer is not to the oldest request on the stream")
	errRestart   = status.Error(codes.Unavailable, "the origin refused an earlier request on the stream")
	errGarbled   = status.Error(codes.Unavailable, "the origin's answer was damaged on its way")
)

// part is the rows of a batch that go to one group in one request.
type part struct {
	ctx      context.Context
	rows     *freshetv1.Rows
	sequence uint64
	release  func() bool // stops watching ctx
	lane     *lane
	// isProbe marks a part with no rows, which the lane made itself; see in_doubt.go.
	isProbe bool

	// These are times on leader.Now, under the lane's lock. Until inDoubtUntil, a copy that was sent may join
	// a log; see in_doubt.go. earlierCopiesExpire is the same without the newest copy, which went at sentAt.
	inDoubtUntil, earlierCopiesExpire, sentAt time.Duration

	done   chan struct{} // closed once answer or err is set
	answer *freshetv1.PublishToGroupResponse
	err    error
}

func (p *part) finish(answer *freshetv1.PublishToGroupResponse, err error) {
	if p.release != nil {
		p.release()
	}
	p.rows, p.answer, p.err = nil, answer, err
	close(p.done)
}

func (p *part) abandoned() error {
	if reason := p.lane.unavailable.Load(); reason != nil {
		return fmt.Errorf("the origin has not acknowledged the rows (`freshet status` may say why): %w; the last try failed with: %s", p.ctx.Err(), *reason)
	}
	return fmt.Errorf("the origin has not acknowledged the rows (`freshet status` may say why): %w", p.ctx.Err())
}

// lane carries one writer's parts to one group, in order and many at a time.
// Its stream is a leader.Call, so the lanes to one node share a gRPC stream.
type lane struct {
	group  int
	writer string
	epoch  uint64
	// stampSum is the checksum of a stamp with no sequence.
	stampSum uint64
	// leaders and leaderClock are set by run.
	leaders     *leader.Finder
	leaderClock *leader.Clock
	// unavailable is why the origin last was, unless it has acknowledged a part since.
	unavailable atomic.Pointer[string]

	mu sync.Mutex
	// parts are unacknowledged, by rising sequence. The first sent of them are
	// on the current stream.
	parts    []*part
	sent     int
	sequence uint64 // the last one given out
	closed   bool
	changed  chan struct{} // closed and replaced at every change
	// owedSince is when the current stream began to owe its next answer, if sent is not zero.
	owedSince time.Time
	// timeout takes the place of laneTimeout if it is longer. It is twice the last wait,
	// so a large part on a slow path gets through in the end.
	timeout time.Duration
	// roundTrip is how long the last answer took, with its wait behind the parts before it.
	roundTrip time.Duration
	// failedInDoubtUntil is the latest inDoubtUntil of the parts that have left with an error.
	failedInDoubtUntil time.Duration
	// lastFailed is the highest sequence among those, and lastAcknowledged the highest that the group has published.
	lastFailed, lastAcknowledged uint64
	// fenced says that the group has refused this epoch. No copy of any part can land from then on, so none is in doubt.
	fenced bool
}

// push queues a part once there is room, or else finishes it with an error.
func (l *lane) push(p *part) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p.lane = l
	switch {
	case !l.await(p.ctx, func() bool { return l.closed || l.hasRoom() }):
		p.finish(nil, p.abandoned())
	case l.closed:
		p.finish(nil, errClosed)
	default:
		l.sequence++
		p.sequence = l.sequence
		p.release = context.AfterFunc(p.ctx, func() { l.change(func() {}) })
		l.parts = append(l.parts, p)
		l.announce()
	}
}

func (l *lane) hasRoom() bool {
	bytes := 0
	for _, p := range l.parts {
		bytes += len(p.rows.Values)
	}
	return len(l.parts) == 0 || bytes < laneBytes && l.sequence-l.parts[0].sequence+1 < laneSequences
}

// await releases the lock until ready is true. It reports false if ctx ends first.
func (l *lane) await(ctx context.Context, ready func() bool) bool {
	for ctx.Err() == nil && !ready() {
		changed := l.changed
		l.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		l.mu.Lock()
	}
	return ctx.Err() == nil
}

// change makes an edit, and drops the unsent parts that nobody waits for.
func (l *lane) change(edit func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	edit()
	l.dropUnwanted()
	l.announce()
}

// dropUnwanted leaves the parts on the current stream, whose answers are still to come. It reports whether it dropped any.
func (l *lane) dropUnwanted() bool {
	dropped := false
	for i := len(l.parts) - 1; i >= l.sent; i-- {
		p := l.parts[i]
		table := p.rows.Table
		switch {
		case p.ctx.Err() != nil:
			l.remove(i, nil, p.abandoned())
		case l.closed && !p.isProbe:
			l.remove(i, nil, errClosed)
		default:
			continue
		}
		dropped = true
		if !p.isProbe {
			l.probe(table)
		}
	}
	return dropped
}

func (l *lane) announce() {
	close(l.changed)
	l.changed = make(chan struct{})
}

func (l *lane) remove(i int, answer *freshetv1.PublishToGroupResponse, err error) {
	p := l.parts[i]
	if err == nil {
		p.inDoubtUntil = 0 // any other copy is a repeat
		l.lastAcknowledged = p.sequence
	} else if p.inDoubtUntil > 0 {
		l.lastFailed = max(l.lastFailed, p.sequence)
	}
	if errors.Is(err, ErrFenced) {
		l.fenced = true
	}
	l.failedInDoubtUntil = max(l.failedInDoubtUntil, p.inDoubtUntil)
	p.finish(answer, err)
	l.parts = slices.Delete(l.parts, i, i+1)
	if i < l.sent {
		l.sent--
	}
}

// run sends parts until ctx ends.
func (l *lane) run(ctx context.Context, leaders *leader.Finder) {
	l.leaders = leaders
	l.leaderClock = leaders.Clock(l.group)
	for ctx.Err() == nil {
		if err := leaders.DoPublish(ctx, l.group, l.stream); err != nil && ctx.Err() == nil {
			l.failAll(publishError(err)) // they would be refused alike, and perhaps before there is a stream to put them on
		}
		l.mu.Lock()
		l.await(ctx, func() bool { return len(l.parts) > 0 })
		l.mu.Unlock()
	}
	l.change(func() {
		for l.closed = true; len(l.parts) > 0; {
			l.remove(0, nil, errClosed)
		}
	})
}

func (l *lane) failAll(err error) {
	l.change(func() {
		for len(l.parts) > 0 {
			l.remove(0, nil, err)
		}
	})
}

// stream sends all unacknowledged parts, and then new ones, until something fails.
// An error that is not transient is the origin's refusal of the stream itself.
func (l *lane) stream(ctx context.Context, node *grpc.ClientConn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := l.leaders.Call(ctx, l.group, node)
	if err != nil {
		return leader.RetryIfBroken(err)
	}
	var sender sync.WaitGroup
	sender.Go(func() {
		for request := l.next(ctx); request != nil && stream.Send(request) == nil; {
			request = l.next(ctx)
		}
	})
	sender.Go(func() {
		l.awaitStall(ctx)
		if ctx.Err() == nil {
			l.leaders.EndIfSilent(node, laneTimeout)
		}
		cancel()
	})
	for err == nil {
		err = l.receive(stream)
	}
	cancel()
	sender.Wait()
	l.change(func() {
		if l.sent > 0 && errors.Is(err, leader.ErrStalled) { // perhaps by another lane, on a path that is slow for all
			l.timeout = max(l.timeout, 2*time.Since(l.owedSince))
		}
		l.sent = 0
	})
	return err
}

// awaitStall returns once the current stream has owed an answer for too long, or ctx ends.
func (l *lane) awaitStall(ctx context.Context) {
	earliest := time.NewTimer(laneTimeout)
	defer earliest.Stop()
	for stalled := false; !stalled; {
		select {
		case <-ctx.Done():
			return
		case <-earliest.C:
		}
		l.mu.Lock()
		var waited time.Duration
		if l.sent > 0 {
			waited = time.Since(l.owedSince)
		}
		left := max(l.timeout, laneTimeout) - waited
		earliest.Reset(min(left, laneTimeout)) // an answer may shorten the timeout
		stalled = left <= 0
		if stalled {
			l.timeout = 2 * waited
		}
		l.mu.Unlock()
	}
}

// next waits for an unsent part, and returns nil if ctx ends first.
func (l *lane) next(ctx context.Context) *freshetv1.PublishToGroupRequest {
	l.mu.Lock()
	defer l.mu.Unlock()
	hasUnsent := func() bool {
		if l.dropUnwanted() {
			l.announce()
		}
		return l.sent < len(l.parts)
	}
	if !l.await(ctx, hasUnsent) {
		return nil
	}
	p := l.parts[l.sent]
	expiry := l.beginCopy(p)
	request := &freshetv1.PublishToGroupRequest{
		Group:   uint32(l.group),
		Rows:    p.rows,
		PassOn:  true,
		Stamp:   l.stamp(p),
		Expires: l.leaderClock.Before(expiry),
	}
	request.LifetimeMs = leader.Lifetime(expiry - p.sentAt)
	if request.Expires.Clock == 0 {
		p.lastCopyRefused() // it serves only to get a reading
	}
	if l.sent > 0 {
		// If a change of leader lost that part, this one must not land and shut it out.
		request.After = l.parts[l.sent-1].sequence
	} else {
		l.owedSince = time.Now()
	}
	l.sent++
	return request
}

func (l *lane) stamp(p *part) *freshetv1.Stamp {
	stamp := &freshetv1.Stamp{Writer: l.writer, Epoch: l.epoch, Sequence: p.sequence}
	if l.stampSum != 0 {
		stamp.Checksum = l.stampSum + p.sequence
	}
	return stamp
}

// receive takes one answer, and gives it to the oldest part if it is that part's.
func (l *lane) receive(stream leader.Call) error {
	answer, err := stream.Recv()
	if status.Code(err) == codes.Unavailable {
		l.unavailable.Store(new(status.Convert(err).Message()))
	} else if err == nil {
		l.unavailable.Store(nil)
	}
	if err == nil && !batch.AcknowledgementIntact(answer) {
		return errGarbled
	}
	sequence := answer.GetSequence()
	if err != nil {
		l.hearExpiry(stream.Trailer())
		err = leader.RetryIfBroken(err)
		if leader.Transient(err) {
			return err
		}
		for _, text := range stream.Trailer().Get(leader.SequenceTrailer) {
			sequence, _ = strconv.ParseUint(text, 10, 64)
		}
	}
	unnamedRefusal := err != nil && sequence == 0
	l.change(func() {
		switch {
		case l.sent == 0 && err != nil: // the stream itself was refused
		case l.sent == 0, !unnamedRefusal && sequence != l.parts[0].sequence:
			err = errOutOfStep
		case status.Code(err) == codes.DataLoss:
			// It was damaged on its way and goes again, unless our own copy is damaged too.
			l.parts[0].lastCopyRefused()
			if !batch.Intact(l.parts[0].rows) || !batch.StampIntact(l.stamp(l.parts[0])) {
				l.remove(0, nil, errOwnCopyDamaged)
			}
			err = errRestart
		case err != nil:
			// The part has its refusal. The rest go on a new stream.
			l.parts[0].lastCopyRefused()
			l.remove(0, nil, publishError(err))
			err = errRestart
		default:
			l.leaderClock.Hear(answer.Now)
			l.roundTrip = leader.Now() - l.parts[0].sentAt
			l.remove(0, answer, nil)
			l.timeout, l.owedSince = 2*time.Since(l.owedSince), time.Now()
		}
	})
	return err
}

// hearExpiry takes the time from a leader that found a request expired, or meant for another leader.
func (l *lane) hearExpiry(trailer metadata.MD) {
	tooSlow := l.leaderClock.HearRefusal(trailer)
	if tooSlow {
		l.change(func() { l.timeout = max(l.timeout, 2*time.Since(l.owedSince)) })
	}
}
