package leader

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
)

func TestNodesThatNeverAnswerTakeNoPlaceInTheDialWindow(t *testing.T) {
	var window dialWindow
	var ends []func()
	for range 24 {
		_, end := window.join()
		ends = append(ends, end)
	}
	for _, step := range []struct{ ended, begun int }{{2, 7}, {0, 7}, {6, 11}} {
		ends[step.ended]()
		if window.begun != step.begun {
			t.Errorf("after dial %d has ended, %d have begun, want %d", step.ended, window.begun, step.begun)
		}
	}
}

func TestAFinderDialsAFewNodesAtATimeAndBacksOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var addresses []string
		for i := range 24 {
			addresses = append(addresses, fmt.Sprint("origin-", i))
		}
		var dials atomic.Int64
		slow, refuseAll := context.WithCancel(t.Context())
		f := NewFinder(addresses, func(string) (*grpc.ClientConn, error) {
			dials.Add(1)
			<-slow.Done()
			return nil, errors.New("refused")
		})
		defer f.Close()
		synctest.Wait()
		if dials.Load() != dialsAhead {
			t.Errorf("%d dials began together", dials.Load())
		}
		refuseAll()
		time.Sleep(10 * time.Second)
		if each := dials.Load() / 24; each < 20 || each > 46 {
			t.Errorf("each node was dialled %d times in 10 s", each)
		}
	})
}
