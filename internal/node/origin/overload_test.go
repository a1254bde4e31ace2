package origin

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/publishing/fitness"
)

func TestAutoHearsOfAnyNodeThatHoldsBackItsTrainers(t *testing.T) {
	o := &origin{checkup: &checkup{}}
	cluster := &config.Config{}
	o.steering = &steering{origin: o, capacityOf: cluster}
	for _, holdsBack := range []bool{false, true} {
		o.checkup.reports.Store(&map[string]*fitness.Report{"own": {}, "other": {Vitals: fitness.Vitals{HoldsBack: holdsBack}}})
		if got := o.steering.settings(cluster, config.Model{}); got.HeldBack != holdsBack {
			t.Errorf("another node holds back: %t, and the controller is told %t", holdsBack, got.HeldBack)
		}
	}
}

func TestOneNodesLongCommitsCountAsHoldingTrainersBack(t *testing.T) {
	o := &origin{checkup: &checkup{}}
	for commit, want := range map[time.Duration]bool{50 * time.Millisecond: false, 3 * time.Second: true} {
		o.checkup.reports.Store(&map[string]*fitness.Report{"origin-1": {}, "origin-2": {Vitals: fitness.Vitals{Commit: commit}}})
		if got := o.holdsBackTrainers(); got != want {
			t.Errorf("with commits of %v, holdsBackTrainers is %v", commit, got)
		}
	}
}
