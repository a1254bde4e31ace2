package origin

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/transport"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// groups is the group.World of a real process: one lock around the node, and a
// goroutine for each lane.
type groups struct {
	*transport.Transport
	lanes   map[group.Lane]*workQueue
	working sync.WaitGroup

	mu   sync.Mutex
	node *group.Node
}

// workQueue is a queue of work. The node bounds how much it hands out.
type workQueue struct {
	mu      sync.Mutex
	changed sync.Cond
	jobs    []job
	closed  bool
}

type job struct{ work, then func(now time.Duration) }

// open reads the node's log, and starts the lanes.
func (g *groups) open(options group.Options) (err error) {
	g.lanes = map[group.Lane]*workQueue{}
	for name := group.CheckpointLane; int(name) < len(options.Machines); name++ {
		l := &workQueue{}
		l.changed.L = &l.mu
		g.lanes[name] = l
	}
	options.World = g
	g.node, err = group.Open(clock.Now(), options)
	if err != nil {
		return err
	}
	for _, l := range g.lanes {
		g.working.Go(func() {
			for j, ok := l.next(); ok; j, ok = l.next() {
				j.work(clock.Now())
				if j.then != nil {
					g.do(func(_ *group.Node, now time.Duration) { j.then(now) })
				}
			}
		})
	}
	return nil
}

// close lets running work finish, and drops the rest as a crash would.
func (g *groups) close() error {
	g.Close()
	for _, l := range g.lanes {
		l.mu.Lock()
		l.closed = true
		l.changed.Signal()
		l.mu.Unlock()
	}
	g.working.Wait()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.node.Close()
}

// do reads the clock under the lock, so that the node never sees time go back.
func (g *groups) do(call func(node *group.Node, now time.Duration)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	call(g.node, clock.Now())
}

// Go is part of group.World.
func (g *groups) Go(name group.Lane, work, then func(now time.Duration)) {
	l := g.lanes[name]
	l.mu.Lock()
	defer l.mu.Unlock()
	l.jobs = append(l.jobs, job{work, then})
	l.changed.Signal()
}

func (l *workQueue) next() (job, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.jobs) == 0 && !l.closed {
		l.changed.Wait()
	}
	if l.closed {
		return job{}, false
	}
	j := l.jobs[0]
	l.jobs[0], l.jobs = job{}, l.jobs[1:]
	return j, true
}

func (g *groups) receive(from string, message group.Message) {
	g.do(func(node *group.Node, now time.Duration) { node.Receive(now, from, message) })
}

func (g *groups) snapshot(ctx context.Context, number int) (_ func(io.Writer) error, err error) {
	ready := make(chan func(io.Writer) error, 1)
	g.do(func(node *group.Node, _ time.Duration) {
		err = node.Snapshot(number, func(stream func(io.Writer) error) { ready <- stream })
	})
	if err != nil {
		return nil, err
	}
	select {
	case stream := <-ready:
		return stream, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// barrier returns once a group that this node leads has applied all that was committed before the call.
func (g *groups) barrier(ctx context.Context, number int) error {
	done := make(chan error, 1)
	g.do(func(node *group.Node, now time.Duration) { node.Barrier(now, number, func(err error) { done <- err }) })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *groups) status() (all []group.Status) {
	g.do(func(node *group.Node, now time.Duration) { all = node.Status(now) })
	return all
}

func (g *groups) audit() {
	g.do(func(node *group.Node, _ time.Duration) { node.Audit() })
}

// resign passes on this node's groups, or gives up after the timeout.
func (g *groups) resign(timeout time.Duration) {
	for deadline, leading := clock.Now()+timeout, true; leading && clock.Now() < deadline; {
		g.do(func(node *group.Node, now time.Duration) { leading = node.Resign(now) })
		time.Sleep(group.TickEvery)
	}
}
