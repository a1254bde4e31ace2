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
	for holdsBack, want := range map[bool]float64{false: 0, true: 0.5} {
		o.checkup.reports.Store(&map[string]*fitness.Report{"own": {}, "other": {Vitals: fitness.Vitals{HoldsBack: holdsBack}}})
		if got := o.steering.settings(cluster, config.Model{}); got.HeldBack != want {
			t.Errorf("another node holds back: %t, and the controller is told %v", holdsBack, got.HeldBack)
		}
	}
}

func TestOneNodesLongCommitsCountAsHoldingTrainersBack(t *testing.T) {
	o := &origin{checkup: &checkup{}}
	for commit, want := range map[time.Duration]float64{50 * time.Millisecond: 0, 3 * time.Second: 0.5} {
		o.checkup.reports.Store(&map[string]*fitness.Report{"origin-1": {}, "origin-2": {Vitals: fitness.Vitals{Commit: commit}}})
		if got := o.shareHoldingBack(); got != want {
			t.Errorf("with commits of %v, shareHoldingBack is %v", commit, got)
		}
	}
}
