package regional

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

// steppedSaver returns a saver each of whose saves lasts until it is given its result.
func steppedSaver() (*sealSaver, chan<- error) {
	results := make(chan error)
	return newSealSaver(func() error { return <-results }, slog.New(slog.DiscardHandler)), results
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
		s, results := steppedSaver()
		s.patience = time.Hour
		early := s.ask()
		go s.saveForWaiting()
		if released(early) {
			t.Error("a frame did not wait for its save")
		}
		late := s.ask()
		results <- nil
		if !released(early) || released(late) {
			t.Error("a save must release the frames from before it began, and no other")
		}
		go s.saveForWaiting()
		if results <- nil; !released(late) {
			t.Error("the next save did not release the later frame")
		}
	})
}

func TestNoFrameWaitsForADiskThatHangsOrFailsUntilItIsWell(t *testing.T) {
	for name, fails := range map[string]bool{"hangs": false, "fails": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, results := steppedSaver()
				s.patience = time.Hour
				frame := s.ask()
				go s.saveForWaiting()
				if fails {
					results <- errors.New("the disk is full")
				} else {
					time.Sleep(s.patience)
				}
				if !released(frame) || s.ask() != nil {
					t.Error("frames still wait")
				}
				if fails {
					go s.saveForWaiting()
				}
				results <- nil
				synctest.Wait()
				go s.saveForWaiting()
				results <- nil
				if synctest.Wait(); s.ask() == nil {
					t.Error("frames do not wait, though the disk is well again")
				}
			})
		})
	}
}
