package group_test

import (
	"fmt"
	"testing"
	"time"
)

// A vote counts once the candidate's term and then the vote itself are on disk. A new term before that begins it all again.
func TestAMajorityElectsALeaderHoweverSlowItsDisks(t *testing.T) {
	for _, fsyncs := range [][2]time.Duration{{0, 4 * time.Second}, {2 * time.Second, 2 * time.Second}, {20 * time.Second, 0}} {
		t.Run(fmt.Sprint(fsyncs), func(t *testing.T) {
			script(t, 3, 1, func(w *world) {
				dead, one, other := w.machines[0], w.machines[1], w.machines[2]
				w.await(5*time.Second, w.leads(dead))
				one.leastDiskTime, other.leastDiskTime = fsyncs[0], fsyncs[1]
				dead.keepDown()
				w.await(15*(fsyncs[0]+fsyncs[1]), func() string {
					if w.leader(0) == nil {
						return "the group has no leader"
					}
					return ""
				})
				one.leastDiskTime, other.leastDiskTime = 0, 0
				w.run(fsyncs[0] + fsyncs[1])
				dead.bringUp()
			})
		})
	}
}
