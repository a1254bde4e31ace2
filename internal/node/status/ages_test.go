package status

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestNoOneRelayCanMakeAGroupLookOld(t *testing.T) {
	relay := func(name string, partitions []uint32, ages ...int32) *report.Relay {
		return &report.Relay{Sender: &report.Sender{Name: name}, Partitions: partitions, Ages: ages}
	}
	both := []uint32{0, 1}
	for name, c := range map[string]struct {
		reports []*report.Relay
		want    time.Duration
	}{
		"both say so":         {[]*report.Relay{relay("r1", both, 900, 800), relay("r2", both, 900, 810)}, 81 * time.Second},
		"one disagrees":       {[]*report.Relay{relay("r1", both, 900, 900), relay("r2", both, 10, 900)}, 2 * time.Second},
		"one says it twice":   {[]*report.Relay{relay("r1", []uint32{0, 0}, 900, 900)}, unknownAge},
		"one leaves ages out": {[]*report.Relay{relay("r1", both, 900, 900), relay("r2", both)}, unknownAge},
	} {
		var origin Origin
		origin.ages.Store(newGroupAges(time.Hour, testConfig(t), c.reports))
		if got := origin.GroupAges(time.Hour + time.Second)["eu"][0]; got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
