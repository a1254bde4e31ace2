package intake

import (
	"context"
	"slices"
	"sync"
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
	delay          time.Duration
	hasIdleCores   bool
	// Unless it is zero, one request in stuckEvery is never answered.
	stuckEvery int
	// Unless it is zero, the feeds are behind while the node has more than so much work in line for its cores.
	feedsBear time.Duration
}

// run returns the bytes a second that were answered in the last of ten seconds, and the longest that any of those was in the node.
func (n servedNode) run() (rate float64, longest time.Duration) {
	const requestBytes, length = 16 << 10, 10 * time.Second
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
			w.adjust(now, Strain{CoresAreFull: !n.hasIdleCores, FeedsAreBehind: n.feedsBear > 0 && busyUntil-now > n.feedsBear})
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
	} {
		rate, longest := node.run()
		if rate < 0.95*node.bytesPerSecond || longest > windowTime+2*group.TickEvery {
			t.Errorf("%s: it got through %.0f of %.0f bytes a second, and held one request for %v", name, rate, node.bytesPerSecond, longest)
		}
	}
}

func TestANodeWhoseFeedsWaitForCoresShortensTheLineAndKeepsItsRate(t *testing.T) {
	for _, speed := range []float64{50e6, 200e6} {
		node := servedNode{bytesPerSecond: speed, delay: 70 * time.Millisecond, feedsBear: 150 * time.Millisecond}
		if rate, longest := node.run(); rate < 0.95*speed || longest > node.delay+node.feedsBear {
			t.Errorf("it got through %.0f of %.0f bytes a second, and held one request for %v", rate, speed, longest)
		}
	}
}

func TestAShortWindowGrowsBack(t *testing.T) {
	const rate = 100 << 20
	w := newWindow()
	usual := w.fitting(0, rate)
	w.adjust(time.Second, Strain{CoresAreFull: true, FeedsAreBehind: true})
	if short, later := w.fitting(time.Second, rate), w.fitting(time.Second+lengthenOver, rate); short > usual/3 || later != usual {
		t.Errorf("the window was %.0f bytes, then %.0f, and later %.0f", usual, short, later)
	}
}

func TestNodesThatShareCoresComeToEqualRates(t *testing.T) {
	w := newWindow()
	w.adjust(time.Second, Strain{CoresAreFull: true, FeedsAreBehind: true})
	// The cores serve the two nodes in proportion to what they have taken.
	const together = 300e6
	slow := 0.1 * together
	for range 15 {
		own, other := w.fitting(time.Second, slow), w.fitting(time.Second, together-slow)
		slow = together * own / (own + other)
	}
	if slow < 0.47*together {
		t.Errorf("the node that began slower has %.0f%% of the rate", 100*slow/together)
	}
}

func TestANodeWithIdleCoresKeepsItsRateHoweverSlowItsCommits(t *testing.T) {
	node := servedNode{bytesPerSecond: 50e6, delay: 2 * windowTime, hasIdleCores: true}
	if rate, _ := node.run(); rate < 0.95*node.bytesPerSecond {
		t.Errorf("it got through %.0f of %.0f bytes a second", rate, node.bytesPerSecond)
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
		w.adjust(now, Strain{})
	}
	if free := w.room.free.Load(); free != mostWindow {
		t.Errorf("it has room for %d bytes", free)
	}
}

func TestAFullWindowHoldsBackRowsInALineForEachModelAndLetsOpeningsPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables := append(slices.Repeat([]string{"items"}, 20), "items@ads")
		node := twoModels{served: make(chan string, len(tables))}
		s := New(node, nil, nil, partition.Shape{Partitions: 1, Groups: 1}, nil)
		large := make([]byte, mostCharged)
		for range mostWindow / mostCharged {
			if err := s.enqueue(proposal{entry: large, done: func(ledger.Outcome) {}}); err != nil {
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

func TestTrainersAreSlowedGentlyWhileTheFeedsLackCPUAndNeverStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageBytes, offered = 100_000, 100e6
		w, began := newWindow(), time.Now()
		ctx, stop := context.WithCancel(t.Context())
		var trainer sync.WaitGroup
		defer trainer.Wait()
		defer stop()
		trainer.Go(func() {
			for range time.Tick(time.Second / (offered / messageBytes)) {
				leave, err := w.enter(ctx, noModel, messageBytes)
				if err != nil || ctx.Err() != nil {
					return
				}
				w.settle(w.charge(messageBytes), true)
				leave()
			}
		})
		// rateAfter returns that of the last of some seconds.
		rateAfter := func(seconds int, feedsLackCPU bool) (rate float64) {
			for range seconds {
				before := w.published.Load()
				for range time.Second / group.TickEvery {
					time.Sleep(group.TickEvery)
					w.adjust(time.Since(began), Strain{CoresAreFull: true, FeedsAreBehind: feedsLackCPU})
				}
				rate = float64(w.published.Load() - before)
			}
			return rate
		}
		usual, soon, later, after := rateAfter(2, false), rateAfter(3, true), rateAfter(20, true), rateAfter(7, false)
		if usual < 0.99*offered || soon > 0.7*offered || soon < 0.4*offered || later < 0.9*leastRate || later > 1.1*leastRate || after < 0.99*offered {
			t.Errorf("it took %.0f bytes a second, then %.0f and %.0f while the feeds lacked CPU, and %.0f afterwards", usual, soon, later, after)
		}
	})
}

func TestAWindowKeepsItsSizeThroughAPauseAndShrinksOnANodeThatHasGotSlower(t *testing.T) {
	w, now := newWindow(), time.Duration(0)
	runFor := func(length time.Duration, answeredEachTick int, staysFull bool) int64 {
		for end := now + length; now < end; now += group.TickEvery {
			w.published.Add(int64(answeredEachTick))
			for w.pass(w.taken.Load()); staysFull && w.room.free.Load() >= mostCharged; {
				w.charge(mostCharged)
			}
			w.adjust(now, Strain{CoresAreFull: true})
		}
		return w.size
	}
	busy, idle, slow := runFor(3*time.Second, 5<<20, true), runFor(time.Minute, 0, false), runFor(3*time.Second, 1<<19, true)
	if busy != 50<<20 || idle != busy || slow != 5<<20 {
		t.Errorf("its size was %d, then %d after a pause, and %d at a tenth of the speed", busy, idle, slow)
	}
}

func TestANodeThatHasJustGainedAGroupIsNotThrottled(t *testing.T) {
	s := New(nil, nil, nil, partition.Shape{Partitions: 2, Groups: 2}, nil)
	now := time.Duration(0)
	isThrottledAfter := func(span time.Duration, terms map[uint32]uint64) bool {
		for end := now + span; now < end; now += group.TickEvery {
			s.FollowTerms(now, terms)
			s.Tick(now, Strain{CoresAreFull: true, FeedsAreBehind: true})
		}
		return s.window.throttle.room.free.Load() < unthrottled
	}
	one, both := map[uint32]uint64{0: 2}, map[uint32]uint64{0: 2, 1: 3}
	if !isThrottledAfter(time.Minute, one) || isThrottledAfter(settlingTime, both) || !isThrottledAfter(time.Second, both) {
		t.Errorf("it was wrong at %v", now)
	}
}

func TestAThrottleIgnoresAMomentsLagUnlessItHasLatelyHadToAct(t *testing.T) {
	th, now := newThrottle(), time.Hour
	fellIn := func(span time.Duration, feedsLackCPU bool) bool {
		began := now
		for ; now < began+span; now += group.TickEvery {
			th.adjust(now, 100e6, feedsLackCPU)
		}
		return th.slowedAt >= began
	}
	const moment = throttleAfter / 2
	if fellIn(time.Second, false) || fellIn(moment, true) || !fellIn(time.Second, true) || fellIn(time.Second, false) || !fellIn(moment, true) ||
		fellIn(2*settlingTime, false) || fellIn(moment, true) {
		t.Errorf("it was wrong after %v", now-time.Hour)
	}
}
