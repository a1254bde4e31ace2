package link

import (
	"context"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/precedence"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

// throttle drives a budget.Limiter with the real clock and real sockets.
type throttle struct {
	opened chan struct{} // there may be a permit
	roused chan struct{} // a permit has become busy

	mu      sync.Mutex
	limiter *budget.Limiter
	permits map[*budget.Flow]*permit
	// trouble is the last that any socket has found, at troubleAt; see kernel_limits.go.
	trouble   error
	troubleAt time.Duration
	// holes has the signs that large packets to a site are lost; see large_packets.go.
	holes map[string]*hole
}

// permit is one socket's place in the throttle.
type permit struct {
	throttle *throttle
	flow     *budget.Flow
	site     string
	turns    chan budget.Turn       // holds the one turn that was asked for
	counters func() budget.Counters // nil until connected; guarded by throttle.mu
	remote   replica.Identity       // zero until the hellos are exchanged; guarded by throttle.mu
	// tell, unless nil, is given budget.Flow.Held at each step. It is guarded by throttle.mu.
	tell func(held time.Duration, resentBytes int64)
	// tellUnused and remoteHeld are set with it.
	tellUnused func(time.Duration)
	remoteHeld func(now time.Duration) bool
	// resize, unless nil, is given each change in budget.Flow.ReceiveBuffer, which was last buffer. Both are guarded by throttle.mu.
	resize func(bytes int)
	buffer int

	// The rest is guarded by throttle.mu too. The counters were last read at observedAt, and
	// showed whether the kernel had bytes to send or resend. bytesRead is what has been read since.
	observedAt time.Duration
	hasQueue   bool
	bytesRead  int
	busyUntil  time.Duration
	kernel     kernelWatch
	stall      stallWatch
}

// A busy socket's counters are read each budget.Step. Most of a large cluster's sockets carry only pings, and reading
// those as often would take whole cores. A late reading is safe, as it must be for a process that is paused: the budget
// has set aside all that the kernel may send unasked, and frees that only when it sees the counters.
const (
	quietStep = 10 * budget.Step
	// A socket is busy while it waits for a turn, and for a quietStep after it has moved over quietBytes at once.
	quietBytes = 2 << 10
)

func newThrottle() *throttle {
	return &throttle{
		opened: make(chan struct{}, 1), roused: make(chan struct{}, 1),
		limiter: budget.NewLimiter(clock.Now()), permits: map[*budget.Flow]*permit{}, holes: map[string]*hole{},
	}
}

// with runs f under the lock. The clock is read there too, so the limiter never sees it go back.
func (t *throttle) with(f func(now time.Duration, limiter *budget.Limiter)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f(clock.Now(), t.limiter)
}

// run reads the sockets' counters and deals turns. A node that never talks across sites pays nothing for it.
func (t *throttle) run(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-t.opened:
	}
	var quiet sync.WaitGroup
	defer quiet.Wait()
	quiet.Go(func() {
		for range clock.Ticks(ctx, quietStep) {
			t.step(true)
		}
	})
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.roused:
		}
		for range clock.Ticks(ctx, budget.Step) {
			if !t.step(false) {
				break
			}
		}
	}
}

// step reads the counters of all sockets, or only of those that may hold up a turn. It reports whether any is busy.
func (t *throttle) step(all bool) (anyBusy bool) {
	t.with(func(now time.Duration, _ *budget.Limiter) {
		for _, permit := range t.permits {
			busy := permit.flow.Waiting() || now < permit.busyUntil
			anyBusy = anyBusy || busy
			if !all && !busy && !permit.hasQueue {
				continue
			}
			permit.observe()
			permit.followBuffer()
			permit.judgeKernel(now)
			if permit.tell != nil {
				permit.tell(permit.flow.Held())
				permit.tellUnused(permit.flow.Unused())
			}
		}
		t.deal(now)
	})
	return anyBusy
}

func (l *permit) markBusy(now time.Duration) {
	l.busyUntil = now + quietStep
	signal(l.throttle.roused)
}

// deal never blocks: it holds the lock that all traffic between sites needs. A turn that finds
// the last one untaken belongs to a socket that has failed, and whose Close will give it back.
func (t *throttle) deal(now time.Duration) {
	t.limiter.Deal(now, func(flow *budget.Flow, turn budget.Turn) {
		select {
		case t.permits[flow].turns <- turn:
		default:
		}
	})
}

func (t *throttle) open(site string) (*permit, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	flow, err := t.limiter.Open(site)
	if err != nil {
		return nil, err
	}
	t.permits[flow] = &permit{throttle: t, flow: flow, site: site, stall: stallWatch{openedAt: clock.Now()}, turns: make(chan budget.Turn, 1)}
	signal(t.opened)
	return t.permits[flow], nil
}

// observe reads the counters before the clock: bytes may be dated late, never early.
func (l *permit) observe() {
	if l.counters != nil {
		counters := l.counters()
		l.observedAt = clock.Now()
		l.flow.Observe(l.observedAt, counters)
		l.stall.observe(l.observedAt, counters)
		queued := counters.Unsent + counters.Unacked
		l.hasQueue, l.bytesRead = queued > 0, 0
		if queued > quietBytes {
			l.markBusy(l.observedAt)
		}
	}
}

func (l *permit) followBuffer() {
	if buffer := l.flow.ReceiveBuffer(); l.resize != nil && buffer != l.buffer {
		l.buffer = buffer
		l.resize(buffer)
	}
}

func (l *permit) setResize(resize func(bytes int)) {
	l.throttle.with(func(time.Duration, *budget.Limiter) { l.resize = resize })
}

func (l *permit) watchKernel(read func() (tcpState, bool)) {
	l.throttle.with(func(now time.Duration, _ *budget.Limiter) { l.kernel = kernelWatch{read: read, lastAt: now} })
}

func (l *permit) connect(opening int) {
	l.throttle.with(func(now time.Duration, _ *budget.Limiter) { l.flow.Connect(now, opening) })
}

func (l *permit) accept() {
	l.throttle.with(func(now time.Duration, _ *budget.Limiter) { l.flow.Accept(now) })
}

func (l *permit) watch(counters func() budget.Counters) {
	l.throttle.with(func(time.Duration, *budget.Limiter) {
		l.counters = counters
		l.observe()
	})
}

func (l *permit) identify(remote replica.Identity, peer peer) {
	l.throttle.with(func(time.Duration, *budget.Limiter) {
		l.remote = remote
		l.tell, l.tellUnused, l.remoteHeld = peer.SetHeld, peer.SetUnused, peer.RemoteHeld
	})
}

func (l *permit) ask(claim precedence.Claim) <-chan budget.Turn {
	l.throttle.with(func(now time.Duration, _ *budget.Limiter) {
		if now-l.observedAt > 2*budget.Step {
			l.observe() // or the next reading would take the flow to have waited since the last
		}
		l.flow.Ask(claim)
		l.throttle.deal(now)
		if l.flow.Waiting() {
			l.markBusy(now)
		}
	})
	return l.turns
}

// finish does not deal. A busy permit asks again at once, and must be in line by
// then to get its weight's worth. What an idle permit returns keeps until the next step.
func (l *permit) finish() {
	l.throttle.with(func(time.Duration, *budget.Limiter) {
		l.observe()
		l.flow.Finish()
	})
}

func (l *permit) read(bytes int) (wait time.Duration) {
	l.throttle.with(func(now time.Duration, _ *budget.Limiter) {
		wait = l.flow.Read(now, bytes)
		l.bytesRead += bytes
		if wait > 0 || l.bytesRead > quietBytes {
			l.markBusy(now)
		}
	})
	return wait
}

func (l *permit) close() {
	l.throttle.with(func(now time.Duration, _ *budget.Limiter) {
		l.observe()
		l.judgeStall(now)
		l.flow.Close()
		delete(l.throttle.permits, l.flow)
	})
}
