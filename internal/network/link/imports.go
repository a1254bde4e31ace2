package link

import (
	"runtime"
	"sync/atomic"
)

// A relay imports over a connection from each origin node, and passes the rows on over one to its sibling and one to each host.
// Go shares the cores evenly among those, so a relay that is short of CPU would take in far more than it passes on. Its receivers
// would fall off the log, and raw rows would make it shorter still. A row that waits at the origin instead merges with its next change.
//
// So imported rows come last. They leave a core free, and when they queue for one, all else that is ready to run goes first.
// That depends on no receiver, so a slow host cannot hold the import back.

// importCores is the cores that a node's imported rows may use. The zero value is ready, and it is safe for concurrent use.
type importCores struct {
	// taken has an element for each core in use. It is replaced when the process gains or loses cores.
	taken atomic.Pointer[chan struct{}]
}

// run calls work once a core is free for it. The work may wait for nothing but locks.
func (c *importCores) run(work func()) {
	taken := c.current()
	select {
	case taken <- struct{}{}:
	default:
		taken <- struct{}{}
		runtime.Gosched() // Go would run it straight after the work that has just ended, ahead of all that waits
	}
	defer func() { <-taken }()
	work()
}

func (c *importCores) current() chan struct{} {
	cores := runtime.GOMAXPROCS(0)
	room := max(cores-1, min(cores, 2)) // one core of two is more than the senders need
	for {
		current := c.taken.Load()
		if current != nil && cap(*current) == room {
			return *current
		}
		replacement := make(chan struct{}, room)
		c.taken.CompareAndSwap(current, &replacement)
	}
}
