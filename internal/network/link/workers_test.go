package link

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
)

func TestAPartitionsMessagesKeepTheirOrderAsWorkersComeAndGo(t *testing.T) {
	const partitions = 7
	w, random := newWorkers(3), rand.New(rand.NewPCG(1, 2))
	var sent, handled [partitions]int
	for range 50_000 {
		if random.IntN(20) == 0 {
			w.shared = !w.shared
		}
		p := random.IntN(partitions)
		number := sent[p]
		sent[p]++
		w.Dispatch(partition.BaseModel.Copy(partition.ID(p)), func(*coding.Decoder) {
			if runtime.Gosched(); handled[p] != number {
				t.Errorf("partition %d handled message %d in place of %d", p, number, handled[p])
			}
			handled[p] = number + 1
		})
	}
	w.close()
	if handled != sent {
		t.Errorf("handled %v of %v", handled, sent)
	}
}

func TestAFrameStaysAsItIsUntilItsMessagesHaveBeenHandled(t *testing.T) {
	var stream []byte
	for number := range byte(workerQueue) {
		stream = append(stream, 1, number)
	}
	w, allRead := newWorkers(2), make(chan struct{})
	w.shared = true
	_ = readFrames(bytes.NewReader(stream), w.lendingFrames(func(frame []byte) error {
		number := frame[0]
		w.Dispatch(partition.BaseModel.Copy(0), func(*coding.Decoder) {
			if <-allRead; frame[0] != number {
				t.Errorf("frame %d has been overwritten by frame %d", number, frame[0])
			}
		})
		return nil
	}))
	close(allRead)
	w.close()
}

func TestOnlyABusyConnectionSharesOutItsMessages(t *testing.T) {
	w := newWorkers(2)
	defer w.close()
	now := w.windowBegan + loadWindow
	w.frameRead(now-loadWindow/4, now)
	inPlace := false
	if w.Dispatch(partition.BaseModel.Copy(0), func(*coding.Decoder) { inPlace = true }); !inPlace {
		t.Fatal("a quiet connection's message was not handled at once")
	}

	w.frameRead(now, now+loadWindow)
	// Each waits for the other, so this ends only if they run side by side, with decoders of their own.
	decoders := make(chan *coding.Decoder)
	w.Dispatch(partition.BaseModel.Copy(0), func(own *coding.Decoder) { decoders <- own })
	w.Dispatch(partition.BaseModel.Copy(1), func(own *coding.Decoder) {
		if own == <-decoders {
			t.Error("two workers share a decoder")
		}
	})
}

// A shard's two relays import alternate partitions, so all that come over one connection may be even.
func TestAnyTwoPartitionsOfABusyConnectionAreHandledSideBySide(t *testing.T) {
	for _, other := range []partition.ID{1, 2, 4, 12} {
		synctest.Test(t, func(t *testing.T) {
			w, met := newWorkers(2), make(chan struct{})
			defer w.close()
			w.shared = true
			w.Dispatch(partition.BaseModel.Copy(0), func(*coding.Decoder) { <-met })
			var ran atomic.Bool
			w.Dispatch(partition.BaseModel.Copy(other), func(*coding.Decoder) { ran.Store(true) })
			if synctest.Wait(); !ran.Load() {
				t.Errorf("partition %d waits for partition 0, while a worker is idle", other)
			}
			close(met)
		})
	}
}

func TestPacedWorkersLeaveLookupsACore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	pacer := background.NewPacer(time.Minute)
	pacer.LookedUp(clock.Now() + time.Hour)
	w := newWorkers(2)
	w.shared, w.pacer, w.core = true, pacer, pacer.TakeCore()
	var working atomic.Int32
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		defer w.close()
		for i := range 10 * workerQueue {
			w.Dispatch(partition.BaseModel.Copy(partition.ID(i%2)), func(*coding.Decoder) {
				defer working.Add(-1)
				if working.Add(1) > 1 {
					t.Error("workers have taken both cores")
				}
				time.Sleep(100 * time.Microsecond)
			})
		}
	}()
	select {
	case <-finished:
	case <-time.After(time.Minute):
		t.Fatal("the reader waits for its workers, and has the core that they need")
	}
}
