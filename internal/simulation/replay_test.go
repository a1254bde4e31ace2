package simulation

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// pauseAndCountReplays pauses a node while rows are written, and then limits the network, so that catching up takes a while.
// It returns in how many steps the last frame of a connection was of a replay, in each second from then on. Only hosts may be sent one.
func pauseAndCountReplays(t *testing.T, name string) (seconds [6]int) {
	w := newForwardingWorld(t, 6)
	w.auditEvery, w.timeout = 0, time.Minute
	train, rawRate := w.smallSteps(4000)
	w.run(3*target, train)
	paused := w.named(name)
	w.cutOff(paused)
	paused.paused = true
	w.run(target/2, train)
	paused.paused, w.localRate = false, rawRate/2
	for second := range seconds {
		w.run(time.Second, train, func() {
			for _, c := range w.connections {
				for _, end := range c.ends {
					if end.peer == nil || !end.peer.ReceivedReplay() {
						continue
					}
					if end.node.Role != replica.Host || !end.peer.ReceivedBulk() {
						w.fatalf("%s is sent a replay, and that it counts as a catch-up is %v", end.node.Name, end.peer.ReceivedBulk())
					}
					seconds[second]++
				}
			}
		})
	}
	return seconds
}

func TestAHostIsToldOfAReplayUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	if seconds := pauseAndCountReplays(t, "east-host-0"); seconds[0] < 10 || seconds[5] > 0 {
		t.Errorf("the steps with a replay, by second: %v", seconds)
	}
}

// Its hosts wait for those rows too.
func TestARelayTakesAllItsBlocksForLive(t *testing.T) {
	t.Parallel()
	pauseAndCountReplays(t, "east-relay-1")
}
