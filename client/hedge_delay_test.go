package client

import (
	"testing"
	"time"
)

func TestTheHedgeDelayFollowsOverloadAndRecovers(t *testing.T) {
	var p hedgeDelay
	p.least.Store(int64(DefaultHedge))
	answers := func(count int, took time.Duration) time.Duration {
		for range count {
			p.learn(took, 1)
		}
		return p.wait()
	}
	if wait := answers(200, time.Millisecond); wait != DefaultHedge {
		t.Errorf("with quick hosts it waits %v", wait)
	}
	if wait := answers(1, 100*time.Millisecond); wait != DefaultHedge {
		t.Errorf("after one slow answer it waits %v", wait)
	}
	if wait := answers(20, 100*time.Millisecond); wait <= 100*time.Millisecond {
		t.Errorf("with all hosts taking 100 ms it waits only %v, and so doubles their load", wait)
	}
	if wait := answers(200, time.Millisecond); wait != DefaultHedge {
		t.Errorf("once they are quick again it waits %v", wait)
	}
}
