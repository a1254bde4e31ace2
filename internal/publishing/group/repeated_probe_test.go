package group_test

import (
	"testing"
	"time"
)

// A leader that does not know where a follower's log ends asks again at every heartbeat. See journal/bugs/1160-probes-fill-the-connection.md.
func TestAGroupWhoseFollowersAreSlowRecoversFromALostAppend(t *testing.T) {
	const entries, entryBytes, every = 100, 1 << 20, 100 * time.Millisecond
	t.Parallel()
	w := newWorld(*from, 3, 1)
	w.checkpointBytes = 1 << 30
	if err := w.play(func() {
		w.begin()
		w.converge()
		leader := w.leader(0)
		var answered int
		var longest time.Duration
		for i := range entries {
			for _, m := range w.machines {
				if m.entryRate = 15 << 20; i >= 5 && i < 45 {
					m.entryRate = 5 << 20 // the group needs 10 MB a second
				}
			}
			leader.losesEntries = i >= 5 && i < 15
			const kindOfNotes = 3
			filler, began := append([]byte{kindOfNotes, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff}, make([]byte, entryBytes)...), w.now
			done := func(_ uint64, err error) {
				if err == nil {
					answered, longest = answered+1, max(longest, w.now-began)
				}
			}
			if err := leader.process.node.Propose(leader.process.clock(), 0, filler, done); err != nil {
				w.violate("%v", err)
			}
			w.run(every)
		}
		w.run(30 * time.Second)
		if answered < entries || longest > 6*time.Second {
			w.violate("after four slow seconds, %d entries were answered, and one took %v", answered, longest)
		}
	}); err != nil {
		t.Error(err)
	}
}
