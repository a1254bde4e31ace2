package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/fitness"
)

func TestAWaitIsExcusedOnlyWhileEveryFollowerOwnsUpToIt(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		leader, followers := w.machines[0], w.machines[1:]
		w.await(5*time.Second, w.leads(leader))
		report := func(disks ...time.Duration) fitness.Sample {
			for range 3 {
				leader.declare(fitness.Healthy)
				for i, m := range followers {
					m.process.node.SetFitness(&fitness.Report{Vitals: fitness.Vitals{Disk: disks[i]}})
				}
				w.run(time.Second)
			}
			return leader.sample()
		}
		report(0, 0)
		leader.losesEntries = true // which looks the same to it as two disks that stall
		if s := report(time.Second, 0); s.Commit < 2*time.Second || s.Excused != 0 || len(s.Hindered) > 0 {
			w.violate("beside a sound follower its sample is %+v", s)
		}
		if s := report(time.Second, time.Second); s.Commit < 5*time.Second || s.Commit-s.Excused > 200*time.Millisecond || !slices.Equal(s.Hindered, []int{0}) {
			w.violate("with both followers stalled its sample is %+v", s)
		}
		if s := report(0, 0); s.Commit-s.Excused < time.Second || s.Commit-s.Excused > 4*time.Second || len(s.Hindered) > 0 {
			w.violate("3 s after they recovered its sample is %+v", s)
		}
		leader.losesEntries = false
	})
}
