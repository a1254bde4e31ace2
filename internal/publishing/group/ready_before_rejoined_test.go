package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/knownbug"
)

// An origin node's /readyz passes as soon as no group's Status.Waiting says anything. The guide has the operator
// stop the next node then, and says that no publish fails. So by then the node must count in quorums again.
func TestANodeIsNotReadyUntilItsGroupCanSpareAnother(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for name, alsoAwaitVote := range map[string]bool{"the next node is stopped once it is ready": false, "control: once it votes": true} {
		t.Run(name, func(t *testing.T) {
			script(t, 3, 1, func(w *world) {
				next, emptied := w.machines[1], w.machines[2]
				emptied.swapDisk(disk.NewMemory())
				isReady := func() bool {
					p := emptied.process
					return p != nil && p.status(0).Waiting == "" && p.status(0).Applied > 0 && (!alsoAwaitVote || p.status(0).Voting)
				}
				for limit := w.now + 20*time.Second; !isReady() && w.now < limit; {
					w.run(time.Millisecond)
				}
				was := emptied.process.status(0)
				next.keepDown()
				w.run(4 * time.Second)
				before := w.histories[0].version
				if w.run(4 * time.Second); w.histories[0].version == before {
					w.violate("%s was ready as one of %v, and with one other node down the group takes no publish", emptied.name, was.Members)
				}
				next.bringUp()
			})
		})
	}
}
