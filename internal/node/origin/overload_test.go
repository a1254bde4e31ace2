package origin

import (
	"testing"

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
