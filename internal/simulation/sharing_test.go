package simulation

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
)

// newRoomyWorld has links with room for the trainer's usual rows, and not for its bursts.
func newRoomyWorld(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed)
	for _, n := range w.nodes {
		w.stop(n)
	}
	w.options.Delta = true
	w.options.FeedMemory = max(w.options.FeedMemory, 24<<10)
	w.rate = pick(w.random, 20_000.0, 60_000)
	for _, n := range w.nodes {
		w.start(n)
	}
	return w
}

// sentByLeader counts the rows that the leader has sent to all regions.
func (w *world) sentByLeader() (sum feed.SentRows) {
	for _, sent := range w.leader.replica.Status(w.clock(w.leader)).Sent {
		sum.Shared += sent.Shared
		sum.Own += sent.Own
	}
	return sum
}

// expectSharing trains without bursts, and checks that most rows then go in shared blocks.
func (w *world) expectSharing() {
	w.t.Helper()
	steadily := func() { w.publish([]*history{pick(w.random, w.rows[:20]...), pick(w.random, w.rows[:20]...)}) }
	w.run(target, steadily)
	before := w.sentByLeader()
	w.run(time.Second, steadily)
	after := w.sentByLeader()
	if shared, own := after.Shared-before.Shared, after.Own-before.Own; shared <= own {
		w.fatalf("%d rows went in shared blocks, and %d in regions' own", shared, own)
	}
}

func TestFaultsWhileRegionsShareBlocks(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newRoomyWorld(t, seed)
		w.expectSharing()
		w.run(3*bound, w.train, w.maybeFault)
		w.heal()
		w.run(target, w.train)
		w.converge()
		w.expectSharing()
	})
}
