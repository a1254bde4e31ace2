package link

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

// A relay imports over a connection from each origin node, and has only one to its sibling and one to each host.
// Go shares the cores evenly among those, so a relay that is short of CPU would take in far more than it passes on. Its receivers
// would fall off the log, and raw rows would make it shorter still. A row that waits at the origin instead merges with its next change.
//
// So imported rows come last. They leave a core to the senders, and when they queue for one, all else that is ready to run goes first.
// While a sibling's rows are waiting they leave cores for those too, since the sibling's receipts wait behind them.
// None of that depends on how fast a receiver is, so a slow host cannot hold the import back.

// makeWayFor is how long one sign that a sibling's rows are waiting counts.
const makeWayFor = 3 * loadWindow

// importCores is the cores that a node's imported rows may use. The zero value is ready, and it is safe for concurrent use.
type importCores struct {
	usual, fewer places
	// Until fewerUntil, by clock.Now, work needs a place of each kind.
	fewerUntil atomic.Int64
}

// makeWay says that a sibling's rows come faster than the node takes them in.
func (c *importCores) makeWay(now time.Duration) { c.fewerUntil.Store(int64(now + makeWayFor)) }

// run calls work once a core is free for it. The work may wait for nothing but locks.
func (c *importCores) run(work func()) {
	cores := runtime.GOMAXPROCS(0) - 1
	if int64(clock.Now()) < c.fewerUntil.Load() {
		defer giveBack(c.fewer.take(cores - workersForCores()))
	}
	defer giveBack(c.usual.take(cores))
	work()
}

// places is a semaphore, which is replaced when the process gains or loses cores.
type places struct{ taken atomic.Pointer[chan struct{}] }

// take waits for one of so many places. There is always at least one.
func (p *places) take(count int) chan struct{} {
	taken := p.taken.Load()
	for ; taken == nil || cap(*taken) != max(count, 1); taken = p.taken.Load() {
		p.taken.CompareAndSwap(taken, new(make(chan struct{}, max(count, 1))))
	}
	select {
	case *taken <- struct{}{}:
	default:
		*taken <- struct{}{}
		runtime.Gosched() // Go would run it straight after the work that has just ended, ahead of all that waits
	}
	return *taken
}

func giveBack(place chan struct{}) { <-place }
