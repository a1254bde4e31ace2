package link

import (
	"context"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

// throttle drives a budget.Limiter with the real clock and real sockets.
type throttle struct {
	opened chan struct{} // there may be a permit

	mu      sync.Mutex
	limiter *budget.Limiter
	permits map[*budget.Flow]*permit
}

// permit is one socket's place in the throttle.
type permit struct {
	throttle *throttle
	flow     *budget.Flow
	turns    chan budget.Turn       // holds the one turn that was asked for
	counters func() budget.Counters // nil until connected; guarded by throttle.mu
	remote   replica.Identity       // zero until the hellos are exchanged; guarded by throttle.mu
	// tell, unless nil, is given budget.Flow.Held at each step. It is guarded by throttle.mu.
	tell func(held time.Duration, resentBytes int64)
	// resize, unless nil, is given each change in budget.Flow.ReceiveBuffer, which was last buffer. Both are guarded by throttle.mu.
	resize func(bytes int)
	buffer int
}

func newThrottle() *throttle {
	return &throttle{opened: make(chan struct{}, 1), limiter: budget.NewLimiter(clock.Now()), permits: map[*budget.Flow]*permit{}}
}

// with runs f under the lock. The clock is read there too, so the limiter never sees it go back.
func (t *throttle) with(f func(now time.Duration, limiter *budget.Limiter)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f(clock.Now(), t.limiter)
}

// run reads every socket's counters and deals turns, each budget.Step.
// A node that never talks across sites pays nothing for it.
func (t *throttle) run(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-t.opened:
		for range clock.Ticks(ctx, budget.Step) {
			t.with(t.step)
		}
	}
}

func (t *throttle) step(now time.Duration, _ *budget.Limiter) {
	for _, permit := range t.permits {
		permit.observe()
		permit.followBuffer()
		if permit.tell != nil {
			permit.tell(permit.flow.Held())
		}
	}
	t.deal(now)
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
	t.permits[flow] = &permit{throttle: t, flow: flow, turns: make(chan budget.Turn, 1)}
	signal(t.opened)
	return t.permits[flow], nil
}

// observe reads the counters before the clock: bytes may be dated late, never early.
func (l *permit) observe() {
	if l.counters != nil {
		counters := l.counters()
		l.flow.Observe(clock.Now(), counters)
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
		l.tell = peer.SetHeld
	})
}

func (l *permit) ask(weight int) <-chan budget.Turn {
	l.throttle.with(func(now time.Duration, _ *budget.Limiter) {
		l.flow.Ask(weight)
		l.throttle.deal(now)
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
	l.throttle.with(func(now time.Duration, _ *budget.Limiter) { wait = l.flow.Read(now, bytes) })
	return wait
}

func (l *permit) close() {
	l.throttle.with(func(time.Duration, *budget.Limiter) {
		l.observe()
		l.flow.Close()
		delete(l.throttle.permits, l.flow)
	})
}
