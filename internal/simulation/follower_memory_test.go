package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/knownbug"
)

// A leader sends some rows and dies before the note of that is in the log. The region has the rows, so nothing
// is wrong. But the member that goes on following keeps them in its backlog, for as long as they are not written
// again. From then on its feed's memory grows with every publish, though it has as few rows waiting as before.
func TestAFollowersFeedDoesNotGrowWithEveryPublishAfterAFailover(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for name, noteIsLost := range map[string]bool{"the last note is lost": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newFullDirectWorld(t, 1)
			w.rate, w.localRate = math.Inf(1), math.Inf(1)
			w.run(time.Second)
			w.publish(w.rows)
			w.converge()
			w.run(target)

			// Rows that are written once more, and then go cold. The others stay hot.
			cold, hot := w.rows[:10], w.rows[10:len(w.rows)-2]
			members := w.withRole(replica.Origin)
			old := w.leader
			others := slices.DeleteFunc(members, func(n *node) bool { return n == old })
			successor, follower := others[0], others[1]

			w.publish(cold)
			w.applyLog(old, len(w.log))
			if noteIsLost {
				// It still feeds, but none of its notes is committed.
				old.isolated, successor.isolated, follower.isolated = true, true, true
			}
			w.run(time.Second)
			w.stop(old)
			old.isolated, successor.isolated, follower.isolated = false, false, false
			w.elect(successor)
			w.start(old)
			w.converge()

			// Each hot row is written every few seconds, and crosses at once.
			next := 0
			train := func() {
				for range 8 {
					w.publish(hot[next%len(hot):][:1])
					next++
				}
			}
			used := func() (bytes int64, waiting int) {
				w.run(target)
				status := follower.replica.Status(w.clock(follower))
				for _, held := range status.Copies {
					for _, feed := range held.Feeds {
						waiting += feed.BacklogRows
					}
				}
				return status.FeedBytes, waiting
			}
			w.run(5*bound, train)
			before, waitingBefore := used()
			w.run(20*bound, train)
			after, waitingAfter := used()
			t.Logf("%s: %d bytes for %d rows, then %d bytes for %d rows", follower.Name, before, waitingBefore, after, waitingAfter)
			if after > 2*before+64<<10 {
				t.Errorf("with the region level, %s's feeds took %d bytes for %d waiting rows, and 24,000 publishes later %d bytes for %d",
					follower.Name, before, waitingBefore, after, waitingAfter)
			}
		})
	}
}
