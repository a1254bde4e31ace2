package intake

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
)

func TestAFullWindowGivesStreamsEqualBytesWhateverTheirMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		w.room.free.Store(0)
		ctx, stop := context.WithCancel(t.Context())
		sizes := slices.Repeat([]int64{13 << 10, 100 << 10, 160 << 10, 500 << 10}, 4)
		taken := make([]int64, len(sizes))
		var streams sync.WaitGroup
		for i, bytes := range sizes {
			streams.Go(func() {
				var c credit
				for {
					leave, err := c.enter(ctx, w, noModel, bytes, int(bytes/(13<<10)))
					if err != nil {
						return
					}
					taken[i] += w.charge(bytes).bytes
					leave()
				}
			})
		}
		for range 5000 {
			synctest.Wait()
			w.room.give(64 << 10)
		}
		synctest.Wait()
		stop()
		streams.Wait()
		if slices.Min(taken) < slices.Max(taken)*9/10 {
			t.Errorf("streams with messages of %v bytes got %v", sizes[:4], taken)
		}
	})
}

// Each wait takes as long as all other streams need for a quantum, which can be seconds (bug 1810).
func TestALayerWaitsThroughAFullWindowsLineOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const others = 20
		node := twoModels{served: make(chan string)}
		s := New(node, nil, nil, partition.Shape{Partitions: 1, Groups: 1}, nil)
		s.window.room.free.Store(0)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var admitted atomic.Int64
		for range others {
			go func() {
				for c := new(credit); ; admitted.Add(1) {
					leave, err := c.enter(ctx, s.window, node.Table("").Config.Model, quantum, 1)
					if err != nil {
						return
					}
					s.window.charge(quantum)
					leave()
				}
			}()
		}
		synctest.Wait()
		receiving(s.newNodeStream(ctx), 2*mostCharged, &freshetv1.PublishToGroupRequest{Rows: &freshetv1.Rows{Table: "tower"}})
		for isServed := false; !isServed; {
			s.window.room.give(quantum)
			synctest.Wait()
			select {
			case <-node.served:
				isServed = true
			default:
			}
		}
		if admitted.Load() >= 2*others {
			t.Errorf("%d streams got %d messages in before the layer", others, admitted.Load())
		}
		if paid := unthrottled - s.window.throttle.room.free.Load() - admitted.Load()*quantum; paid != mostCharged {
			t.Errorf("the throttle was paid %d bytes for it", paid)
		}
	})
}

func TestAnOverloadedNodeAnswersAStreamsMessagesTogether(t *testing.T) {
	for name, c := range map[string]struct {
		isOverloaded, isStuck bool
		want                  time.Duration
	}{
		"a node that keeps up": {false, false, 0},
		"an overloaded node":   {true, false, 2 * longestHold},
		"a stuck group":        {true, true, longestBusyHold},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := New(answering{}, nil, nil, partition.Shape{}, nil)
			if c.isOverloaded {
				s.window.room.waiters.Add(1)
			}
			stream, began := s.newNodeStream(t.Context()), time.Now()
			receive := func(id uint64) (answer func()) {
				unanswered := 1
				r := &nodeRequest{request: &freshetv1.PublishToGroupRequest{Call: id}, unansweredInMessage: &unanswered}
				call, _ := stream.join(0, r)
				return func() { stream.answer(call, r, published{answer: &freshetv1.PublishToGroupResponse{}}) }
			}
			first, second := receive(1), receive(2)
			first()
			if !c.isStuck {
				defer time.AfterFunc(2*longestHold, second).Stop()
			}
			if <-stream.hasAnswers; time.Since(began) != c.want {
				t.Errorf("%s: the first answer went after %v, want %v", name, time.Since(began), c.want)
			}
		})
	}
}

type answering struct{ tableless }

func (answering) NoteLatency(time.Duration) {}
