package intake

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// turnSlice is how much the intake works before it lets everything else run. Go lets other goroutines run for 10 ms.
const turnSlice = time.Millisecond

// turns make taking more rows the least urgent work of a node.
//
// Go shares the cores equally among the goroutines that can run, so a thousand trainers would leave a feed, or Raft's tick,
// a thousandth. Instead a message is checked only in a turn, of which there is one for each core, and its stream is not read meanwhile.
// After each turnSlice the holder of a turn goes to the back of Go's queue, and keeps the turn.
//
// So trainers wait only for work that can run now. A feed whose link is full, or whose relay is slow or absent, cannot run, and costs them nothing.
type turns struct {
	room *room
	// worked is the time spent in turns since the last yield.
	worked atomic.Int64
}

func newTurns() *turns { return &turns{room: newRoom(int64(runtime.GOMAXPROCS(0)))} }

// run does work in a turn, unless ctx ends first. The work is given the time, and must wait for nothing.
func (t *turns) run(ctx context.Context, model partition.Model, work func(now time.Duration)) error {
	if err := t.room.take(ctx, model, 1); err != nil {
		return err
	}
	defer t.room.give(1)
	began := clock.Now()
	work(began)
	if t.worked.Add(int64(clock.Now()-began)) >= int64(turnSlice) {
		t.worked.Store(0)
		runtime.Gosched()
	}
	return nil
}
