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
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// laneTimeout is how long a stream may owe an answer before its parts go again on a new one.
// An answer can be lost on a connection that lives on.
const laneTimeout = 10 * time.Second

// These end a stream. They are transient, so the parts that are left go on a new one.
var (
	errOutOfStep = status.Error(codes.Unavailable, "the origin's answer is not to the oldest request on the stream")
	errDamaged   = status.Error(codes.Unavailable, "a request was damaged on its way to the origin")
	errRefused   = status.Error(codes.Unavailable, "the origin refused an earlier request on the stream")
	errGarbled   = status.Error(codes.Unavailable, "the origin's answer was damaged on its way")
)

// part is the rows of a batch that go to one group in one request.
type part struct {
	ctx      context.Context
	rows     *freshetv1.Rows
	sequence uint64
	lane     *lane
	// batch is told when the part has finished, by its number there.
	batch  *submission
	number int
	// allowed is what it holds of its publisher's allowance; see queue.go.
	allowed int64
	// inFlight is how many parts were in flight once its newest copy had been sent, and tripBefore the lane's lastTrip then.
	inFlight   int
	tripBefore time.Duration
	// after is the lane's lastFlight then.
	after flight
	// isProbe marks a part that changes no row, which the lane made itself; see in_doubt.go.
	isProbe bool
	// isWatched says that an earlier load must know if it has landed. If it fails in doubt, inquiry finds out.
	// withheld has its rows in that inquiry, until they are known to have landed; see inquiry.go.
	isWatched bool
	inquiry   *part
	withheld  *freshetv1.Rows

	// These are times on leader.Now, under the lane's lock. Until inDoubtUntil, a copy that was sent may join
	// a log; see in_doubt.go. earlierCopiesExpire is the same without the newest copy, which went at sentAt.
	inDoubtUntil, earlierCopiesExpire, sentAt time.Duration

	// One of these is set when it finishes, under the lane's lock.
	answer *freshetv1.PublishToGroupResponse
	err    error
}

func (p *part) finish(answer *freshetv1.PublishToGroupResponse, err error) {
	if p.allowed > 0 {
		p.lane.allowance.give(p.allowed)
	}
	p.rows, p.answer, p.err = nil, answer, err
	p.batch.finish(p.number)
}

func (p *part) abandoned() error {
	if reason := p.lane.unavailable.Load(); reason != nil {
		return fmt.Errorf("the origin has not acknowledged the rows (`freshet status` may say why): %w; the last try failed with: %s", p.ctx.Err(), *reason)
	}
	return fmt.Errorf("the origin has not acknowledged the rows (`freshet status` may say why): %w", p.ctx.Err())
}

// lane carries one writer's parts to one group, in order and many at a time.
// It is the leader.Caller of one call after another, so the lanes to one node share a gRPC stream.
type lane struct {
	group  int
	writer string
	epoch  uint64
	// stampSum is the checksum of a stamp with no sequence.
	stampSum uint64
	// allowance is shared by all the lanes of a publisher.
	allowance *allowance
	// leaders and leaderClock are set by run.
	leaders     *leader.Finder
	leaderClock *leader.Clock
	// unavailable is why the origin last was, or had no room, unless it has acknowledged a part since.
	unavailable atomic.Pointer[string]

	mu sync.Mutex
	// call is the current one, or nil.
	call *leader.Call
	// parts are unacknowledged, by rising sequence. The first sent of them are on the current stream.
	parts []*part
	sent  int
	// bytes and sentBytes count their values.
	bytes, sentBytes int
	sequence         uint64 // the last one given out
	closed           bool
	changed          chan struct{} // closed at the next change; nil unless somebody waits
	// owedSince is when the current stream began to owe its next answer, if there are parts.
	// It owes one even if it is too stuck to take the request.
	owedSince time.Duration
	// timeout takes the place of laneTimeout if it is longer. It is twice the last wait,
	// so a large part on a slow path gets through in the end.
	timeout time.Duration
	// roundTrip is how long the last answer took, with its wait behind the parts before it.
	roundTrip time.Duration
	// pace sets the window; see window.go. It is that of node, which took lastTrip for its last answer or timeout.
	pace     pace
	lastTrip time.Duration
	node     *grpc.ClientConn
	// lastFlight is that of the part before those in flight, or an empty one that ends as the first of them was sent.
	lastFlight flight
	// failedInDoubtUntil is the latest inDoubtUntil of the parts that have left with an error.
	failedInDoubtUntil time.Duration
	// lastFailed is the highest sequence among those, and lastAcknowledged the highest that the group has published.
	lastFailed, lastAcknowledged uint64
	// fenced says that the group has refused this epoch. No copy of any part can land from then on, so none is in doubt.
	fenced bool
}

// await releases the lock until ready is true. It reports false if ctx ends first.
func (l *lane) await(ctx context.Context, ready func() bool) bool {
	for ctx.Err() == nil && !ready() {
		l.awaitChange(ctx, nil)
	}
	return ctx.Err() == nil
}

// awaitChange releases the lock until the lane changes, ctx ends, or other is closed, which may be nil.
func (l *lane) awaitChange(ctx context.Context, other <-chan struct{}) {
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	changed := l.changed
	l.mu.Unlock()
	defer l.mu.Lock()
	select {
	case <-changed:
	case <-other:
	case <-ctx.Done():
	}
}

// change makes an edit, and drops the unsent parts that nobody waits for.
func (l *lane) change(edit func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	edit()
	l.dropUnwanted()
	l.moveOn()
}

// moveOn follows a change to the parts. It wakes those who wait, and has the call take what may now be sent.
func (l *lane) moveOn() {
	l.announce()
	if l.offer() {
		l.call.Flush()
	}
}

// dropUnwanted leaves the parts on the current stream, whose answers are still to come.
func (l *lane) dropUnwanted() {
	for i := len(l.parts) - 1; i >= l.sent; i-- {
		p := l.parts[i]
		table, reason := p.rows.Table, p.whyUnwanted()
		if reason == nil {
			continue
		}
		l.remove(i, nil, reason)
		if !p.isProbe {
			l.probe(table)
		}
	}
}

// whyUnwanted returns nil if a part is still to be sent. The lane's lock is held.
func (p *part) whyUnwanted() error {
	switch {
	case p.ctx.Err() != nil:
		return p.abandoned()
	case p.lane.closed && !p.isProbe:
		return errClosed
	}
	return nil
}

func (l *lane) announce() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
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
	l.bytes -= len(p.rows.Values)
	if i < l.sent {
		l.sentBytes -= len(p.rows.Values)
	}
	inquiry := l.inquiryAfter(p)
	p.finish(answer, err)
	if inquiry != nil {
		l.parts[i] = inquiry
		return
	}
	if i < l.sent {
		l.sent--
	}
	l.parts = slices.Delete(l.parts, i, i+1)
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
	call := l.leaders.Call(ctx, l.group, node, l)
	l.change(func() {
		if node != l.node {
			l.node, l.pace, l.lastTrip = node, pace{}, 0
		}
		l.call, l.owedSince = call, leader.Now()
	})
	stopWatching := l.watchForStall(func() {
		l.leaders.EndIfSilent(node, laneTimeout)
		cancel()
	})
	err := call.Wait()
	stopWatching()
	l.change(func() {
		if l.sent > 0 && errors.Is(err, leader.ErrStalled) { // perhaps by another lane, on a path that is slow for all
			l.timeout = max(l.timeout, 2*l.owedFor())
		}
		l.call, l.sent, l.sentBytes = nil, 0, 0
	})
	if errors.Is(err, errRefused) { // A part has its outcome. That is progress, so the next stream follows with no pause.
		return nil
	}
	return err
}

func (l *lane) owedFor() time.Duration { return leader.Now() - l.owedSince }

// watchForStall calls stalled once the current stream has owed an answer for too long, unless stop is called first.
// It is a timer and no goroutine, since a publisher has a lane for each of hundreds of groups.
func (l *lane) watchForStall(stalled func()) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(laneTimeout, func() {
		mu.Lock()
		defer mu.Unlock()
		if timer == nil {
			return
		}
		if left := l.patienceLeft(); left > 0 {
			timer.Reset(min(left, laneTimeout)) // an answer may shorten the timeout
		} else {
			stalled()
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	}
}

// patienceLeft returns for how much longer the current stream may owe its answer. If that is over, the next stream gets twice as long.
func (l *lane) patienceLeft() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	var waited time.Duration
	if len(l.parts) > 0 {
		waited = l.owedFor()
	}
	left := max(l.timeout, laneTimeout) - waited
	if left <= 0 {
		l.timeout = 2 * waited
	}
	return left
}

// Next implements leader.Caller.
func (l *lane) Next() *freshetv1.PublishToGroupRequest {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.findWanted() {
		return nil
	}
	p := l.parts[l.sent]
	deadline := l.beginCopy(p)
	request := &freshetv1.PublishToGroupRequest{
		Group:   uint32(l.group),
		Rows:    p.rows,
		PassOn:  true,
		Stamp:   l.stamp(p),
		Expires: l.leaderClock.Before(deadline),
	}
	request.TakesRefusals = true
	request.LifetimeMs = leader.Lifetime(deadline - p.sentAt)
	if request.Expires.Clock == 0 {
		p.lastCopyRefused() // it serves only to get a reading
	}
	if l.sent > 0 {
		// If a change of leader lost that part, this one must not land and shut it out.
		request.After = l.parts[l.sent-1].sequence
	} else {
		l.lastFlight = flight{p.sentAt, p.sentAt}
	}
	l.sent++
	p.inFlight, p.tripBefore, p.after = l.sent, l.lastTrip, l.lastFlight
	l.sentBytes += len(p.rows.Values)
	return request
}

// findWanted drops parts until the next is one to send, and reports whether there is one within the window.
func (l *lane) findWanted() bool {
	for l.maySend() {
		switch p := l.parts[l.sent]; {
		case p.whyUnwanted() != nil:
			l.dropUnwanted()
		case l.isHopeless(p):
			l.remove(l.sent, nil, errNoTime)
		default:
			return true
		}
		l.announce()
	}
	return false
}

func (l *lane) stamp(p *part) *freshetv1.Stamp {
	stamp := &freshetv1.Stamp{Writer: l.writer, Epoch: l.epoch, Sequence: p.sequence}
	if l.stampSum != 0 {
		stamp.Checksum = l.stampSum + p.sequence
	}
	return stamp
}

// Take implements leader.Caller. It gives an answer to the oldest part, if it is that part's.
func (l *lane) Take(received leader.Answer) error {
	answer, err := received.Published, received.Err
	if code := status.Code(err); code == codes.Unavailable || code == codes.ResourceExhausted {
		l.unavailable.Store(new(status.Convert(err).Message()))
	} else if err == nil {
		l.unavailable.Store(nil)
	}
	if err == nil && !batch.AcknowledgementIntact(answer) {
		return errGarbled
	}
	sequence := answer.GetSequence()
	if err != nil {
		l.hearLateRefusal(received)
		l.hearFullGroup(err)
		err = leader.RetryIfBroken(err)
		if leader.Transient(err) {
			return err
		}
		for _, text := range received.Trailer.Get(leader.SequenceTrailer) {
			sequence, _ = strconv.ParseUint(text, 10, 64)
		}
	}
	unnamedRefusal := err != nil && sequence == 0
	l.mu.Lock()
	defer l.mu.Unlock()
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
		err = errDamaged
	case l.hasFoundRows(err):
		err = errRefused
	case err != nil:
		// The part has its refusal. The rest go on a new stream.
		l.parts[0].lastCopyRefused()
		l.remove(0, nil, publishError(err))
		err = errRefused
	default:
		l.leaderClock.Hear(answer.Now)
		l.lastFlight = flight{l.parts[0].sentAt, leader.Now()}
		l.roundTrip = l.lastFlight.answeredAt - l.lastFlight.sentAt
		l.learn(paceShownBy(l.parts[0], l.roundTrip), l.roundTrip)
		l.remove(0, answer, nil)
		l.timeout, l.owedSince = 2*l.owedFor(), leader.Now()
		l.moveOn()
	}
	return err
}

// hearLateRefusal takes the time from a leader that found a request expired, or meant for another leader.
// One that another writer has overtaken leaves the window as it is, since second copies land only if they arrive together.
func (l *lane) hearLateRefusal(refusal leader.Answer) {
	tooSlow := l.leaderClock.HearRefusal(refusal.Trailer)
	if tooSlow {
		l.change(func() {
			l.timeout = max(l.timeout, 2*l.owedFor())
			if l.sent > 0 && !leader.IsOvertaken(refusal.Err) {
				took := leader.Now() - l.parts[0].sentAt
				l.learn(pace{window: leastWindow, roundTrip: took}, took)
			}
		})
	}
}
