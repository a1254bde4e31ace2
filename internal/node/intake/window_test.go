package intake

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

// servedNode is a node in simulated time, whose trainers offer all that its window takes.
type servedNode struct {
	// It gets through bytesPerSecond in order, and each request takes at least delay.
	bytesPerSecond float64
	delay, logSync time.Duration
	// Unless it is zero, one request in stuckEvery is never answered.
	stuckEvery   int
	feedsLackCPU bool
}

// run returns the bytes a second that were answered in the last of four seconds, and the longest that any of those was in the node.
func (n servedNode) run() (rate float64, longest time.Duration) {
	const requestBytes, length = 16 << 10, 4 * time.Second
	type request struct {
		ticket
		takenAt, doneAt time.Duration
	}
	w := newWindow()
	var queue []request
	var busyUntil time.Duration
	for now, count := time.Duration(0), 0; now < length; now += time.Millisecond {
		for ; len(queue) > 0 && queue[0].doneAt <= now; queue = queue[1:] {
			w.settle(queue[0].ticket, true)
			if now >= length-time.Second {
				rate, longest = rate+requestBytes, max(longest, now-queue[0].takenAt)
			}
		}
		if now%group.TickEvery == 0 {
			w.adjust(now, n.logSync, n.feedsLackCPU)
		}
		for w.room.free.Load() >= requestBytes {
			place := w.charge(requestBytes)
			if count++; n.stuckEvery == 0 || count%n.stuckEvery != 0 {
				busyUntil = max(busyUntil, now) + time.Duration(requestBytes/n.bytesPerSecond*float64(time.Second))
				queue = append(queue, request{place, now, busyUntil + n.delay})
			}
		}
	}
	return rate, longest
}

func TestAnOverloadedNodeKeepsItsRateAndHoldsLittle(t *testing.T) {
	for name, node := range map[string]servedNode{
		"a fast node":  {bytesPerSecond: 400e6, delay: 70 * time.Millisecond},
		"a slow node":  {bytesPerSecond: 15e6, delay: 70 * time.Millisecond},
		"stuck groups": {bytesPerSecond: 50e6, delay: 70 * time.Millisecond, stuckEvery: 2},
		"a slow disk":  {bytesPerSecond: 20e6, delay: 400 * time.Millisecond, logSync: 300 * time.Millisecond},
	} {
		rate, longest := node.run()
		if rate < 0.95*node.bytesPerSecond || longest > windowTime+2*node.logSync+2*group.TickEvery {
			t.Errorf("%s: it got through %.0f of %.0f bytes a second, and held one request for %v", name, rate, node.bytesPerSecond, longest)
		}
	}
}

func TestRequestsThatAreNeverAnsweredDoNotShutTheWindowForGood(t *testing.T) {
	w := newWindow()
	for w.room.free.Load() > 0 {
		w.charge(mostCharged)
	}
	for now := time.Duration(0); now <= windowTime; now += group.TickEvery {
		if w.room.free.Load() > 0 {
			t.Fatalf("it opened after only %v", now)
		}
		w.adjust(now, 0, false)
	}
	if free := w.room.free.Load(); free != leastWindow {
		t.Errorf("it has room for %d bytes", free)
	}
}

func TestAFullWindowHoldsBackRowsInALineForEachModelAndLetsOpeningsPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables := append(slices.Repeat([]string{"items"}, 20), "items@ads")
		node := twoModels{served: make(chan string, len(tables))}
		s := New(node, nil, nil, partition.Shape{Partitions: 1, Groups: 1}, nil)
		for range leastWindow / mostCharged {
			if err := s.enqueue(proposal{entry: make([]byte, mostCharged), done: func(ledger.Outcome) {}}); err != nil {
				t.Fatal(err)
			}
		}
		for _, table := range tables {
			receiving(s.newNodeStream(t.Context()), mostCharged, &freshetv1.PublishToGroupRequest{Rows: &freshetv1.Rows{Table: table}})
		}
		if len(node.served) > 0 {
			t.Fatalf("it took %d messages with rows", len(node.served))
		}
		s.node = tableless{}
		if opening := receiving(s.newNodeStream(t.Context()), 1, &freshetv1.PublishToGroupRequest{}); len(opening) == 0 {
			t.Fatal("an opening waits behind the rows")
		}
		s.node = node

		s.rounds.queues[0].waiting[0].done(ledger.Outcome{Version: 1})
		for turn := range tables {
			if <-node.served == "items@ads" && turn > 2 {
				t.Errorf("ads waited for %d requests of base", turn)
			}
		}
	})
}

func TestAWindowShrinksWhileTheFeedsLackCPUAndNeverShuts(t *testing.T) {
	node := servedNode{bytesPerSecond: 100e6, delay: 70 * time.Millisecond, feedsLackCPU: true}
	if rate, _ := node.run(); rate > node.bytesPerSecond/4 || rate < mostCharged/0.1 {
		t.Errorf("it got through %.0f bytes a second", rate)
	}
	w := newWindow()
	for now := time.Duration(0); now < 2*time.Second; now += group.TickEvery {
		w.adjust(now, 0, now < time.Second)
	}
	if w.size != leastWindow {
		t.Errorf("a second after the feeds had caught up, its size was %d", w.size)
	}
}
