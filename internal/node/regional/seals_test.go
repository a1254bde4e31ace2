package regional

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// steppedSaver runs a saver each of whose saves lasts until it is given its result.
func steppedSaver(t *testing.T) (_ *sealSaver, results chan error, stuck *atomic.Bool) {
	results, stuck = make(chan error), new(atomic.Bool)
	write := func() error {
		select {
		case err := <-results:
			return err
		case <-t.Context().Done():
			return context.Canceled
		}
	}
	s := newSealSaver(write, func(now bool) bool { return stuck.Swap(now) != now }, slog.New(slog.DiscardHandler))
	ended := make(chan struct{})
	go func() {
		s.run(t.Context())
		close(ended)
	}()
	t.Cleanup(func() { <-ended })
	return s, results, stuck
}

func released(frame <-chan struct{}) bool {
	synctest.Wait()
	select {
	case <-frame:
		return true
	default:
		return false
	}
}

func TestAFrameWaitsForASaveThatBeganAfterItCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, results, _ := steppedSaver(t)
		early := s.ask()
		if released(early) {
			t.Error("a frame did not wait for its save")
		}
		late := s.ask()
		results <- nil
		if !released(early) || released(late) {
			t.Error("a save must release the frames from before it began, and no other")
		}
		results <- nil
		if !released(late) {
			t.Error("the next save did not release the later frame")
		}
	})
}

func TestAFrameWaitsForADiskThatHangsOrFailsWhileTheRelayStopsImporting(t *testing.T) {
	for name, fails := range map[string]bool{"hangs": false, "fails": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, results, stuck := steppedSaver(t)
				frame := s.ask()
				if fails {
					results <- errors.New("the file system is read-only")
				} else {
					time.Sleep(time.Hour)
				}
				if released(frame) || !stuck.Load() {
					t.Errorf("released is %v, and stuck is %v", released(frame), stuck.Load())
				}
				results <- nil
				if !fails {
					results <- nil // the save that hung does not show that the disk keeps up
				}
				if !released(frame) || stuck.Load() {
					t.Errorf("the disk is well again, but released is %v, and stuck is %v", released(frame), stuck.Load())
				}
			})
		})
	}
}
